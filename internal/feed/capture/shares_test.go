package capture

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestStoresThatHangInMidReadLeaveMemoryForOthers(t *testing.T) {
	for _, sick := range []int{1, 3} {
		t.Run(fmt.Sprint(sick, " stores"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const readers = 12
				c := newCluster(t, sick+1, readers+1, true)
				for i := range readers {
					c.leaders[i] = uint16(i % sick)
				}
				c.leaders[readers] = uint16(sick)
				c.start()
				// Each read has had two full answers, and so asks for the most, when it comes to this value.
				hangs := []byte("hangs")
				for i := range readers {
					for range 8 {
						c.open(i, make([]byte, 100_000))()
					}
					c.open(i, hangs)()
				}
				want := []region.Change{c.open(readers, make([]byte, region.MaxValueBytes))()}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				c.onYield = func(change region.Change) {
					if bytes.Equal(change.Value, hangs) {
						<-ctx.Done()
					}
				}
				now, r := c.tick(), newTestReader(t, c)
				var waiting sync.WaitGroup
				defer waiting.Wait()
				defer cancel()
				for i := range readers {
					waiting.Go(func() { _ = r.History(ctx, c.regions(i, i+1), 0, now, func(*region.Change) error { return nil }) })
					time.Sleep(time.Second)
				}

				var got []region.Change
				began := time.Now()
				require.NoError(t, r.History(ctx, c.regions(readers, readers+1), 0, now, collect(&got)))
				require.Zero(t, time.Since(began))
				require.Equal(t, want, got)
				cancel()
				waiting.Wait()
				requireAllGivenBack(t, &r.memory)
			})
		})
	}
}
