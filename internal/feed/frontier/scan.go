package frontier

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// The budgets of scans. Each store has its own, so that a dead one takes no other's. What is
// shared only makes a scan larger, and is never waited for.
const (
	// laneScans is how many scans of one store may be under way in each lane. Up to maxOverdue more
	// have left their lanes: as many as a store serves at once.
	laneScans, maxOverdue = 2, 32
	// An answer has smallScanBytes of changes, except that maxLargeScans may have the most allowed.
	// Half of those are kept for stores whose last answer was full, and the other scans of such stores share out sharedScanBytes.
	smallScanBytes, maxLargeScans, sharedScanBytes = 32 << 10, 8, 64 << 20
	// A stream keeps ownKeptBytes of live events, and up to maxKeptBytes while all keep under sharedKeptBytes.
	ownKeptBytes, maxKeptBytes, sharedKeptBytes = 64 << 10, 32 << 20, 64 << 20
	// The scans under way share out sharedParts among their answers, which bounds the memory of those.
	sharedParts, leastParts = 128 << 10, 16
)

const (
	// freshStart is for how long after keys start a store is asked for their history from the starting
	// point. Later it lists its ranges first, which is twice the work, but replays nothing captured.
	freshStart = 5 * time.Second
	// sameStanding is how far apart neighbours may stand and still be read as one range.
	sameStanding = time.Second
)

// Scan is a request that a stream needs made. Pass it back with Answer.
type Scan struct {
	storewire.Scan
	store uint64
	// words, unless nil, has what the map says against the answer, or adds to it.
	words *keymap.Map[word]

	lane            Lane
	needs           []needed
	keyBytes, steps int
	// overdue says that it no longer counts against its lane, and divided that its regions are read apart beside it.
	overdue, divided bool
	// arriving says that a long answer has begun to come, so the store is not stalled.
	arriving atomic.Bool
	// large says that it is one of maxLargeScans.
	large atomic.Bool
	// version is that of the captured ranges when the scan was asked for. The live events after position
	// lostThrough are kept for it: an older filter, or want of memory, has left out none of those.
	version, lostThrough uint64
	// reports is how many the frontier had heard by then, and ticks how many the stream had.
	reports uint64
	ticks   uint
	// void are keys that have since left the store. spoiled says that they were too many to keep, so that the answer is of no use.
	void    rangeSet
	spoiled bool
	// clarifies says that it is a list of the range of a vague claim.
	clarifies bool
	// ticket is set if it asks for a sum, and edits is the count that that had.
	ticket *ticket
	edits  int
	// answer waits here until the stream has reached its position.
	answer *storewire.Answer
	// finished, unless it is nil, is called once the answer is no longer held.
	finished func()
}

// needed is why a range is in a scan, and what spoke against the store when it was asked.
type needed struct {
	need
	doubt
}

// IsFresh reports whether the scan is only of keys that have had no store since they were started.
func (c *Scan) IsFresh() bool {
	return !slices.ContainsFunc(c.needs, func(n needed) bool { return n.need != fresh })
}

// Arriving says that a long answer has begun to come. It may be called at any time.
func (c *Scan) Arriving() { c.arriving.Store(true) }

// ReleaseLarge lets another scan ask for the most allowed, once this one's answer has memory of its own.
func (f *Frontier) ReleaseLarge(scan *Scan) {
	if scan.large.Swap(false) {
		f.largeScans.Add(-1)
	}
}

// NextScan returns a scan to make, or nil if the lane has none to make now.
func (s *Stream) NextScan(in Lane) *Scan {
	f, lane := s.frontier, &s.lanes[in]
	f.mu.RLock()
	defer f.mu.RUnlock()
	if in == Urgent && s.source != nil {
		s.triage()
	}
	if s.source == nil || s.source.cause() != Ticking || lane.scans >= laneScans {
		return nil
	}
	vague, clarifies := s.vagueToList(in)
	if lane.ranges() == 0 && !clarifies {
		return nil
	}
	scan := s.newScan(in)
	scan.Scan = storewire.Scan{Through: storewire.WithRanks, MaxBytes: smallScanBytes, MaxParts: 1}
	if s.abilities.Has(storewire.CanRankWhole) {
		scan.Through = storewire.WithWholeRanks
	} else if s.abilities.Has(storewire.CanPromise) {
		scan.Through = storewire.WithPromises
	}
	if in != Slow {
		scan.MaxParts = min(max(sharedParts/int(f.scans.Load()+1), leastParts), storewire.MaxRanges, f.listRoom()/max(s.partBytes, 1))
	}
	room := min(lane.ranges(), scan.MaxParts)
	scan.Ranges, scan.needs = make([]storewire.Asked, 0, room), make([]needed, 0, room)
	if clarifies {
		s.clarifiedIn, scan.clarifies = s.ticks, true
		scan.add(storewire.Asked{Keys: vague, Purpose: storewire.List}, needed{})
	} else if !lane.wanted.isEmpty() {
		taken := region.Range{Start: lane.next, End: s.fill(scan, lane)}
		lane.wanted.remove(taken)
		lane.next = taken.End
	}
	if s.addPrepared(scan); lane.ranges() > 0 {
		s.wake(in)
	}
	if len(scan.Ranges) == 0 {
		return nil
	}
	if large := f.largeScans.Add(1); large <= maxLargeScans/2 || s.busy && large <= maxLargeScans {
		scan.MaxBytes = storewire.MaxChangeBytes
		scan.large.Store(true)
	} else if f.largeScans.Add(-1); s.busy {
		scan.MaxBytes = max(sharedScanBytes/int(f.scans.Load()+maxLargeScans), smallScanBytes)
	}
	s.begin(scan)
	return scan
}

