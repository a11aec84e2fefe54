package capture

import (
	"encoding/binary"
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

func TestOpenWritesPastTheLimitWaitAndHoldUpNoOtherStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit, writes = 128 << 20 / region.MaxKeyBytes, 9000
		c := newCluster(t, 2, 2, true)
		c.leaders[0], c.leaders[1] = 0, 1
		c.start()
		r := startCapture(t, c, 0)
		other := r.Watch(c.regions(1, 2))
		r.through(c.tick())
		key := make([]byte, region.MaxKeyBytes)
		nth := func(i uint16) []byte {
			binary.BigEndian.PutUint16(key, i)
			return key
		}
		pace := func(i uint16) {
			if i%250 == 0 {
				commit := c.open(1, nil)
				c.tick()
				commit()
				now := c.tick()
				synctest.Wait() // The first store's holds are counted in this step too.
				r.await(func() bool { return other.Resolved() == now })
			}
		}
		for i := range uint16(writes) {
			require.NoError(t, c.stores[0].Begin(1, nth(i)))
			pace(i + 1)
		}
		require.Less(t, len(r.Holders(region.Range{}, writes)), limit+500)
		c.put(0, "beside them")
		for i := range uint16(writes) {
			c.stores[0].Abort(1, nth(i))
		}
		now := c.tick()
		r.await(func() bool { return c.tick() > 0 && r.Advance() >= now })
		require.Len(t, r.through(now), len(c.history))
	})
}
