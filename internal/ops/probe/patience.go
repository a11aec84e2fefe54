package probe

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

// patienceTick is the most that one stall of this process counts for.
const patienceTick = 50 * time.Millisecond

// WithPatience is context.WithTimeout, but leaves out the time in which this process stood
// still, so that an observer which is short of cores does not blame the servers.
func WithPatience(parent context.Context, patience time.Duration) (*Patience, context.CancelFunc) {
	waiting, cancel := context.WithCancel(parent)
	ctx := &Patience{Context: waiting, done: make(chan struct{})}
	ctx.Extend(patience)
	go func() {
		defer close(ctx.done)
		for tick := time.Tick(patienceTick); ctx.left.Load() > 0 && waiting.Err() == nil; ctx.left.Add(-int64(patienceTick)) {
			select {
			case <-tick:
			case <-waiting.Done():
			}
		}
		ctx.err = cmp.Or(waiting.Err(), context.DeadlineExceeded)
	}()
	return ctx, cancel
}

// Patience ends as a context with a deadline does, which a cancelled one cannot.
type Patience struct {
	context.Context
	done chan struct{}
	err  error
	left atomic.Int64
}

// Extend makes it last longer, unless it has ended.
func (c *Patience) Extend(by time.Duration) { c.left.Add(int64(by)) }

// Done is that of context.Context.
func (c *Patience) Done() <-chan struct{} { return c.done }

// Err is that of context.Context.
func (c *Patience) Err() error {
	select {
	case <-c.done:
		return c.err
	default:
		return nil
	}
}
