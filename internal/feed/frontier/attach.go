package frontier

import (
	"encoding/binary"
	"sort"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// attaching is the work of applying some parts of an answer. The stream is at or past the answer's position.
type attaching struct {
	*Stream
	scan *Scan
	// behind takes the keys whose live events were not all kept. They stand as the answer has them.
	behind *source
	// holdsLeft is how many more of the frontier's holds the answer may visit.
	holdsLeft int
}

// applyAnswer applies what is left of an answer, and ends its scan.
func (s *Stream) applyAnswer(scan *Scan) {
	answer := scan.answer
	s.finish(scan)
	s.busy = answer.Full
	if answer.Covered < len(scan.Ranges) {
		s.wantFrom(scan, answer.Covered, answer.Next)
	}
	s.applyParts(scan, answer.Parts)
}

func (s *Stream) applyParts(scan *Scan, parts []storewire.Part) {
	a := attaching{Stream: s, scan: scan, holdsLeft: stepPieces}
	for len(parts) > 0 {
		asked := parts[0].Asked
		n := sort.Search(len(parts), func(i int) bool { return parts[i].Asked > asked })
		a.applyRange(asked, parts[:n])
		parts = parts[n:]
	}
}

// applyRange applies the parts of one range asked for: first their history, then the live events
// since it was read, and then they change source.
func (a *attaching) applyRange(asked int, parts []storewire.Part) {
	complete := parts[:0]
	for _, part := range parts {
		switch {
		case a.scan.Ranges[asked].Purpose == storewire.List, part.Outcome == storewire.Released:
			a.eachValid(part.Keys, func(keys region.Range) { a.want(keys, owned) })
		case part.Outcome == storewire.Partial:
			a.raise(&part)
		case part.Outcome == storewire.Expired:
			a.eachValid(part.Keys, func(keys region.Range) { a.expire(keys, a.scan.Ranges[asked].After) })
		case part.Outcome == storewire.Slow:
			a.eachValid(part.Keys, func(keys region.Range) { a.want(keys, slow) })
		case part.Outcome != storewire.Complete:
			a.postpone(part.Keys)
		default:
			a.clip(&part)
			a.replay(&part)
			complete = append(complete, part)
		}
	}
	if len(complete) == 0 {
		return
	}
	answer, r := a.scan.answer, &a.scan.ranges[asked]
	if max(r.droppedThrough, a.scan.filteredThrough) > answer.Position {
		if a.behind == nil {
			a.behind = a.frontier.addSource(a.store, CatchingUp, answer.Tick)
		}
		a.attach(complete, nil, a.behind)
		for _, part := range complete {
			a.eachValid(part.Keys, func(keys region.Range) { a.want(keys, owned) })
		}
		return
	}
	a.filter = max(a.filter, a.scan.version)
	a.attach(complete, a.replayKept(r.kept, complete), a.source)
}

// eachValid visits those of keys that have neither left nor been stopped since the scan was asked for.
func (a *attaching) eachValid(keys region.Range, visit func(region.Range)) {
	if a.scan.void.isEmpty() {
		visit(keys)
		return
	}
	for part, n := range a.scan.void.needs.Pieces(keys) {
		if n == none {
			visit(part)
		}
	}
}

// outranked reports whether a piece is attached to a live store that has ticked later than this one.
// Then this one may have been deposed, and must not disturb the keys.
func (s *Stream) outranked(p piece) bool {
	other := s.frontier.sources.at(p.source)
	return other.state == Ticking && other.tick > s.source.tick
}

func (s *Stream) takes(p piece) bool {
	return p.source != stopped && p.source != s.source.slot && !s.outranked(p)
}

// mayTake reports whether the store should have a piece of keys that it owns. If not yet, it defers keys.
func (s *Stream) mayTake(p piece, keys region.Range) bool {
	if s.outranked(p) {
		s.postpone(keys)
	}
	return s.takes(p)
}

// takesKey reports whether the answer takes a key.
func (a *attaching) takesKey(key []byte) bool {
	return a.takes(a.frontier.pieces.At(key)) && !a.scan.void.has(key)
}

// clip shortens a part whose keys have too many holds.
func (a *attaching) clip(part *storewire.Part) {
	for hold := range a.frontier.holds.In(part.Keys) {
		if a.holdsLeft--; a.holdsLeft < 0 && hold.Key > string(part.Keys.Start) {
			a.want(region.Range{Start: []byte(hold.Key), End: part.Keys.End}, owned)
			part.Keys.End = []byte(hold.Key)
			return
		}
	}
}

// replay delivers a part's changes. They are in key order, so each piece is looked up once.
func (a *attaching) replay(part *storewire.Part) {
	var change region.Change
	rest := part.Changes
	if len(rest) == 0 {
		return
	}
	for keys, p := range a.frontier.pieces.Pieces(part.Keys) {
		for len(rest) > 0 {
			size := feedwire.ReadChange(rest, &change)
			if !keys.EndsAfter(change.Key) {
				break
			}
			a.deliver(p, &change, rest[:size])
			rest = rest[size:]
		}
	}
}

// deliver passes on a change to a key of p, unless the key is resolved past it.
func (a *attaching) deliver(p piece, change *region.Change, encoded []byte) {
	f := a.frontier
	unresolved := change.Timestamp > p.floor && (change.Timestamp > f.sources.at(p.source).tick || change.Timestamp > f.holds.LowestAt(change.Key))
	if unresolved && a.takes(p) && !a.scan.void.has(change.Key) {
		f.out.Change(encoded)
	}
}

// replayKept delivers the commits to parts that followed the answer's position, and returns the
// holds and unholds.
func (a *attaching) replayKept(kept []byte, parts []storewire.Part) (holds []storewire.Event) {
	for len(kept) > 0 {
		var event storewire.Event
		position := binary.LittleEndian.Uint64(kept)
		kept = kept[8+event.Read(kept[8:]):]
		i := sort.Search(len(parts), func(i int) bool { return parts[i].Keys.EndsAfter(event.Key) })
		switch {
		case position <= a.scan.answer.Position || i == len(parts) || !parts[i].Keys.Contains(event.Key):
		case event.Kind == storewire.Commit:
			a.deliver(a.frontier.pieces.At(event.Key), &event.Change, event.Encoded)
		default:
			holds = append(holds, event)
		}
	}
	return holds
}

// attach gives the parts' keys a new source, and its holds in place of the old one's.
func (a *attaching) attach(parts []storewire.Part, later []storewire.Event, to *source) {
	var holds []storewire.Event
	note := func(event storewire.Event) {
		if a.takesKey(event.Key) {
			holds = append(holds, event)
		}
	}
	for i := range parts {
		for _, hold := range parts[i].Holds {
			if key := []byte(hold.Key); parts[i].Keys.Contains(key) {
				note(storewire.Event{Kind: storewire.Hold, Txn: hold.Txn, Change: region.Change{Key: key, Timestamp: hold.After}})
			}
		}
	}
	for _, event := range later {
		note(event)
	}
	for i := range parts {
		a.eachValid(parts[i].Keys, func(keys region.Range) { a.take(keys, to) })
	}
	for i := range holds {
		a.frontier.applyHold(&holds[i])
	}
}

// take moves keys to a source. Each key's floor becomes exactly where it stood: any higher would
// drop a change, and any lower would repeat one that was resolved.
func (a *attaching) take(keys region.Range, to *source) {
	f := a.frontier
	var lastLoser *source
	move := func(part region.Range, held region.Timestamp) {
		f.pieces.Update(part, func(p piece) piece {
			old := f.sources.at(p.source)
			if old == to || !a.mayTake(p, keys) {
				return p
			}
			if old.stream != nil && old != lastLoser {
				old.stream.postpone(keys)
				lastLoser = old
			}
			floor := max(p.floor, min(old.tick, held))
			a.highestFloor = max(a.highestFloor, floor)
			return piece{source: to.slot, zone: p.zone, floor: floor}
		})
	}
	if f.holds.Lowest(keys) != never {
		var points []region.Range
		for hold := range f.holds.In(keys) {
			points = append(points, keymap.Point([]byte(hold.Key)))
		}
		for _, point := range points {
			if p := f.pieces.At(point.Start); a.takes(p) && p.source != to.slot {
				held := f.holds.Cut(point)
				f.touch(f.zones.at(p.zone))
				move(point, held.Lowest(region.Range{}))
			}
		}
	}
	move(keys, never)
}

// raise takes in the earliest changes of one key, which are all that fitted in the answer.
func (a *attaching) raise(part *storewire.Part) {
	if a.takesKey(part.Keys.Start) {
		a.replay(part)
		a.frontier.raiseFloor(part.Keys, part.Newest())
	}
	a.want(part.Keys, exact)
}

func (f *Frontier) raiseFloor(keys region.Range, floor region.Timestamp) {
	f.pieces.Update(keys, func(p piece) piece {
		if s := f.sources.at(p.source).stream; s != nil {
			s.highestFloor = max(s.highestFloor, floor)
		}
		p.floor = max(p.floor, floor)
		return p
	})
}

// expire skips keys ahead to the store's tick, since it has discarded changes later than after. If
// some of them stand further on, it first asks again for each from where it stands.
func (a *attaching) expire(keys region.Range, after region.Timestamp) {
	f, through, steps := a.frontier, a.scan.answer.Tick, 0
	for _, at := range f.standings(keys) {
		if steps++; steps > 1 || at.stood > after || !a.takes(at.piece) {
			a.want(keys, exact)
			return
		}
	}
	if through <= after {
		a.postpone(keys)
		return
	}
	f.out.Expired(keys, through)
	f.raiseFloor(keys, through)
	a.want(keys, owned)
}
