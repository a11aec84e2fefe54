package slab

import "sync/atomic"

// Epochs passes each state that one goroutine publishes to any number of readers, and tells it the oldest that is still
// being read. Nobody waits. The zero Epochs has no state yet.
type Epochs[T any] struct {
	latest atomic.Pointer[Epoch[T]]
	// held has those that may be pinned, oldest first.
	held, spare []*Epoch[T]
}

// Epoch is a published state.
type Epoch[T any] struct {
	State T
	_     [cacheLine]byte
	pins  atomic.Int64
}

// Pin returns the latest state, which is kept until Unpin.
func (e *Epochs[T]) Pin() *Epoch[T] {
	for {
		epoch := e.latest.Load()
		// Whoever replaces it looks at the pins afterwards, so one of the two sees the other.
		if epoch.pins.Add(1); e.latest.Load() == epoch {
			return epoch
		}
		epoch.Unpin()
	}
}

// Unpin ends a Pin.
func (e *Epoch[T]) Unpin() { e.pins.Add(-1) }

// Publish makes a copy of state the latest.
func (e *Epochs[T]) Publish(state *T) {
	if len(e.spare) == 0 {
		e.spare = append(e.spare, new(Epoch[T]))
	}
	last := len(e.spare) - 1
	epoch := e.spare[last]
	epoch.State = *state
	e.held, e.spare = append(e.held, epoch), e.spare[:last]
	e.latest.Store(epoch)
}

// Oldest returns the oldest state that is pinned or the latest, and whether it is the latest. It is for the publisher.
func (e *Epochs[T]) Oldest() (_ *T, latest bool) {
	held := e.held[:0]
	for i, epoch := range e.held {
		if i == len(e.held)-1 || epoch.pins.Load() > 0 {
			held = append(held, epoch)
		} else {
			e.spare = append(e.spare, epoch)
		}
	}
	e.held = held
	return &held[0].State, len(held) == 1
}
