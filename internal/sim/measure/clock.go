// Package measure holds what a simulator process measures, in forms that can be sent to the
// coordinator and added up there: latency histograms by due time, and counts with examples.
//
// Every time is a time.Duration on the run's Clock. Only a Clock is safe for concurrent use.
package measure

import (
	"math"
	"sync/atomic"
	"time"
)

// Never is the time of what has not happened.
const Never = time.Duration(math.MaxInt64)

// Clock tells the time since the coordinator started. It follows this machine's monotonic clock,
// so setting the date does not move it.
type Clock struct {
	base   time.Time
	offset atomic.Int64
}

// NewClock returns a clock that stands at zero.
func NewClock() *Clock { return &Clock{base: time.Now()} }

// Now returns the time.
func (c *Clock) Now() time.Duration { return time.Since(c.base) + time.Duration(c.offset.Load()) }

// Of converts a local time.
func (c *Clock) Of(t time.Time) time.Duration { return t.Sub(c.base) + time.Duration(c.offset.Load()) }

// Local converts to a local time.
func (c *Clock) Local(t time.Duration) time.Time {
	return c.base.Add(t - time.Duration(c.offset.Load()))
}

// Advance sets the clock forward, or back if by is negative.
func (c *Clock) Advance(by time.Duration) { c.offset.Add(int64(by)) }

// Period is the time from From to To.
type Period struct {
	From, To time.Duration
}

// Covers reports whether p holds all the time from one moment to another.
func (p Period) Covers(from, to time.Duration) bool { return p.From <= from && to <= p.To }

// Meets reports whether p holds any of the time from one moment to another.
func (p Period) Meets(from, to time.Duration) bool { return from <= p.To && p.From <= to }
