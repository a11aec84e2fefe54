package frontier

import (
	"errors"

	"quarry.example/quarry/internal/feed/holdtree"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

var errStaleFilter = errors.New("events were filtered by ranges that are out of date")

// Stream is the frontier's place in one store's live events, whatever path they come by.
type Stream struct {
	frontier *Frontier
	store    uint64
	wake     func()
	cursor   storewire.Cursor
	// source has the keys that the events since the last gap speak for. It is nil before the first.
	source *source
	// transit has the keys that have left since the last tick, if any.
	transit *source
	// filter is the oldest version of the captured ranges that has all the attached keys.
	filter uint64
	// highestFloor is the highest floor of any piece ever attached.
	highestFloor region.Timestamp

	// wanted are the keys that the store may own and that are not attached, and scans those under way.
	// Requests go through wanted in order, from the key next.
	wanted rangeSet
	next   []byte
	// slow are wanted too, but each range in a scan of its own, where it holds up no other.
	slow  rangeSet
	scans []*Scan
	// busy says that the last answer was full.
	busy bool
	// deferred are keys to want again once the store has ticked, which shows that it still owns what
	// it has not left. A deposed store cannot tick, and so cannot keep asking for what it has lost.
	deferred rangeSet
	// deferredAll stands for more of them than are worth naming. The store is then asked for all it owns.
	deferredAll bool
}

// Follow returns the stream of a store, which lasts as long as the frontier. wake is called when it
// may have a scan to make.
func (f *Frontier) Follow(store uint64, wake func()) *Stream {
	s := &Stream{frontier: f, store: store, wake: wake}
	f.streams = append(f.streams, s)
	return s
}

// Cursor returns where the next batch should begin.
func (s *Stream) Cursor() storewire.Cursor { return s.cursor }

// Apply takes in a batch. Events that it has had are skipped, and after a gap the store's keys are
// attached afresh. After an error, go on from Cursor.
func (s *Stream) Apply(batch *storewire.Batch) error {
	switch {
	case s.source == nil || batch.Run != s.cursor.Run || batch.From > s.cursor.Position:
		s.restart(storewire.Cursor{Run: batch.Run, Position: batch.From})
	case batch.Filter != 0 && batch.Filter < s.filter && batch.To > s.cursor.Position:
		return errStaleFilter
	}
	if s.source.state != Ticking {
		s.source.state = Ticking
		s.wake()
	}
	for _, scan := range s.scans {
		if batch.Filter != 0 && batch.Filter < scan.version && batch.To > s.cursor.Position {
			scan.filteredThrough = batch.To
		}
	}
	var event storewire.Event
	for events := batch.Events; len(events) > 0; {
		size := event.Read(events)
		if size == 0 {
			return wire.ErrMalformed
		}
		if position := batch.Position(&event); position > s.cursor.Position {
			s.cursor.Position = position
			s.apply(&event, events[:size])
		}
		events = events[size:]
	}
	s.cursor.Position = max(s.cursor.Position, batch.To)
	s.applyAnswers()
	return nil
}

// Disconnect says that batches have stopped for now. The scans under way are given up.
func (s *Stream) Disconnect() {
	if s.source != nil {
		s.source.state = Disconnected
	}
	for len(s.scans) > 0 {
		s.Fail(s.scans[0])
	}
}

func (s *Stream) restart(at storewire.Cursor) {
	if s.Disconnect(); s.source != nil {
		s.source.stream = nil
	}
	s.cursor, s.filter, s.transit = at, 0, nil
	s.wanted, s.slow, s.deferred, s.deferredAll = rangeSet{}, rangeSet{}, rangeSet{}, false
	s.source = s.frontier.addSource(s.store, Ticking, 0)
	s.source.stream = s
	s.want(region.Range{}, survey)
}

func (s *Stream) apply(event *storewire.Event, encoded []byte) {
	f := s.frontier
	if event.HasKey() {
		for _, scan := range s.scans {
			s.keep(scan, event.Key, encoded)
		}
	}
	switch event.Kind {
	case storewire.Commit:
		if s.continues(&event.Change) {
			f.out.Change(event.Encoded)
		}
	case storewire.Hold, storewire.Unhold:
		if s.has(event.Key) {
			f.applyHold(event)
		}
	case storewire.Tick:
		s.tick(event.Timestamp)
		s.wantDeferred()
	case storewire.Offer:
		s.want(event.Keys, offered)
	case storewire.Leave:
		s.leave(event.Keys)
	}
}

// continues reports whether a live change is the next one for its key. A change to a key that is
// not attached yet is not, and will be replayed when the key is.
func (s *Stream) continues(change *region.Change) bool {
	f := s.frontier
	// Nearly always the answer is known without finding the key's piece, which would be most of the cost.
	if change.Timestamp > s.highestFloor && !s.awaits(change.Key) {
		return f.captured.At(change.Key).captured
	}
	p := f.pieces.At(change.Key)
	return p.source == s.source.slot && change.Timestamp > p.floor
}

// has reports whether a key that the store owns is attached to it.
func (s *Stream) has(key []byte) bool {
	if s.awaits(key) {
		return s.frontier.pieces.At(key).source == s.source.slot
	}
	return s.frontier.captured.At(key).captured
}

// awaits reports whether a key may be the store's, and captured, without being attached to it.
func (s *Stream) awaits(key []byte) bool {
	for _, scan := range s.scans {
		if _, asked := scan.rangeOf(key); asked {
			return true
		}
	}
	return s.deferredAll || s.wanted.has(key) || s.slow.has(key) || s.deferred.has(key)
}

func (f *Frontier) applyHold(event *storewire.Event) {
	f.touch(f.zoneAt(event.Key))
	if event.Kind == storewire.Hold {
		f.holds.Set(holdtree.Hold{Key: string(event.Key), Txn: event.Txn, After: event.Timestamp})
	} else {
		f.holds.Delete(event.Key, event.Txn)
	}
}

func (s *Stream) tick(now region.Timestamp) {
	f := s.frontier
	s.source.tick, f.newest = max(s.source.tick, now), max(f.newest, now)
	if f.changed = true; f.first == 0 {
		f.first = now
	}
}

// leave moves the keys that the store gave up to a source that will never advance. Their holds stay.
func (s *Stream) leave(keys region.Range) {
	f, moved := s.frontier, false
	s.wanted.remove(keys)
	s.slow.remove(keys)
	s.deferred.remove(keys)
	s.void(keys)
	// A deposed store that returns leaves thousands of ranges at once, and has none of them.
	if s.source.pieces == 0 {
		return
	}
	f.pieces.Update(keys, func(p piece) piece {
		if p.source != s.source.slot {
			return p
		}
		if s.transit == nil || s.transit.tick != s.source.tick || f.sources.at(s.transit.slot) != s.transit {
			s.transit = f.addSource(s.store, InTransit, s.source.tick)
		}
		p.source, moved = s.transit.slot, true
		return p
	})
	if !moved {
		return
	}
	// If this store was heard late, the one that the keys have moved on to is waiting for them.
	for _, other := range f.streams {
		if other.deferred.overlaps(keys) {
			other.deferred.move(keys, func(part region.Range) { other.want(part, offered) })
		}
	}
}

// fewDeferred is how many ranges are worth naming, rather than asking the store for all it owns.
const fewDeferred = 64

// postpone defers keys.
func (s *Stream) postpone(keys region.Range) {
	if s.deferredAll {
		return
	}
	s.deferred.add(keys, owned)
	if s.deferred.ranges > fewDeferred {
		s.deferred, s.deferredAll = rangeSet{}, true
	}
}

func (s *Stream) wantDeferred() {
	switch {
	case s.deferredAll:
		s.want(region.Range{}, survey)
	case !s.deferred.isEmpty():
		s.deferred.move(region.Range{}, func(part region.Range) { s.want(part, owned) })
	}
	s.deferred, s.deferredAll = rangeSet{}, false
}

// void keeps the scans under way from touching keys.
func (s *Stream) void(keys region.Range) {
	for _, scan := range s.scans {
		if i := scan.rangeAt(keys.Start); i < len(scan.Ranges) && scan.Ranges[i].Keys.Overlaps(keys) {
			scan.void.add(keys, owned)
		}
	}
}