func (s *Stream) newScan(in Lane) *Scan {
	f := s.frontier
	return &Scan{store: s.store, lane: in, version: f.Version(), lostThrough: s.cursor.Position, reports: f.reports.Load(), ticks: s.ticks}
}

func (s *Stream) begin(scan *Scan) {
	s.scans = append(s.scans, scan)
	s.lanes[scan.lane].scans++
	s.frontier.scans.Add(1)
}

// fill adds a lane's keys to a scan until it is full, and returns the first one left, or nil.
func (s *Stream) fill(scan *Scan, lane *lane) (rest []byte) {
	// A store lists its ranges no faster than they are attached, or the lists could take as much memory as the pieces.
	f, listed, listedBytes := s.frontier, 0, 0
	for in := range Slow {
		listed, listedBytes = listed+s.lanes[in].wanted.offered, listedBytes+s.lanes[in].wanted.offeredBytes
	}
	for keys, n := range s.wantedIn(lane) {
		switch n {
		case none:
		case fresh, survey:
			for part, began := range f.captured.Pieces(keys) {
				switch isFresh := n == fresh || f.justStarted(began); {
				case scan.full(false):
					return part.Start
				case !began.captured, s.awaits(began):
				case isFresh && f.Full(), !isFresh && (listed > laneScans*scan.MaxParts || listedBytes > f.listRoom()):
					s.shelved.add(part, n)
				case isFresh:
					scan.add(storewire.Asked{Keys: part, Purpose: storewire.Attach, After: began.after}, needed{need: fresh, doubt: doubt{level: contested}})
				default:
					scan.add(storewire.Asked{Keys: part, Purpose: storewire.List}, needed{need: n})
				}
			}
		default:
			if rest = s.fillOwned(scan, keys, n); rest != nil {
				return rest
			}
		}
	}
	return nil
}

// justStarted reports whether keys began within freshStart.
func (f *Frontier) justStarted(began start) bool {
	return f.newest.get().Time().Sub(max(began.at, f.first.get()).Time()) <= freshStart
}

// fillOwned is fill for one range that the store owns.
func (s *Stream) fillOwned(scan *Scan, keys region.Range, n need) (rest []byte) {
	// Holds are left out of the comparison of neighbours, or a large transaction would cost a read for each key.
	var unheld region.Timestamp
	var room [4]standing
	for more, joinable := true, false; more; {
		z := s.frontier.lockZone(keys.Start)
		found := z.standings(room[:], keymap.Clip(keys, z.keys), never, stepPieces)
		for _, at := range found {
			last, needs, unmapped := len(scan.Ranges)-1, needed{need: n}, false
			for _, claims := range z.claims.Pieces(at.keys) {
				needs.add(z.doubtOf(s.source, at.piece, claims, never))
				unmapped = unmapped || s.owesReport(claims)
			}
			joins := joinable && n != exact && scan.needs[last].level == needs.level && scan.needs[last].rank == needs.rank &&
				scan.Ranges[last].Unmapped == unmapped && at.unheld.Time().Sub(unheld.Time()).Abs() <= sameStanding
			switch {
			case scan.full(joins):
				z.mu.Unlock()
				return at.keys.Start
			case !s.lacks(at.piece):
				joinable = false
				continue
			case at.source == unclaimed && s.frontier.Full():
				s.shelved.add(at.keys, fresh)
				joinable = false
			case joins:
				scan.needs[last].add(needs.doubt)
				scan.keyBytes += len(at.keys.End) - len(scan.Ranges[last].Keys.End)
				scan.Ranges[last].Keys.End, scan.Ranges[last].After = at.keys.End, min(scan.Ranges[last].After, at.stood)
			default:
				scan.add(storewire.Asked{Keys: at.keys, Purpose: storewire.Attach, After: at.stood, Unmapped: unmapped}, needs)
				joinable, unheld = true, at.unheld
			}
		}
		z.mu.Unlock()
		keys, more = after(keys, found[len(found)-1].keys)
	}
	return nil
}

// full counts a step, and reports whether there is no room for it. One that joins adds no range.
func (c *Scan) full(joins bool) bool {
	c.steps++
	return c.steps > stepPieces || !joins && len(c.Ranges) == c.MaxParts || c.keyBytes > storewire.MaxKeyBytes
}

