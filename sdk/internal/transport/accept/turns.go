package accept

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// coresPerTurn leaves seven cores in eight to the callers that are connected, however many others connect at once.
const coresPerTurn = 8

// turns bounds the handshakes of a process that are computing, rather than waiting for their callers.
var (
	mostTurns = int64(max(runtime.GOMAXPROCS(0)/coresPerTurn, 1))
	turns     = semaphore.NewWeighted(mostTurns)
)

// turn is one handshake's. It is taken when bytes have come, and given back before more are awaited.
type turn struct{ held bool }

func (t *turn) take(ctx context.Context) error {
	err := turns.Acquire(ctx, 1)
	t.held = err == nil
	return err
}

func (t *turn) give() {
	if t.held {
		t.held = false
		turns.Release(1)
	}
}
