package beat

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// longestTick is a beat, and as much as a timer is late in a process that is well.
const longestTick = Every + Every/3

// Clock counts the time in which this process has run. It stands still while that is paused, and is slow while it is
// starved, so that a server blames nobody else for either. It is safe for concurrent use.
type Clock struct{ last atomic.Pointer[tick] }

type tick struct {
	at  time.Time
	ran time.Duration
}

// Now returns the time counted since the first tick.
func (c *Clock) Now() time.Duration {
	if last := c.last.Load(); last != nil {
		return last.ran + min(time.Since(last.at), longestTick)
	}
	return 0
}

// Tick says that the process is running.
func (c *Clock) Tick() { c.last.Store(&tick{ran: c.Now(), at: time.Now()}) }

// Run ticks on each beat until ctx ends. It queues for a core before each, as other work must.
func (c *Clock) Run(ctx context.Context) {
	for ; ctx.Err() == nil; runtime.Gosched() {
		c.Tick()
		time.Sleep(Until(time.Now(), Seal, Every))
	}
}