func (c *Scan) add(asked storewire.Asked, n needed) { c.insert(len(c.Ranges), asked, n) }

func (c *Scan) insert(i int, asked storewire.Asked, n needed) {
	c.Ranges, c.needs = slices.Insert(c.Ranges, i, asked), slices.Insert(c.needs, i, n)
	c.keyBytes += len(asked.Keys.Start) + len(asked.Keys.End)
}

// rangeAt returns the index of the first range that ends after key.
func (c *Scan) rangeAt(key []byte) int {
	return sort.Search(len(c.Ranges), func(i int) bool { return c.Ranges[i].Keys.EndsAfter(key) })
}

func (c *Scan) has(key []byte) bool {
	i := c.rangeAt(key)
	return i < len(c.Ranges) && c.Ranges[i].Keys.Contains(key)
}

// keep saves a live event for when the answers under way have been replayed, if any may lack it. If memory
// is short, they will each need another scan.
func (s *Stream) keep(key, event []byte) {
	if !s.isLacked(s.cursor.Position, key) {
		return
	}
	s.kept = append(binary.LittleEndian.AppendUint64(s.kept, s.cursor.Position), event...)
	before := len(s.kept)
	if shared := s.frontier.keptBytes.Add(int64(8 + len(event))); before <= ownKeptBytes || before <= maxKeptBytes && shared <= sharedKeptBytes {
		return
	}
	if s.trimKept(); len(s.kept) > before/2 {
		for _, scan := range s.scans {
			scan.lostThrough = max(scan.lostThrough, s.cursor.Position)
		}
		s.trimKept()
	}
}

// isLacked reports whether the answer to any scan may lack an event.
func (s *Stream) isLacked(position uint64, key []byte) bool {
	return slices.ContainsFunc(s.scans, func(c *Scan) bool { return position > c.lostThrough && c.has(key) })
}

// keptEvents yields each with its position, and its bytes in kept.
func (s *Stream) keptEvents(event *storewire.Event) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for rest := s.kept; len(rest) > 0; {
			size := 8 + event.Read(rest[8:])
			if !yield(binary.LittleEndian.Uint64(rest), rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

func (s *Stream) trimKept() {
	var kept []byte
	var event storewire.Event
	for position, entry := range s.keptEvents(&event) {
		if s.isLacked(position, event.Key) {
			kept = append(kept, entry...)
		}
	}
	s.frontier.keptBytes.Add(int64(len(kept) - len(s.kept)))
	s.kept = kept
}

// Answer takes in the answer to a scan, for ApplyAnswer. If it is nil the scan is given up, and its keys are wanted again.
func (s *Stream) Answer(scan *Scan, answer *storewire.Answer) {
	s.frontier.mu.RLock()
	defer s.frontier.mu.RUnlock()
	switch {
	case !slices.Contains(s.scans, scan):
	case answer == nil || answer.Run != s.cursor.Run:
		s.fail(scan)
	default:
		scan.answer, scan.lostThrough = answer, max(scan.lostThrough, answer.Position)
		s.wakeIfReady(scan)
	}
}

// AfterFinish calls f once the scan has been applied or given up, or now if it has been.
func (s *Stream) AfterFinish(scan *Scan, f func()) {
	if scan.finished = f; !slices.Contains(s.scans, scan) {
		f()
	}
}

func (s *Stream) ready(scan *Scan) bool {
	return scan.answer != nil && scan.answer.Position <= s.cursor.Position && !s.frontier.LacksMap()
}

func (s *Stream) wakeIfReady(scan *Scan) {
	if s.ready(scan) {
		s.wake(scan.lane)
	}
}

func (s *Stream) fail(scan *Scan) { s.finish(scan, 0, scan.Ranges[0].Keys.Start) }

// finish frees a scan's budgets, and wants its keys again from a key of one of its ranges on.
func (s *Stream) finish(scan *Scan, first int, key []byte) {
	// The rest of a divided scan's backlog is left to the scans beside it, or each would go on to read all of it.
	leftToOthers := scan.divided && scan.answer != nil && endsInAPart(scan.answer)
	for i := first; i < len(scan.Ranges) && !leftToOthers; i++ {
		keys := scan.Ranges[i].Keys
		if i == first {
			keys.Start = key
		}
		s.want(scan.lane, keys, scan.needs[i].need)
	}
	s.scans = slices.DeleteFunc(s.scans, func(other *Scan) bool { return other == scan })
	if scan.finished != nil {
		scan.finished()
	}
	if s.rejoin(scan); scan.overdue {
		s.overdue--
	} else {
		s.lanes[scan.lane].scans--
	}
	s.frontier.scans.Add(-1)
	s.frontier.ReleaseLarge(scan)
	s.trimKept()
	s.unshelve()
	s.wake(scan.lane)
}
