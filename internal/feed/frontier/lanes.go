package frontier

import (
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Lane says who waits for some keys to be attached. Each has its own scans, and waits for no other's.
type Lane int

// The lanes.
const (
	// Urgent keys are watched, and their zone was healthy a moment ago.
	Urgent Lane = iota
	// Watched keys are in a zone that was already behind, and so were all its watches.
	Watched
	// Backlog has the keys that nobody watches, and the search for what a store owns.
	Backlog
	// Slow keys have held up a scan. Each range has one of its own.
	Slow
	// Lanes is how many there are.
	Lanes
)

// healthyRounds is by how many calls of Advance a healthy zone may trail the newest tick: three ticks' time.
const healthyRounds = 20

// lane has keys that the store may own and that are not attached. Requests go through them in order, from next.
type lane struct {
	wanted        rangeSet
	prepared      []prepared
	preparedBytes int
	next          []byte
	scans         int
}

func (l *lane) ranges() int { return l.wanted.ranges + len(l.prepared) }

// need is what must be asked of a store about some keys.
type need uint8

const (
	none need = iota
	// fresh and survey keys may be the store's. Fresh ones have had no source since they were started,
	// or only for a moment, so they stay fresh however long they take to attach.
	fresh
	survey
	// owned keys are. offered ones are too, but are read apart from their neighbours, so that a region
	// that keeps moving spoils no other's scan.
	owned
	offered
	// exact keys are each read from just where they stand.
	exact
)

func (s *Stream) want(lane Lane, keys region.Range, n need) {
	if s.source != nil {
		s.lanes[lane].wanted.add(keys, n)
		s.wake(lane)
	}
}

// wantOnlyIn is want for keys that are costly to read, which other lanes then do not read too.
func (s *Stream) wantOnlyIn(lane Lane, keys region.Range, n need) {
	s.forget(keys)
	s.want(lane, keys, n)
}

func (s *Stream) forget(keys region.Range) {
	for i := range s.lanes {
		s.lanes[i].wanted.remove(keys)
	}
}

// offer only notes keys, since it is on the way of live events.
func (s *Stream) offer(keys region.Range) {
	if len(s.offers) == 0 {
		s.wake(Urgent)
	}
	s.offers = wire.AppendRange(s.offers, keys)
}

// triage gives offers their lanes.
func (s *Stream) triage() {
	s.wantNudged()
	d := wire.Decode(s.offers)
	for s.offers = nil; d.More(); {
		keys := d.Range()
		lane := s.frontier.laneOf(keys)
		for later := lane + 1; later <= Backlog; later++ {
			s.lanes[later].wanted.remove(keys)
		}
		if lane != Lanes {
			s.want(lane, keys, offered)
		}
	}
}

// laneOf returns the most urgent of the lanes of the keys' zones, or Lanes if they are not captured. It looks at
// no piece, which would be a quarter of the cost of attaching it.
func (f *Frontier) laneOf(keys region.Range) Lane {
	f.directoryMu.RLock()
	defer f.directoryMu.RUnlock()
	lane := Lanes
	for part, began := range f.captured.Pieces(keys) {
		if !began.captured {
			continue
		}
		for _, z := range f.directory.Pieces(part) {
			lane = min(lane, Lane(z.lane.Load()))
		}
	}
	return lane
}

// rangeSet is some keys, each with a need. The zero value is empty.
type rangeSet struct {
	needs *keymap.Map[need]
	// ranges counts them all, and offered those with that need. The next two are their bytesOf.
	ranges, offered     int
	bytes, offeredBytes int
}

func (r *rangeSet) isEmpty() bool { return r.ranges == 0 }

func (r *rangeSet) has(key []byte) bool { return !r.isEmpty() && r.needs.At(key) != none }

// add raises the keys' need. The set must not be copied afterwards.
func (r *rangeSet) add(keys region.Range, least need) {
	if r.needs == nil {
		r.needs = keymap.New(none, func(n need, delta, _, ends int) {
			if n != none {
				r.ranges, r.bytes = r.ranges+delta, r.bytes+delta*rangeBytes+ends
			}
			if n == offered {
				r.offered, r.offeredBytes = r.offered+delta, r.offeredBytes+delta*rangeBytes+ends
			}
		})
	}
	r.needs.Update(keys, func(n need) need { return max(n, least) })
}

func (r *rangeSet) remove(keys region.Range) {
	if !r.isEmpty() {
		r.needs.Set(keys, none)
	}
}
