package accept

import (
	"container/list"
	"context"
	"runtime"
	"sync"
)

const (
	// coresPerTurn leaves seven cores in eight to the callers that are connected, however many others connect at once.
	coresPerTurn = 8
	// usualTurns is more than a handshake takes, unless its caller dribbles.
	usualTurns = 16
)

// turns bounds the handshakes of a process that are computing, rather than waiting for their callers.
var (
	mostTurns = int64(max(runtime.GOMAXPROCS(0)/coresPerTurn, 1))
	turns     = turnQueue{free: mostTurns}
)

// turnQueue finishes the handshakes that have begun, and then begins the newest. In order of arrival, a queue that
// outlasted its callers' patience would serve only those about to leave, and they would all dial again.
type turnQueue struct {
	mu   sync.Mutex
	free int64
	// Each who waits is a channel, which is closed to give it a turn.
	begun, others list.List
}

// turn is one handshake's. It is taken when bytes have come, and given back before more are awaited.
type turn struct {
	held  bool
	taken int
}

func (t *turn) take(ctx context.Context) error {
	given := make(chan struct{})
	in, place := &turns.others, new(list.Element)
	turns.mu.Lock()
	switch t.taken++; {
	case turns.free > 0:
		turns.free--
		close(given)
	case t.taken == 1:
		place = in.PushFront(given)
	case t.taken > usualTurns:
		place = in.PushBack(given)
	default:
		in, place = &turns.begun, turns.begun.PushBack(given)
	}
	turns.mu.Unlock()
	select {
	case <-given:
	case <-ctx.Done():
	}
	turns.mu.Lock()
	defer turns.mu.Unlock()
	select {
	case <-given:
		t.held = true
	default:
		in.Remove(place)
	}
	return ctx.Err()
}

func (t *turn) give() {
	if !t.held {
		return
	}
	t.held = false
	turns.mu.Lock()
	defer turns.mu.Unlock()
	for _, in := range []*list.List{&turns.begun, &turns.others} {
		if in.Len() > 0 {
			close(in.Remove(in.Front()).(chan struct{}))
			return
		}
	}
	turns.free++
}
