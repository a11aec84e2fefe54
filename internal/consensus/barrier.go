package consensus

import (
	"context"
	"sync/atomic"
	"time"
)

// Round is one request for a read index, shared by all who were waiting when
// it began.
type Round struct {
	wanted atomic.Bool
	done   chan struct{}
	index  uint64
	err    error
}

func newRound() *Round { return &Round{done: make(chan struct{})} }

func (r *Round) finish(index uint64, err error) {
	r.index, r.err = index, err
	close(r.done)
}

// Barrier returns once the application holds every entry that was committed,
// on any replica, before the call; index covers them all. It takes no lock and
// allocates nothing. It fails with ErrNotReady or ErrUnavailable soon after an
// election timeout, so ctx needs no deadline.
func (n *Node) Barrier(ctx context.Context) (index uint64, err error) {
	return n.NextRound().Wait(ctx)
}

// notReady is the round of a replica that does not serve.
var notReady = func() *Round {
	r := newRound()
	r.finish(0, ErrNotReady)
	return r
}()

// NextRound is the first half of Barrier, and never blocks. Callers that get
// the same Round may share one Wait.
func (n *Node) NextRound() *Round {
	if n.Phase() != Serving {
		return notReady
	}
	r := n.nextRound.Load()
	if !r.wanted.Load() && !r.wanted.Swap(true) {
		n.read.send()
	}
	return r
}

// Wait is the second half of Barrier.
func (r *Round) Wait(ctx context.Context) (index uint64, err error) {
	select {
	case <-r.done:
		return r.index, r.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

const (
	// readInterval is the least time between rounds while writes go on.
	readInterval = time.Millisecond
	// quietAfter is how long the log must stand still before rounds follow each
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
			n.nextRound.Load().finish(0, ErrStopped)
			return
		}
		r := n.nextRound.Swap(newRound())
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
