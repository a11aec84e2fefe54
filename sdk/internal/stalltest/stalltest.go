// Package stalltest is for the few tests of a timeout that need real sockets, and so cannot have a simulated clock.
package stalltest

import (
	"testing"
	"time"
)

const (
	// A longer gap between two looks at the clock is time in which the process did not run.
	look, longestGap = 10 * time.Millisecond, 250 * time.Millisecond
	// tolerated is how much of that a trial must be able to bear.
	tolerated  = 3 * time.Second
	mostTrials = 4
)

// Run fails t if trial fails. But a timeout rightly runs out while the process stands still, so a trial that
// fails after it has done so for over three seconds is void, and is made afresh, up to three times.
// Only a trial that passes ends in a pass.
func Run(t *testing.T, trial func() error) {
	t.Helper()
	for trials := 1; ; trials++ {
		stalled, err := watch(trial)
		if err == nil {
			return
		}
		if stalled <= tolerated || trials == mostTrials {
			t.Fatal(err)
		}
		t.Logf("a trial is void, since the process stood still for %v: %v", stalled, err)
	}
}

func watch(trial func() error) (time.Duration, error) {
	ended, total := make(chan struct{}), make(chan time.Duration, 1)
	go func(last time.Time) {
		var stalled time.Duration
		for running := true; running; {
			select {
			case <-ended:
				running = false
			case <-time.After(look):
			}
			gap := time.Since(last)
			if last = last.Add(gap); gap > longestGap {
				stalled += gap
			}
		}
		total <- stalled
	}(time.Now())
	err := func() error {
		defer close(ended) // A trial may end its goroutine by FailNow.
		return trial()
	}()
	return <-total, err
}
