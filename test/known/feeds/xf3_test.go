//go:build known

package cases

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/stallgate"
)

// A healthy region's pages get through a store's gate beside readers of a hung region that keep asking.
func TestXF3_ReadersOfAHungRegionThatRetryHoldUpNoOther(t *testing.T) { besideHung(t, 10*time.Second) }

// They ask once.
func TestXF3_Control(t *testing.T) { besideHung(t, time.Hour) }

func besideHung(t *testing.T, retry time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const headStart, patience = 12 * time.Second, 30 * time.Second
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, stop := context.WithTimeout(t.Context(), headStart+patience)
		defer stop()
		gate := stallgate.New()
		for range 300 {
			readers.Go(func() {
				for ctx.Err() == nil {
					try, cancel := context.WithTimeout(ctx, retry)
					if leave, err := gate.Enter(try); err == nil {
						<-try.Done()
						leave()
					}
					cancel()
				}
			})
		}
		time.Sleep(headStart)
		for page := range 20 {
			leave, err := gate.Enter(ctx)
			require.NoError(t, err, "%d of 20 pages came in %v", page, patience)
			time.Sleep(10 * time.Millisecond)
			leave()
		}
	})
}
