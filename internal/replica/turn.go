package replica

import (
	"context"
	"sync"
	"time"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/server/internal/transport/budget"
)

// scratchBytes is the largest buffer that is kept for later answers.
const scratchBytes = 4 << 20

// turn is one of the budget's, and what it works in.
type turn struct {
	mapReader
	granted   budget.Turn
	transport *transport
	// cost is the transport's, so far.
	cost    time.Duration
	scratch []byte
	pool    *sync.Pool
}

// Small turns are many, and would otherwise each come to hold a large one's buffer.
var smallTurns, largeTurns = sync.Pool{New: newTurn}, sync.Pool{New: newTurn}

func newTurn() any { return new(turn) }

// takeTurn waits for a turn in which to answer first, and perhaps small reads behind it.
func (c *caller) takeTurn(ctx context.Context, first *read, deadline time.Time) (*turn, error) {
	granted, err := c.client.Take(ctx, first.small, deadline)
	if err != nil {
		return nil, refused(err)
	}
	pool := &largeTurns
	if first.small {
		pool = &smallTurns
	}
	t, _ := pool.Get().(*turn)
	t.pool = pool
	t.regions, t.granted, t.transport = c.server.state.Map, granted, c.transport
	if !first.pipelined || granted.Waited {
		t.cost = c.alone - c.pipelined
	}
	return t, nil
}

// answer lends a read's answer to keep.
func (t *turn) answer(r *read, keep func([]byte)) error {
	answer, err := r.answer(&t.mapReader, t.scratch)
	if err == nil {
		keep(answer)
	}
	t.cost += t.transport.pipelined + time.Duration(r.requestBytes+len(answer))*t.transport.perByte
	if cap(answer) <= scratchBytes {
		t.scratch = spoil.Slice(answer)
	}
	return refused(err)
}

func (t *turn) end() {
	t.granted.Done(t.blocked, t.cost)
	*t = turn{scratch: t.scratch, pool: t.pool}
	t.pool.Put(t)
}
