package storehost

import (
	"time"
)

// clock is the run's time. Its durations count from the start of the load.
type clock struct {
	started bool
	// zero is when the load began, and end is when it stops.
	zero time.Time
	end  time.Duration
	// halts counts the calls of Halt that are still in force.
	halts int
	// resumedAt is when the clock last started or continued. What was due before is skipped.
	resumedAt time.Duration
	// haltedAt is when it last stopped running.
	haltedAt time.Duration
}

func (c *clock) start(zero time.Time) {
	now := time.Now()
	c.zero = now.Add(zero.Sub(now)) // Gives it a monotonic reading.
	c.started = true
}

// running reports whether heartbeats and tasks are falling due.
func (c *clock) running() bool { return c.started && c.halts == 0 }

func (c *clock) elapsed() time.Duration { return time.Since(c.zero) }

func (c *clock) halt() {
	if c.running() {
		c.haltedAt = c.elapsed()
	}
	c.halts++
}
