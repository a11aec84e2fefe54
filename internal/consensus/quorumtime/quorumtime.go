// Package quorumtime gives the time with which a leader stamps log entries, so that a minority of the
// voters' clocks can move it neither forwards nor back. journal/quorum-time.md has the argument.
//
// It reads no clock itself. Times are Unix milliseconds, and elapsed is the caller's monotonic clock.
package quorumtime

import (
	"slices"
	"sync"
	"time"
)

// Lateness is how far a reading may be behind its clock, having crossed the network. Within it the leader
// goes by its own clock, so that stamps do not follow every delay. No single clock can move them further.
const Lateness = time.Second

// Clock is one replica's. The zero value is ready, and its methods are safe for concurrent use.
type Clock struct {
	mu     sync.Mutex
	self   uint64
	voters []uint64
	// readings, kept and last are times less the monotonic clock, so they advance with it.
	readings, kept map[uint64]int64
	last           int64
	// followed is the stamp of the last entry.
	followed int64
}

// SetVoters says whose clocks count.
func (c *Clock) SetVoters(self uint64, voters []uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.self, c.voters = self, voters
}

// Hear takes a reading of another member's clock. It counts until the next, or until Forget.
func (c *Clock) Hear(member uint64, reading int64, elapsed time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readings == nil {
		c.readings = map[uint64]int64{}
	}
	c.readings[member] = reading - elapsed.Milliseconds()
}

// Kept returns the last stamp, advanced by the monotonic clock. A replica that has just
// started has its last stamp from the log, and so lacks all the time that has passed since that was made.
func (c *Clock) Kept(elapsed time.Duration) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last + elapsed.Milliseconds()
}

// HearKept is Hear for another member's Kept.
func (c *Clock) HearKept(member uint64, kept int64, elapsed time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil {
		c.kept = map[uint64]int64{}
	}
	// It may be this replica's own time, to which rounding has added a millisecond on its way there and back.
	c.kept[member] = kept - elapsed.Milliseconds() - 1
}

// Forget drops the reading of a member that has fallen silent.
func (c *Clock) Forget(member uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.readings, member)
	delete(c.kept, member)
}

// Follow takes the stamp of each entry, as it is applied. That may be long after it was made, so only
// a stamp that is before the previous one sets the time back.
func (c *Clock) Follow(stamp int64, elapsed time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := stamp - elapsed.Milliseconds(); last > c.last || stamp < c.followed {
		c.last = last
	}
	c.followed = stamp
}

// Stamp returns the time, given this replica's own clock. That is the last stamp advanced by the monotonic
// clock, unless a majority of the voters' clocks have passed it, or a majority have yet to reach it.
func (c *Clock) Stamp(own int64, elapsed time.Duration) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	own -= elapsed.Milliseconds()
	known := make([]int64, 0, 8)
	for _, id := range c.voters {
		if reading, heard := c.readings[id]; id == c.self {
			known = append(known, own)
		} else if heard {
			known = append(known, reading)
		}
	}
	if majority := len(c.voters)/2 + 1; len(known) >= majority {
		slices.Sort(known)
		reached, unpassed := known[len(known)-majority], known[majority-1]
		if c.last > unpassed+Lateness.Milliseconds() {
			c.last = unpassed
		}
		c.last = max(c.last, reached)
		// Where the clocks disagree, a voter that has run for longer knows better.
		for _, id := range c.voters {
			if kept, heard := c.kept[id]; heard {
				c.last = max(c.last, min(kept, unpassed))
			}
		}
		if own <= reached+Lateness.Milliseconds() {
			c.last = max(c.last, own)
		}
	}
	return c.last + elapsed.Milliseconds()
}
