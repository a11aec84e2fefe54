// Package rota says when each of a store's regions is next due to heartbeat. It has no clock: times
// count from the start of the load. The caller serialises all calls.
package rota

import "time"

// Nobody is the member in a turn whose region has left.
const Nobody = ^uint32(0)

// Timing is the rhythm of one store's heartbeats.
type Timing struct {
	// Interval is the time between the starts of two rounds, and Offset is when one of them starts.
	Interval, Offset time.Duration
	// Window is the time over which a round's turns are spread. It is at most Interval.
	Window time.Duration
	// Tick, if not 0, delays each turn until the store's timer fires, as it does at TickOffset.
	Tick, TickOffset time.Duration
}

// Rota gives each of its members one turn in every round.
type Rota struct {
	timing  Timing
	members []uint32
	vacant  []uint32
	// The current round began at start with length turns, of which next have been taken.
	start        time.Duration
	length, next int
}

// New returns an empty Rota. Add the first members, then call SkipTo.
func New(timing Timing) *Rota { return &Rota{timing: timing} }

// Add gives member a turn and returns it. A turn added at the end is first taken in the next round.
func (r *Rota) Add(member uint32) (turn uint32) {
	if last := len(r.vacant) - 1; last >= 0 {
		turn, r.vacant = r.vacant[last], r.vacant[:last]
		r.members[turn] = member
		return turn
	}
	r.members = append(r.members, member)
	return uint32(len(r.members) - 1)
}

// Remove vacates a turn. The others keep their times.
func (r *Rota) Remove(turn uint32) {
	r.members[turn] = Nobody
	r.vacant = append(r.vacant, turn)
}

// Members returns the member in each turn. The caller must not change the slice.
func (r *Rota) Members() []uint32 { return r.members }

// SkipTo passes over the turns before now.
func (r *Rota) SkipTo(now time.Duration) {
	r.start = roundUp(now, r.timing.Interval, r.timing.Offset) - r.timing.Interval
	r.length, r.next = len(r.members), 0
	for r.turnTime() < now {
		r.Take()
	}
}

// Due returns the time at which the next turn is due.
func (r *Rota) Due() time.Duration {
	if r.timing.Tick == 0 {
		return r.turnTime()
	}
	return roundUp(r.turnTime(), r.timing.Tick, r.timing.TickOffset)
}

func (r *Rota) turnTime() time.Duration {
	return r.start + time.Duration(float64(r.timing.Window)*float64(r.next)/float64(max(r.length, 1)))
}

// Take takes the next turn and returns its member, which may be Nobody.
func (r *Rota) Take() uint32 {
	member := Nobody
	if r.next < r.length {
		member = r.members[r.next]
	}
	if r.next++; r.next >= r.length {
		r.start += r.timing.Interval
		r.length, r.next = len(r.members), 0
	}
	return member
}

// roundUp returns the first time, not before t, that is a whole number of periods from offset.
func roundUp(t, period, offset time.Duration) time.Duration {
	return t + ((offset-t)%period+period)%period
}
