package probe

import (
	"cmp"
	"context"
	"time"
)

// patienceTick is the most that one stall of this process counts for.
const patienceTick = 50 * time.Millisecond

// WithPatience is context.WithTimeout, but leaves out the time in which this process stood
// still, so that an observer which is short of cores does not blame the servers.
func WithPatience(parent context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	waiting, cancel := context.WithCancel(parent)
	ctx := &patientContext{Context: waiting, done: make(chan struct{})}
	go func() {
		defer close(ctx.done)
		for tick := time.Tick(patienceTick); patience > 0 && waiting.Err() == nil; patience -= patienceTick {
			select {
			case <-tick:
			case <-waiting.Done():
			}
		}
		ctx.err = cmp.Or(waiting.Err(), context.DeadlineExceeded)
	}()
	return ctx, cancel
}

// patientContext ends as one with a deadline does, which a cancelled one cannot.
type patientContext struct {
	context.Context
	done chan struct{}
	err  error
}

func (c *patientContext) Done() <-chan struct{} { return c.done }

func (c *patientContext) Err() error {
	select {
	case <-c.done:
		return c.err
	default:
		return nil
	}
}
