package capture

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestABusyStoreGoesOnBesideOneWithTooManyOpenWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 2, true)
		c.leaders[0], c.leaders[1] = 0, 1
		c.start()
		r := startCapture(t, c, 0)
		busy := r.Watch(c.regions(1, 2))
		r.through(c.tick())
		settle := func() region.Timestamp {
			now := c.tick()
			time.Sleep(time.Second)
			r.Advance()
			return now
		}
		key := make([]byte, region.MaxKeyBytes)
		for i := range uint16(128 << 20 / region.MaxKeyBytes) {
			binary.BigEndian.PutUint16(key, i)
			if require.NoError(t, c.stores[0].Begin(1, key)); i%250 == 0 {
				settle()
			}
		}
		// Each round's writes begin before the last one's end, so the store always has many open.
		const writers = 2000
		nth := func(i uint64) []byte { return binary.BigEndian.AppendUint64(keyOf(1), i) }
		for round := range uint64(4) {
			began := settle()
			for i := round * writers; i < (round+1)*writers; i++ {
				if require.NoError(t, c.stores[1].Begin(i, nth(i))); round > 0 {
					c.stores[1].Abort(i-writers, nth(i-writers))
				}
			}
			settle()
			require.Equal(t, began, busy.Resolved(), "round %d", round)
		}
	})
}
