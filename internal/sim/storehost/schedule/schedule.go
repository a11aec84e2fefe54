// Package schedule says when each of a store's regions is next due to heartbeat. It has no clock: times
// count from the start of the load. The caller serialises all calls.
package schedule

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// Vacant is the member in a turn whose region has left.
const Vacant = ^uint32(0)

// Timing is when one store sends its heartbeats.
type Timing struct {
	// Interval is the time between the starts of two periods, and Offset is when one of them starts.
	Interval, Offset time.Duration
	// Window is the time over which a period's turns are spread. It is at most Interval.
	Window time.Duration
	// Tick, if not 0, delays each turn until the store's timer fires, as it does at TickOffset.
	Tick, TickOffset time.Duration
	// Shuffle, if not nil, draws a new order of the turns for each period.
	Shuffle *rand.Rand
}

// Schedule gives each of its members one turn in every period.
type Schedule struct {
	timing  Timing
	members []uint32
	vacant  []uint32
	// The current period began at start with length turns, of which next have been taken.
	start        time.Duration
	length, next int
	// order begins with the turns that a shuffled period has taken.
	order []uint32
	// paces are the changes that the turns have yet to reach.
	paces []pace
}

type pace struct {
	factor float64
	from   time.Duration
}

// New returns an empty Schedule. Add the first members, then call SkipTo.
func New(timing Timing) *Schedule { return &Schedule{timing: timing} }

// Add gives member a turn and returns it. A turn added at the end is first taken in the next period.
func (s *Schedule) Add(member uint32) (turn uint32) {
	if last := len(s.vacant) - 1; last >= 0 {
		turn, s.vacant = s.vacant[last], s.vacant[:last]
		s.members[turn] = member
		return turn
	}
	s.members = append(s.members, member)
	return uint32(len(s.members) - 1)
}

// Remove vacates a turn. The others keep their times.
func (s *Schedule) Remove(turn uint32) {
	s.members[turn] = Vacant
	s.vacant = append(s.vacant, turn)
}

// Len returns how many members there are.
func (s *Schedule) Len() int { return len(s.members) - len(s.vacant) }

// Members returns the member in each turn. The caller must not change the slice.
func (s *Schedule) Members() []uint32 { return s.members }

// SkipTo skips the turns before now.
func (s *Schedule) SkipTo(now time.Duration) {
	for len(s.paces) > 0 {
		s.nextPace()
	}
	s.start = roundUp(now, s.timing.Interval, s.timing.Offset) - s.timing.Interval
	s.length, s.next = len(s.members), 0
	if s.timing.Shuffle == nil {
		s.next = sort.Search(s.length-1, func(turn int) bool { return s.timeOf(turn) >= now })
	}
	for s.turnTime() < now {
		s.Take()
	}
}

// Hasten divides the periods by factor, from a time on. Turns that were due before it keep their times.
func (s *Schedule) Hasten(factor float64, from time.Duration) {
	s.paces = append(s.paces, pace{factor, from})
	s.changePace()
}

func (s *Schedule) changePace() {
	for len(s.paces) > 0 && s.paces[0].from <= s.turnTime() {
		s.nextPace()
	}
}

// nextPace leaves each turn its place in the current period.
func (s *Schedule) nextPace() {
	p := s.paces[0]
	shorter := func(d time.Duration) time.Duration { return time.Duration(math.Round(float64(d) / p.factor)) }
	s.paces, s.start = s.paces[1:], p.from-shorter(p.from-s.start)
	s.timing.Interval, s.timing.Window = max(shorter(s.timing.Interval), 1), shorter(s.timing.Window)
}

// Due returns the time at which the next turn is due.
func (s *Schedule) Due() time.Duration {
	if s.timing.Tick == 0 {
		return s.turnTime()
	}
	return roundUp(s.turnTime(), s.timing.Tick, s.timing.TickOffset)
}

func (s *Schedule) turnTime() time.Duration { return s.timeOf(s.next) }

func (s *Schedule) timeOf(turn int) time.Duration {
	return s.start + time.Duration(float64(s.timing.Window)*float64(turn)/float64(max(s.length, 1)))
}

// Take takes the next turn and returns its member, which may be Vacant.
func (s *Schedule) Take() uint32 {
	member := Vacant
	if s.next < s.length {
		member = s.members[s.nextTurn()]
	}
	s.next++
	if s.next >= s.length {
		s.start += s.timing.Interval
		s.length, s.next = len(s.members), 0
	}
	s.changePace()
	return member
}

func (s *Schedule) nextTurn() int {
	if s.timing.Shuffle == nil {
		return s.next
	}
	for len(s.order) < s.length {
		s.order = append(s.order, uint32(len(s.order)))
	}
	drawn := s.next + s.timing.Shuffle.IntN(s.length-s.next)
	s.order[s.next], s.order[drawn] = s.order[drawn], s.order[s.next]
	return int(s.order[s.next])
}

// TakeDue takes the next turn and those that are due with it, up to most, and appends their members.
func (s *Schedule) TakeDue(members []uint32, most int) []uint32 {
	for due := s.Due(); most > 0 && s.turnTime() <= due; most-- {
		members = append(members, s.Take())
	}
	return members
}

// roundUp returns the first time, not before t, that is a whole number of periods from offset.
func roundUp(t, period, offset time.Duration) time.Duration {
	return t + ((offset-t)%period+period)%period
}
