package capture

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

func TestReadersOfOneHungRegionHoldUpNoOther(t *testing.T) {
	t.Parallel()
	for name, stay := range map[string]time.Duration{"they stay": time.Hour, "they leave": time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1, 2, true)
				want, now, r := []region.Change{c.put(1, "value")}, c.tick(), newTestReader(t, c)
				var readers sync.WaitGroup
				t.Cleanup(readers.Wait)
				c.onRead = func(keys region.Range) {
					if keys.Overlaps(c.regions(0, 1)) {
						<-t.Context().Done()
					}
				}
				read := func(keys region.Range, patience time.Duration) (got []region.Change) {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					defer cancel()
					_ = r.History(ctx, keys, 0, now, collect(&got))
					return got
				}
				for i := range byte(100) {
					readers.Go(func() { read(keymap.Prefix(append(keyOf(0), i)), stay) })
				}
				time.Sleep(time.Second)
				require.Equal(t, want, read(c.regions(1, 2), time.Minute))
			})
		})
	}
}
