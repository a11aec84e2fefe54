package frontier

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// The budgets of scans. Each store has its own, so that a dead one takes no other's. What is
// shared only makes a scan larger, and is never waited for.
const (
	// maxScans is how many scans of one store may be under way.
	maxScans = 4
	// An answer has smallScanBytes of changes, except that maxLargeScans may have the most allowed.
	// Half of those are kept for stores whose last answer was full.
	smallScanBytes, maxLargeScans = 32 << 10, 8
	// A scan keeps ownKeptBytes of live events, and up to maxKeptBytes while all keep under sharedKeptBytes.
	ownKeptBytes, maxKeptBytes, sharedKeptBytes = 32 << 10, 32 << 20, 64 << 20
)

// The scans under way share out queuedParts among their answers, which bounds the memory of those.
const queuedParts, leastParts = 128 << 10, 16

const (
	// freshStart is for how long after keys start a store is asked for their history from the starting
	// point. Later it lists its ranges first, which is twice the work, but replays nothing captured.
	freshStart = 5 * time.Second
	// sameStanding is how far apart neighbours may stand and still be read as one range.
	sameStanding = time.Second
)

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
	// slow keys have held up a scan.
	slow
)

// Scan is a request that a stream needs made. Pass it back with Answer or Fail.
type Scan struct {
	storewire.Scan
	ranges []pending
	// version is that of the captured ranges when the scan was asked for, and filteredThrough the last
	// position of the stream that an older one filtered.
	version, filteredThrough uint64
	// void are keys that have since left the store, or been stopped.
	void                rangeSet
	keyBytes, keptBytes int
	// answer waits here until the stream has reached its position, and it is ready.
	answer          *storewire.Answer
	ready, finished bool
}

// pending is what goes with one range of a request.
type pending struct {
	need need
	// kept is the range's live events since droppedThrough, each after its position.
	kept           []byte
	droppedThrough uint64
}

func (s *Stream) want(keys region.Range, n need) {
	switch {
	case s.source == nil:
		return
	case n == slow:
		s.wanted.remove(keys)
		s.slow.add(keys, n)
	default:
		s.wanted.add(keys, n)
	}
	s.wake()
}

func (s *Stream) wants() bool { return !s.wanted.isEmpty() || !s.slow.isEmpty() }

// NextScan returns a scan to make, or nil if there is none to make now.
func (s *Stream) NextScan() *Scan {
	f := s.frontier
	if !s.wants() || s.source.state != Ticking || len(s.scans) == maxScans {
		return nil
	}
	scan := &Scan{Scan: storewire.Scan{MaxBytes: smallScanBytes}, version: f.version}
	switch {
	// Slow ranges always leave a scan for the others.
	case !s.slow.isEmpty() && len(s.scans) < maxScans-1:
		scan.MaxParts = 1
		s.slow.remove(region.Range{End: s.fill(scan, &s.slow, nil)})
	case s.wanted.isEmpty():
		return nil
	default:
		if !s.wanted.overlaps(region.Range{Start: s.next}) {
			s.next = nil
		}
		scan.MaxParts = min(max(queuedParts/(f.scans+1), leastParts), storewire.MaxRanges)
		taken := region.Range{Start: s.next, End: s.fill(scan, &s.wanted, s.next)}
		s.wanted.remove(taken)
		s.next = taken.End
	}
	if s.wants() {
		s.wake()
	}
	if len(scan.Ranges) == 0 {
		return nil
	}
	if f.largeScans < maxLargeScans/2 || s.busy && f.largeScans < maxLargeScans {
		scan.MaxBytes = storewire.MaxChangeBytes
		f.largeScans++
	}
	s.scans, f.scans = append(s.scans, scan), f.scans+1
	return scan
}

// fill adds a set's keys to a scan until it is full, and returns the first one left, or nil.
func (s *Stream) fill(scan *Scan, set *rangeSet, from []byte) (rest []byte) {
	f, steps := s.frontier, 0
	full := func(joins bool) bool {
		steps++
		return steps > stepPieces || !joins && len(scan.Ranges) == scan.MaxParts || scan.keyBytes > storewire.MaxKeyBytes
	}
	for keys, n := range set.needs.Pieces(region.Range{Start: from}) {
		switch n {
		case none:
		case fresh, survey:
			for part, began := range f.captured.Pieces(keys) {
				switch {
				case full(false):
					return part.Start
				case !began.captured:
				case n == fresh || f.newest.Time().Sub(max(began.at, f.first).Time()) <= freshStart:
					scan.add(storewire.Asked{Keys: part, Purpose: storewire.Attach, After: began.after}, fresh)
				default:
					scan.add(storewire.Asked{Keys: part, Purpose: storewire.List}, n)
				}
			}
		default:
			// unheld is where the last range would stand if it had no holds. Those are left out of the
			// comparison, or a large transaction would cost a read for each key.
			var unheld region.Timestamp
			joinable := false
			for part, at := range f.standings(keys) {
				here, last := max(at.floor, f.sources.at(at.source).tick), len(scan.Ranges)-1
				joins := joinable && n != exact && here.Time().Sub(unheld.Time()).Abs() <= sameStanding
				switch {
				case full(joins):
					return part.Start
				case !s.mayTake(at.piece, part):
					joinable = false
				case joins:
					scan.keyBytes += len(part.End) - len(scan.Ranges[last].Keys.End)
					scan.Ranges[last].Keys.End, scan.Ranges[last].After = part.End, min(scan.Ranges[last].After, at.stood)
				default:
					scan.add(storewire.Asked{Keys: part, Purpose: storewire.Attach, After: at.stood}, n)
					joinable, unheld = true, here
				}
			}
		}
	}
	return nil
}

