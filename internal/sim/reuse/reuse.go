// Package reuse runs short jobs on goroutines that have run others. A new one would first have to grow its stack.
package reuse

import (
	"context"
	"sync"
	"sync/atomic"
)

// mostIdle is how many goroutines a Group keeps without a job.
const mostIdle = 64

// Group is a sync.WaitGroup whose goroutines stay for more jobs. Its context must have ended before Wait can return.
type Group struct {
	sync.WaitGroup
	ctx  context.Context
	jobs chan func()
	idle atomic.Int32
}

// NewGroup returns a Group that keeps goroutines until ctx ends.
func NewGroup(ctx context.Context) *Group { return &Group{ctx: ctx, jobs: make(chan func())} }

// Go starts a job at once.
func (g *Group) Go(job func()) {
	select {
	case g.jobs <- job:
	default:
		g.WaitGroup.Go(func() {
			for ; job != nil; job = g.next() {
				job()
			}
		})
	}
}

func (g *Group) next() (job func()) {
	defer g.idle.Add(-1)
	if g.idle.Add(1) <= mostIdle {
		select {
		case job = <-g.jobs:
		case <-g.ctx.Done():
		}
	}
	return job
}
