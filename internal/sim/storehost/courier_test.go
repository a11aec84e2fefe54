package storehost

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/workload"
)

func TestRequestsThatPileUpShareCallsOfBoundedLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run, calls := newRunner(t.Context()), 0
		defer run.stop()
		c := newCourier(run, keyspace.New(workload.Default(), 1), func(_ uint64, offers []*simpb.SimOffer) (stores []uint64, _ error) {
			calls++
			time.Sleep(time.Second)
			assert.Less(t, len(offers)<<10, 2*courierBytes)
			for _, offer := range offers {
				stores = append(stores, offer.GetStore())
			}
			return stores, nil
		})
		var asking sync.WaitGroup
		for i := range uint64(5000) {
			asking.Go(func() {
				answer, err := c.ask(1, &simpb.SimOffer{Store: i, MergeAt: make([]byte, 1<<10)})
				assert.NoError(t, err)
				assert.Equal(t, i, answer)
			})
		}
		asking.Wait()
		require.Less(t, calls, 6)
	})
}
