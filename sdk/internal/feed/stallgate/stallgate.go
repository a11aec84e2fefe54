// Package stallgate bounds the reads of a store that are at work. Nothing can hurry a read that hangs, so one that has
// taken long gives its place to the next, and counts against a far wider bound.
package stallgate

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Places is how many reads may be at work.
	Places = 32
	// A read has stalled once it has taken stallTime, and up to maxStalled give up their places.
	stallTime, maxStalled = 2 * time.Second, 1024
)

// Gate is safe for concurrent use.
type Gate struct{ working, stalled *semaphore.Weighted }

// New returns a gate with every place free.
func New() *Gate { return &Gate{semaphore.NewWeighted(Places), semaphore.NewWeighted(maxStalled)} }

// Enter waits for a place. leave may be called more than once.
func (g *Gate) Enter(ctx context.Context) (leave func(), err error) {
	if err := g.working.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	staying, left := context.WithCancel(context.WithoutCancel(ctx))
	stall := time.AfterFunc(stallTime, func() {
		err := g.stalled.Acquire(staying, 1)
		if g.working.Release(1); err == nil {
			context.AfterFunc(staying, func() { g.stalled.Release(1) })
		}
	})
	return sync.OnceFunc(func() {
		if left(); stall.Stop() {
			g.working.Release(1)
		}
	}), nil
}
