package delivery

import (
	"runtime"
)

const (
	// coresPerPermit is how many cores there are for each subscriber that may catch up at once.
	coresPerPermit = 4
)

// permits admits the subscribers that are catching up, a few at a time and in order, for one write each.
// Go's scheduler has no priorities, so otherwise capture and live subscribers would queue behind them all.
// Receiving from it takes a permit. A permit is never held while waiting for a store or a socket.
type permits chan struct{}

func newPermits() permits {
	t := make(permits, max(runtime.GOMAXPROCS(0)/coresPerPermit, 1))
	for range cap(t) {
		t <- struct{}{}
	}
	return t
}

// permit is the one that a goroutine holds. The zero value is none.
type permit struct{ of permits }

// end passes the permit on, if one is held, and lets whatever else is ready run first.
func (t *permit) end() {
	if t.of != nil {
		runtime.Gosched()
		t.of <- struct{}{}
		t.of = nil
	}
}