func (c *Scan) add(asked storewire.Asked, n need) {
	c.Ranges, c.ranges = append(c.Ranges, asked), append(c.ranges, pending{need: n})
	c.keyBytes += len(asked.Keys.Start) + len(asked.Keys.End)
}

// rangeAt returns the index of the first range that ends after key.
func (c *Scan) rangeAt(key []byte) int {
	return sort.Search(len(c.Ranges), func(i int) bool { return c.Ranges[i].Keys.EndsAfter(key) })
}

// rangeOf returns the index of the range that has key, if any.
func (c *Scan) rangeOf(key []byte) (i int, found bool) {
	i = c.rangeAt(key)
	return i, i < len(c.Ranges) && bytes.Compare(c.Ranges[i].Keys.Start, key) <= 0
}

// needs reports whether what is left of the scan's answer may depend on a key's live events.
func (c *Scan) needs(key []byte) bool {
	if c.answer == nil {
		return true
	}
	parts := c.answer.Parts
	return len(parts) > 0 && region.Range{Start: parts[0].Keys.Start, End: parts[len(parts)-1].Keys.End}.Contains(key)
}

// keep saves a live event for when the scan's answer has been replayed. Past the budget, a range
// that has more than its share loses its events, and will need another scan.
func (s *Stream) keep(scan *Scan, key, event []byte) {
	if !scan.needs(key) {
		return
	}
	f := s.frontier
	i, asked := scan.rangeOf(key)
	if !asked || scan.Ranges[i].Purpose == storewire.List {
		return
	}
	r := &scan.ranges[i]
	r.kept = append(binary.LittleEndian.AppendUint64(r.kept, s.cursor.Position), event...)
	scan.keptBytes, f.keptBytes = scan.keptBytes+8+len(event), f.keptBytes+8+len(event)
	over := scan.keptBytes > maxKeptBytes || scan.keptBytes > ownKeptBytes && f.keptBytes > sharedKeptBytes
	if over && len(r.kept)*len(scan.ranges) >= scan.keptBytes {
		scan.keptBytes, f.keptBytes = scan.keptBytes-len(r.kept), f.keptBytes-len(r.kept)
		r.kept, r.droppedThrough = nil, s.cursor.Position
	}
}

// trimKept drops the kept events that the answer has, or does not reach. Those are nearly all.
func (s *Stream) trimKept(scan *Scan) {
	for i := range scan.ranges {
		r, used := &scan.ranges[i], 0
		for rest := r.kept; len(rest) > 0; {
			var event storewire.Event
			size := 8 + event.Read(rest[8:])
			if binary.LittleEndian.Uint64(rest) > scan.answer.Position && scan.needs(event.Key) {
				used += copy(r.kept[used:], rest[:size])
			}
			rest = rest[size:]
		}
		scan.keptBytes -= len(r.kept) - used
		s.frontier.keptBytes -= len(r.kept) - used
		r.kept = append([]byte(nil), r.kept[:used]...)
	}
}

// Answer takes in the answer to a scan, and keeps it until the stream has reached its position. A
// scan that was given up is ignored.
func (s *Stream) Answer(scan *Scan, answer *storewire.Answer) {
	if scan.finished || answer.Run != s.cursor.Run {
		s.Fail(scan)
		return
	}
	scan.answer = answer
	s.trimKept(scan)
	s.applyAnswers()
}

// Fail gives a scan up. Its keys are wanted again.
func (s *Stream) Fail(scan *Scan) {
	if s.finish(scan) {
		s.wantFrom(scan, 0, scan.Ranges[0].Keys.Start)
	}
}

// wantFrom wants a scan's keys again, from a key of one of its ranges on.
func (s *Stream) wantFrom(scan *Scan, first int, key []byte) {
	for i := first; i < len(scan.Ranges); i++ {
		keys := scan.Ranges[i].Keys
		if i == first {
			keys.Start = key
		}
		s.want(keys, scan.ranges[i].need)
	}
}

// finish frees a scan's budgets, and reports whether it was under way.
func (s *Stream) finish(scan *Scan) bool {
	f, i := s.frontier, slices.Index(s.scans, scan)
	if i < 0 {
		return false
	}
	scan.finished = true
	s.scans, f.scans = slices.Delete(s.scans, i, i+1), f.scans-1
	if f.keptBytes -= scan.keptBytes; scan.MaxBytes > smallScanBytes {
		f.largeScans--
	}
	if s.wants() {
		s.wake()
	}
	return true
}
