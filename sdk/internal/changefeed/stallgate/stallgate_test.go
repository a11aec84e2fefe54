package stallgate_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/stallgate"
)

func TestReadersOfAHungRegionThatRetryHoldUpNoOther(t *testing.T) {
	for _, retry := range []time.Duration{1500 * time.Millisecond, 10 * time.Second, time.Hour} {
		t.Run(retry.String(), func(t *testing.T) { besideHung(t, retry) })
	}
}

func besideHung(t *testing.T, retry time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const headStart, patience = 12 * time.Second, 30 * time.Second
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, stop := context.WithTimeout(t.Context(), headStart+patience)
		defer stop()
		gate := stallgate.New()
		for reader := range 300 {
			readers.Go(func() {
				for ctx.Err() == nil {
					try, cancel := context.WithTimeout(ctx, retry)
					if leave, err := gate.Enter(try, fmt.Append(nil, "hung", reader)); err == nil {
						<-try.Done()
						leave()
					}
					cancel()
				}
			})
		}
		time.Sleep(headStart)
		for page := range 20 {
			leave, err := gate.Enter(ctx, fmt.Append(nil, "healthy", page))
			require.NoError(t, err, "%d of 20 pages came in %v", page, patience)
			time.Sleep(10 * time.Millisecond)
			leave()
		}
	})
}

func TestEverNewKeysOfAHungRegionDelayAnotherOnlyOnce(t *testing.T) {
	for _, healthy := range []string{"before", "past"} {
		synctest.Test(t, func(t *testing.T) {
			var readers sync.WaitGroup
			defer readers.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			gate := stallgate.New()
			for reader := range 300 {
				readers.Go(func() {
					for rng := rand.New(rand.NewPCG(3, uint64(reader))); ctx.Err() == nil; {
						try, cancel := context.WithTimeout(ctx, 10*time.Second+time.Duration(rng.IntN(1e9)))
						if leave, err := gate.Enter(try, fmt.Append(nil, "hung", rng.Uint64())); err == nil {
							<-try.Done()
							leave()
						}
						cancel()
					}
				})
			}
			time.Sleep(30 * time.Second)
			for page := range 20 {
				asked := time.Now()
				leave, err := gate.Enter(ctx, fmt.Appendf(nil, "%s%02d", healthy, page))
				require.NoError(t, err)
				require.True(t, page == 0 || time.Since(asked) == 0, "page %d of the keys %s them waited %v", page, healthy, time.Since(asked))
				time.Sleep(10 * time.Millisecond)
				leave()
			}
		})
	}
}
