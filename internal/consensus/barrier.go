package consensus

import (
	"context"
	"sync/atomic"
	"time"
)

// round is one request for a read index, shared by all who were waiting when
// it began.
type round struct {
	wanted atomic.Bool
	done   chan struct{}
	index  uint64
	err    error
}

func newRound() *round { return &round{done: make(chan struct{})} }

func (r *round) finish(index uint64, err error) {
	r.index, r.err = index, err
	close(r.done)
}

// Barrier returns once the application holds every entry that was committed,
// on any replica, before the call; index covers them all. It takes no lock and
// allocates nothing. It fails with ErrNotReady or ErrUnavailable in well under
// a second, so ctx needs no deadline.
func (n *Node) Barrier(ctx context.Context) (index uint64, err error) {
	if n.Phase() != Serving {
		return 0, ErrNotReady
	}
	r := n.nextRound.Load()
	if !r.wanted.Load() && !r.wanted.Swap(true) {
		n.read.send()
	}
	select {
	case <-r.done:
		return r.index, r.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// quietAfter is how long the log must stand still before rounds follow each
// other without a pause: there are then no writes for them to slow down.
const quietAfter = 20 * time.Millisecond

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
		pause.Reset(n.config.ReadInterval)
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
