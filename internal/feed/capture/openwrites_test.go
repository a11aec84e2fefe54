package capture

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestAKeyWithAQueueOfWritesIsHeldByExactlyTheEarliest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const writes = 500
		c := newCluster(t, 1, 1, true)
		store, key := c.stores[0], make([]byte, region.MaxKeyBytes)
		for txn := range uint64(writes) {
			require.NoError(t, store.Begin(txn, key))
			require.NoError(t, store.Stamp(txn, key, c.tick()))
		}
		r := startCapture(t, c, 0)
		for i, txn := range rand.New(rand.NewPCG(1, 0)).Perm(writes) {
			time.Sleep(time.Second)
			want, _ := store.Resolved(region.Range{})
			require.Equal(t, want, r.Advance())
			if i%2 == 0 {
				store.Abort(uint64(txn), key)
			} else {
				require.NoError(t, store.Stamp(uint64(txn), key, c.tick()))
			}
		}
	})
}
