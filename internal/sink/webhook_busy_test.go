package sink

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"quarry.example/quarry/region"
)

func TestAWebhookThatOftenFailsStillGetsLongRequests(t *testing.T) {
	for _, hook := range []struct{ takesOneIn, longest int64 }{{2, 1e6}, {3, 1e6}, {5, 1e6}, {1, 20_000}} {
		synctest.Test(t, func(t *testing.T) {
			var requests, taken atomic.Int64
			ctx, to := new(pipes).serve(t, false, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.ReadAll(r.Body)
				if requests.Add(1)%hook.takesOneIn != 0 || r.ContentLength > hook.longest {
					w.WriteHeader(http.StatusBadGateway)
					return
				}
				taken.Add(1)
			})
			require.NoError(t, to.Write(ctx, make([]region.Change, 1000)))
			if hook.takesOneIn == 2 {
				require.EqualValues(t, 1, taken.Load())
			}
			require.Less(t, taken.Load(), int64(20))
		})
	}
}

func TestAWebhookBehindAnImpatientProxyIsKeptAtWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var worked atomic.Int64
		ctx, to := new(pipes).serve(t, false, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.ReadAll(r.Body)
			needed := time.Duration(r.ContentLength) * 50 * time.Microsecond
			if time.Sleep(min(needed, time.Second)); needed > time.Second {
				w.WriteHeader(http.StatusGatewayTimeout)
				return
			}
			worked.Add(int64(needed))
		})
		began := time.Now()
		require.NoError(t, to.Write(ctx, make([]region.Change, 200_000)))
		require.Greater(t, time.Duration(worked.Load()), time.Since(began)*2/3)
	})
}

func TestOneLostShortRequestKeepsNoOthersShort(t *testing.T) {
	loseOneRequest(t, 100, region.Change{})
	loseOneRequest(t, 2, region.Change{Value: make([]byte, 100)})
}

func loseOneRequest(t *testing.T, earlier int, lost region.Change) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		var lose atomic.Bool
		ctx, to := new(pipes).serve(t, false, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.ReadAll(r.Body)
			if time.Sleep(20 * time.Millisecond); requests.Add(1) <= triesAtALength {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else if lose.Swap(false) {
				<-r.Context().Done()
			}
		})
		require.NoError(t, to.Write(ctx, make([]region.Change, earlier)))
		lose.Store(true)
		require.NoError(t, to.Write(ctx, []region.Change{lost}))
		before := requests.Load()
		require.NoError(t, to.Write(ctx, make([]region.Change, 1000)))
		require.Less(t, requests.Load()-before, int64(20))
	})
}

func TestAnOutageKeepsNoRequestsShort(t *testing.T) {
	for failures := range int64(40) {
		synctest.Test(t, func(t *testing.T) {
			var requests atomic.Int64
			ctx, to := new(pipes).serve(t, false, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.ReadAll(r.Body)
				if time.Sleep(20 * time.Millisecond); requests.Add(1) <= failures {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			})
			require.NoError(t, to.Write(ctx, make([]region.Change, 5)))
			require.NoError(t, to.Write(ctx, make([]region.Change, 1000)))
			require.Less(t, requests.Load()-failures, int64(20), "after %d failures", failures)
		})
	}
}

func TestAWebhookWithARateLimitIsKeptNearIt(t *testing.T) {
	for _, inBytes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			// Either limit passes 2,000 bytes a second.
			requests, bytes := rate.NewLimiter(0.2, 1), rate.NewLimiter(2000, 3000)
			var taken atomic.Int64
			ctx, to := new(pipes).serve(t, false, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.ReadAll(r.Body)
				if inBytes && bytes.AllowN(time.Now(), int(r.ContentLength)) || !inBytes && requests.Allow() {
					taken.Add(r.ContentLength)
					return
				}
				w.WriteHeader(http.StatusTooManyRequests)
			})
			began := time.Now()
			to.(*webhook).MaxBytes = 10_000
			require.NoError(t, to.Open(ctx, 1, func() error { return nil }))
			require.NoError(t, to.Write(ctx, slices.Repeat([]region.Change{{Value: []byte(strings.Repeat("v", 200))}}, 6000)))
			require.Greater(t, float64(taken.Load())/time.Since(began).Seconds(), 1000.0)
		})
	}
}

func TestAWebhookThatIsSlowToFailLongRequestsIsKeptAtWork(t *testing.T) {
	for _, failsAfter := range []time.Duration{10 * time.Second, 2 * silence} {
		synctest.Test(t, func(t *testing.T) {
			ctx, to := new(pipes).serve(t, false, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.ReadAll(r.Body)
				if time.Sleep(20 * time.Millisecond); r.ContentLength > 2000 {
					select {
					case <-time.After(failsAfter):
					case <-r.Context().Done():
					}
					w.WriteHeader(http.StatusGatewayTimeout)
				}
			})
			require.NoError(t, to.Write(ctx, make([]region.Change, 1000)))
			began := time.Now()
			require.NoError(t, to.Write(ctx, make([]region.Change, 10_000)))
			require.Less(t, time.Since(began), time.Minute)
		})
	}
}
