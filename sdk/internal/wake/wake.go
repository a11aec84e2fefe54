// Package wake is the plumbing for waking and waiting that Go's own library lacks.
package wake

import (
	"context"
	"time"
)

// Signal wakes one goroutine, which receives from it. Signals that come while it is busy count as one.
type Signal chan struct{}

// NewSignal returns a Signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Sleep waits for a length of time, and reports whether ctx outlasted it.
func Sleep(ctx context.Context, length time.Duration) bool {
	select {
	case <-time.After(length):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
