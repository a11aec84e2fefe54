package port

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/serving/bucket"
)

func TestOnlyFrequentReadsOfABusyPortWait(t *testing.T) {
	const spacing, step = 10 * time.Microsecond, 100 * time.Microsecond
	// longestWaits reads each connection for a second, as soon as it has data and may be read.
	longestWaits := func(busy int) (frequent, ticking time.Duration) {
		pacer, start := &readPacer{spacing: spacing}, time.Now()
		readAt := make([]time.Time, busy)
		own, ticker := make([]bucket.Bucket, busy), new(bucket.Bucket)
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += step {
			now := start.Add(elapsed)
			for i := range readAt {
				if !readAt[i].After(now) {
					readAt[i] = now.Add(pacer.pause(&own[i], now))
					frequent = max(frequent, readAt[i].Sub(now))
				}
			}
			// A store on a tick of 10 ms, which now and then announces a split too.
			if elapsed%(10*time.Millisecond) == 0 || elapsed%(50*time.Millisecond) == step {
				ticking = max(ticking, pacer.pause(ticker, now))
			}
		}
		return frequent, ticking
	}
	for busy, want := range map[int]time.Duration{5: 0, 300: 300 * spacing, 3000: readPeriod} {
		frequent, ticking := longestWaits(busy)
		require.InDelta(t, want, frequent, float64(step), "%d connections", busy)
		require.Zero(t, ticking, "%d connections", busy)
	}
}
