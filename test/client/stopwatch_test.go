package client_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/wake"
)

// stopwatch tells the time since its start, less any in which the process stood still. It works until ctx ends.
func stopwatch(ctx context.Context) (ran func() time.Duration) {
	const look, longestGap = 10 * time.Millisecond, 250 * time.Millisecond
	var mu sync.Mutex
	var total time.Duration
	last := time.Now()
	ran = func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		gap := time.Since(last)
		last, total = last.Add(gap), total+min(gap, longestGap)
		return total
	}
	go func() {
		for wake.Sleep(ctx, look) {
			ran()
		}
	}()
	return ran
}

func TestAStopwatchCountsAllOfAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ran := stopwatch(t.Context())
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute, ran())
	})
}
