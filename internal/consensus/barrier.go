package consensus

import (
	"context"
	"sync/atomic"
	"time"
)

// ReadBatch is one request for a read index, shared by all who were waiting when
// it began.
type ReadBatch struct {
	wanted atomic.Bool
	done   chan struct{}
	index  uint64
	err    error
}

func newReadBatch() *ReadBatch { return &ReadBatch{done: make(chan struct{})} }

func (r *ReadBatch) finish(index uint64, err error) {
	r.index, r.err = index, err
	close(r.done)
}

// Barrier returns once the application holds every entry that was committed,
// on any replica, before the call; index covers them all. It takes no lock and
// allocates nothing. It fails with ErrNotReady or ErrUnavailable soon after an
// election timeout, so ctx needs no deadline.
func (n *Node) Barrier(ctx context.Context) (index uint64, err error) {
	return n.NextReadBatch().Wait(ctx)
}

// notReady is the batch of a replica that does not serve.
var notReady = func() *ReadBatch {
	r := newReadBatch()
	r.finish(0, ErrNotReady)
	return r
}()

// NextReadBatch is the first half of Barrier, and never blocks. Callers that get
// the same ReadBatch may share one Wait.
func (n *Node) NextReadBatch() *ReadBatch {
	if n.Phase() != Serving {
		return notReady
	}
	r := n.nextReads.Load()
	first := !r.wanted.Load() && !r.wanted.Swap(true)
	if first {
		n.read.Raise()
	}
	return r
}

// Wait is the second half of Barrier.
func (r *ReadBatch) Wait(ctx context.Context) (index uint64, err error) {
	select {
	case <-r.done:
		return r.index, r.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

const (
	// readInterval is the least time between batches while writes go on.
	readInterval = time.Millisecond
	// quietAfter is how long the log must stand still before batches follow each
	// other without a pause: there are then no writes for them to slow down.
	quietAfter = 20 * time.Millisecond
)

func (n *Node) runReads() {
	pause := time.NewTimer(0)
	defer pause.Stop()
	var index uint64
	var moved time.Time
	for {
		select {
		case <-n.read:
		case <-n.alive.Done():
			n.nextReads.Load().finish(0, ErrStopped)
			return
		}
		r := n.nextReads.Swap(newReadBatch())
		if err := n.do(func() { n.core.Read(r.finish) }); err != nil {
			r.finish(0, err)
		}
		pause.Reset(readInterval)
		select {
		case <-pause.C:
		case <-r.done:
			if r.err != nil || r.index != index {
				index, moved = r.index, time.Now()
			}
			if time.Since(moved) < quietAfter {
				<-pause.C
			}
		}
	}
}
