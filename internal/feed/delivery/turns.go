package delivery

import (
	"runtime"
)

const (
	// coresPerTurn is how many cores there are for each subscriber that may catch up at once.
	coresPerTurn = 4
)

// turns admits the subscribers that are catching up, a few at a time and in order, for one write each.
// Go's scheduler has no priorities, so otherwise capture and live subscribers would queue behind them all.
// Receiving from it takes a turn. A turn is never held while waiting for a store or a socket.
type turns chan struct{}

func newTurns() turns {
	t := make(turns, max(runtime.GOMAXPROCS(0)/coresPerTurn, 1))
	for range cap(t) {
		t <- struct{}{}
	}
	return t
}

// turn is one goroutine's hold on a turn. The zero turn holds none.
type turn struct{ of turns }

// end passes the turn on, if one is held, and lets whatever else is ready run first.
func (t *turn) end() {
	if t.of != nil {
		runtime.Gosched()
		t.of <- struct{}{}
		t.of = nil
	}
}
