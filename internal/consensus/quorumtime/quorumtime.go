// Package quorumtime gives the time with which a leader stamps log entries, so that a minority of the
// voters' clocks can move it neither forwards nor back. journal/consensus/quorum-time.md has the argument.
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
	mu       sync.Mutex
	self     uint64
	voters   []uint64
	readings map[uint64]reading
	// kept, last and applied are origins. applied is what last would be by the entries alone.
	kept          map[uint64]time.Time
	last, applied time.Time
	// followed is the stamp of the last entry.
	followed int64
	// agreed says that a majority of the clocks has borne last out since this process began, so that it lacks no time.
	agreed bool
	doubts Doubts
}

// reading has the earliest and the latest origin that another's clock can have.
type reading struct{ earliest, latest time.Time }

// Doubts tell of stamps that may have been behind the date by more than Lateness.
type Doubts struct {
	// Stamps counts those of which that was known at the time. After a restart, a slow clock beside a right one
	// cannot be told from a right one beside a fast one.
	Stamps uint64
	// Jumps counts the times that most clocks jumped ahead, which may have been to set them right.
	Jumps uint64
}

// origin returns what a clock read when the monotonic one was at 0. It does not round: the Clock keeps the latest of many
// origins, so it would keep the largest error too, and lead every clock by that.
func origin(reading int64, elapsed time.Duration) time.Time {
	return time.UnixMilli(reading).Add(-elapsed)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// at returns the last stamp, advanced by the monotonic clock and rounded down. Before the first it counts from 1970.
func (c *Clock) at(elapsed time.Duration) int64 {
	if c.last.IsZero() {
		return elapsed.Milliseconds()
	}
	return c.last.Add(elapsed).UnixMilli()
}

// SetVoters says whose clocks count.
func (c *Clock) SetVoters(self uint64, voters []uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.self, c.voters = self, voters
}

// Hear takes a reading of another member's clock, which took at most roundTrip to arrive. It counts until the next, or until Forget.
func (c *Clock) Hear(member uint64, clock int64, elapsed, roundTrip time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readings == nil {
		c.readings = map[uint64]reading{}
	}
	if roundTrip < Lateness/2 {
		roundTrip = 0 // Lateness allows for it.
	}
	earliest := origin(clock, elapsed)
	c.readings[member] = reading{earliest, earliest.Add(roundTrip)}
}

// Echo returns a member's last reading, advanced by the monotonic clock. Sent back, it trails that member's clock by
// the round trip. It is 1 if there is no reading, so that the trip may have taken any time.
func (c *Clock) Echo(member uint64, elapsed time.Duration) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.readings[member].earliest.Add(elapsed).UnixMilli(), 1)
}

// Kept returns the last stamp, advanced by the monotonic clock. A replica that has just
// started has its last stamp from the log, and so lacks all the time that has passed since that was made.
func (c *Clock) Kept(elapsed time.Duration) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.at(elapsed)
}

// HearKept is Hear for another member's Kept.
func (c *Clock) HearKept(member uint64, kept int64, elapsed time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil {
		c.kept = map[uint64]time.Time{}
	}
	// It may be this replica's own time, to which a member of v0.7.0 adds up to a millisecond by rounding.
	c.kept[member] = origin(kept-1, elapsed)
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
	entry := origin(stamp, elapsed)
	c.noteJump(entry, later(c.last, c.applied))
	if stamp < c.followed {
		c.agreed = c.agreed && !c.last.After(entry.Add(Lateness)) // The entry may be an old one.
		c.last, c.applied = entry, entry
	}
	c.last, c.applied, c.followed = later(c.last, entry), later(c.applied, entry), stamp
}

func (c *Clock) noteJump(to, from time.Time) {
	if c.agreed && to.After(from.Add(Lateness)) {
		c.doubts.Jumps++
	}
}

// Doubts returns those since this process began.
func (c *Clock) Doubts() Doubts {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.doubts
}

// Heed is for each reading that is heard, so that a replica which comes to lead knows whether the clocks have just jumped.
func (c *Clock) Heed(own int64, elapsed time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if most, known := c.majority(origin(own, elapsed)); known {
		c.obey(most)
	}
}

// Stamp returns the time, given this replica's own clock. That is the last stamp advanced by the monotonic
// clock, unless a majority of the voters' clocks have passed it, or a majority have yet to reach it.
func (c *Clock) Stamp(own int64, elapsed time.Duration) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	mine := origin(own, elapsed)
	most, known := c.majority(mine)
	if !known {
		return c.at(elapsed)
	}
	c.obey(most)
	// Where the clocks disagree, a voter that has run for longer knows better.
	for _, id := range c.voters {
		if kept, heard := c.kept[id]; heard {
			c.last = later(c.last, earlier(kept, most.unpassed))
		}
	}
	if !mine.After(most.reached.Add(Lateness)) {
		c.last = later(c.last, mine)
	}
	if !c.agreed && most.excused.After(c.last.Add(Lateness)) {
		c.doubts.Stamps++
	}
	return c.at(elapsed)
}

// bounds are the latest origin that a majority of the clocks have reached, and the earliest that a majority have not passed.
// excused is the latter, once each reading is as near to this replica's own clock as its lateness can explain.
type bounds struct{ reached, unpassed, excused time.Time }

func (c *Clock) majority(mine time.Time) (_ bounds, known bool) {
	heard, excused := make([]time.Time, 0, 8), make([]time.Time, 0, 8)
	for _, id := range c.voters {
		if r, found := c.readings[id]; id == c.self {
			heard, excused = append(heard, mine), append(excused, mine)
		} else if found {
			heard, excused = append(heard, r.earliest), append(excused, later(r.earliest, earlier(mine, r.latest)))
		}
	}
	most := len(c.voters)/2 + 1
	if len(heard) < most {
		return bounds{}, false
	}
	slices.SortFunc(heard, time.Time.Compare)
	slices.SortFunc(excused, time.Time.Compare)
	return bounds{reached: heard[len(heard)-most], unpassed: heard[most-1], excused: excused[most-1]}, true
}

func (c *Clock) obey(most bounds) {
	if c.last.After(most.excused.Add(Lateness)) {
		c.last = most.excused
	}
	c.noteJump(most.reached, c.last)
	c.last = later(c.last, most.reached)
	c.agreed = c.agreed || most.excused.Sub(most.reached) <= Lateness
}
