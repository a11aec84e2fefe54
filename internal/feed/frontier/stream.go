package frontier

import (
	"errors"
	"slices"
	"sync"

	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

var errStaleFilter = errors.New("events were filtered by ranges that are out of date")

// Stream is the frontier's place in one store's live events, whatever path they come by.
type Stream struct {
	frontier *Frontier
	store    uint64
	wake     func(Lane)
	cursor   storewire.Cursor
	// source has the keys that the events since the last gap speak for. It is nil before the first.
	source *source
	// recent has its latest ticks, the oldest at ticks modulo their number.
	recent [silentTicks]region.Timestamp
	ticks  uint
	// stills are the sources that will never advance, and that it has needed since the last tick.
	stills []*source
	// spareUsed is how much of spareHoldBytes it has taken, and counted the last count of its holds that this allows for.
	spareUsed int
	counted   *fullness
	// filter is the oldest version of the captured ranges that has all the attached keys.
	filter uint64
	// changes, unless nil, have been delivered and not yet given out.
	changes *[]byte

	// offers are encoded ranges that have yet to be given a lane.
	offers []byte
	lanes  [Lanes]lane
	share  *share
	// wantedBytes is what the frontier has counted for those, and for the keys that are waiting.
	wantedBytes int
	// swamped says that its offers have been forgotten, and that no more are wanted until it answers a scan.
	swamped bool
	// offeredAt is the position of its last offer, and blurredThrough what that was when claims last became vague.
	offeredAt, blurredThrough uint64
	// clarifiedIn is what ticks was when it was last asked about those, and listedTo where that answer ended.
	clarifiedIn uint
	listedTo    []byte
	// cuts is how many bytes of pieces it has added since the frontier became full.
	cuts int
	// waiting are the keys that it has postponed.
	waiting rangeSet
	// shelved are keys that wait for memory, until the next tick or answer.
	shelved rangeSet
	// tickets are for the listings that await its sum, the oldest first.
	tickets []*ticket
	// scans are those under way, and kept the live events that their answers may lack, each after its position.
	scans []*Scan
	kept  []byte
	// overdue counts the scans that have left their lanes.
	overdue int
	// apart, unless nil, cuts the keys into stretches that are each read by themselves. regions has the IDs of those that have failed.
	apart, regions *keymap.Map[uint64]
	// busy says that the last answer was full. partBytes is the mean bytesOf its parts, and abilities are as it had them.
	busy      bool
	partBytes int
	abilities storewire.Abilities
}

var changeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Follow returns the stream of a store. wake is called, on any goroutine,
// when a lane may have work for ApplyAnswer or NextScan. It must not wait.
func (f *Frontier) Follow(store uint64, wake func(Lane)) *Stream {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := &Stream{frontier: f, store: store, wake: wake, share: new(share)}
	f.streams = append(f.streams, s)
	return s
}

// Close is for a store that has been removed, once its stream is disconnected.
func (s *Stream) Close() {
	f := s.frontier
	f.mu.Lock()
	defer f.mu.Unlock()
	f.streams = slices.DeleteFunc(f.streams, func(other *Stream) bool { return other == s })
	f.wantedBytes.Add(-int64(s.wantedBytes))
	f.vague.end(s.source)
	s.source.retire()
	s.retireStill()
}

// Needed reports whether any keys may be waiting for the store.
func (s *Stream) Needed() bool {
	s.frontier.mu.RLock()
	defer s.frontier.mu.RUnlock()
	return s.frontier.sources.at(unclaimed).zones.Load() > 0 || s.frontier.sources.listed.Load() ||
		s.source != nil && (s.source.zones.Load() > 0 || len(s.source.otherSlots) > 0 || len(s.offers) > 0 || slices.ContainsFunc(s.lanes[:], func(l lane) bool { return l.ranges() > 0 }))
}

// Cursor returns where the next batch should begin.
func (s *Stream) Cursor() storewire.Cursor { return s.cursor }

// Apply takes in a batch. Events that it has had are skipped, and after a gap the store's keys are
// attached afresh. After an error, go on from Cursor. No event costs more than finding its key.
func (s *Stream) Apply(batch *storewire.Batch) error {
	s.frontier.mu.RLock()
	defer s.frontier.mu.RUnlock()
	defer s.flush()
	switch {
	case s.source == nil || batch.Run != s.cursor.Run || batch.From > s.cursor.Position:
		s.restart(storewire.Cursor{Run: batch.Run, Position: batch.From})
	case batch.Filter != 0 && batch.Filter < s.filter && batch.To > s.cursor.Position:
		return errStaleFilter
	}
	if s.source.cause() != Ticking {
		s.source.state.Store(uint32(Ticking))
		for lane := range Lanes {
			s.wake(lane)
		}
	}
	for _, scan := range s.scans {
		if batch.Filter != 0 && batch.Filter < scan.version && batch.To > s.cursor.Position {
			scan.lostThrough = batch.To
		}
	}
	var event storewire.Event
	for events, cold := batch.Events, batch.Events; len(events) > 0; {
		size := event.Read(events)
		if size == 0 {
			return wire.ErrMalformed
		}
		if event.Kind >= storewire.Offer && len(events) <= len(cold) {
			cold = s.frontier.warmMoves(events)
		}
		if position := batch.Position(&event); position > s.cursor.Position {
			s.cursor.Position = position
			s.apply(&event, events[:size])
		}
		events = events[size:]
	}
	s.cursor.Position = max(s.cursor.Position, batch.To)
	for _, scan := range s.scans {
		s.wakeIfReady(scan)
	}
	return nil
}

// Disconnect says that batches have stopped for now. The scans under way are given up.
func (s *Stream) Disconnect() {
	s.frontier.mu.RLock()
	defer s.frontier.mu.RUnlock()
	s.disconnect()
}

func (s *Stream) disconnect() {
	if s.source != nil {
		s.source.state.Store(uint32(Disconnected))
	}
	for len(s.scans) > 0 {
		s.fail(s.scans[0])
	}
}

func (s *Stream) restart(at storewire.Cursor) {
	s.disconnect()
	s.source.retire()
	s.retireStill()
	s.cursor, s.filter, s.offeredAt, s.blurredThrough = at, 0, 0, 0
	last := s.source
	s.source = s.frontier.sources.add(s.store, Ticking, 0)
	s.source.wake, s.source.share, s.abilities = s.wake, s.share, 0
	if keys, some := s.frontier.vague.of(last); some {
		s.frontier.vague.set(s.source, keys)
		s.frontier.vague.end(last)
	}
	s.relist()
}

func (s *Stream) apply(event *storewire.Event, encoded []byte) {
	switch event.Kind {
	case storewire.Commit:
		s.commit(event, encoded)
	case storewire.Hold, storewire.Unhold:
		if !s.hold(event, encoded) {
			s.shed(event.Key)
		}
	case storewire.Tick:
		s.tick(event.Timestamp)
		s.unshelve()
		for lane := range Lanes {
			if !s.lanes[lane].wanted.isEmpty() {
				s.wake(lane) // There may be memory again.
			}
		}
		if _, some := s.frontier.vague.of(s.source); some {
			s.wake(Urgent)
		}
		if s.wantDeferred(); s.apart != nil && s.settled() {
			s.apart, s.regions = nil, nil
		}
		s.countWanted()
	case storewire.Offer, storewire.Leave:
		// Relays pass on the moves of all keys. The others' would all queue for the lock of one zone.
		if !s.frontier.capturesAny(event.Keys) {
			return
		}
		if s.moved(event.Keys); event.Kind == storewire.Offer {
			s.hearOffer(event.Keys)
		} else {
			s.leave(event.Keys)
		}
		s.boundOffers()
	}
}

// hold applies a Hold or Unhold if its key is attached, unless there is no room for it.
func (s *Stream) hold(event *storewire.Event, encoded []byte) (fits bool) {
	s.flush()
	settled := s.isSettled(event.Key)
	if !settled {
		s.keep(event.Key, encoded)
	}
	z := s.frontier.lockZone(event.Key)
	defer z.mu.Unlock()
	if attached := settled && !z.sources.has(stopped) || z.isOf(z.pieces.At(event.Key), s.source); !attached {
		return true
	}
	// A store may say less of a write than its ticks have promised already, and the key must not fall back.
	if tick := s.source.tick.get(); event.Kind == storewire.Hold && event.Timestamp < tick {
		event.Timestamp = max(event.Timestamp, min(tick, z.holds.Lowest(keymap.Point(event.Key))))
	}
	if fits = s.admitEvent(z, event); fits {
		z.touch()
		applyHold(&z.holds, event)
	}
	return fits
}

// commit delivers a live change if it is the next one for its key. A change to a key that is not attached
// yet is not, and will be replayed when the key is.
func (s *Stream) commit(event *storewire.Event, encoded []byte) {
	// Nearly always the answer is known without finding the key's piece, which would be most of the cost.
	if event.Timestamp > s.source.highestFloor.get() && s.isSettled(event.Key) && !s.frontier.isStopping(event.Key) {
		if s.frontier.captured.At(event.Key).captured {
			s.deliver(event.Encoded)
		}
		return
	}
	z := s.frontier.lockZone(event.Key)
	p := z.pieces.At(event.Key)
	attached := z.isOf(p, s.source)
	z.mu.Unlock()
	switch {
	case !attached:
		s.keep(event.Key, encoded)
	case event.Timestamp > p.floor:
		s.deliver(event.Encoded)
	}
}

// settled reports whether all the captured keys that the store owns are attached to it, but for those that are stopping.
func (s *Stream) settled() bool {
	pending := len(s.scans) + len(s.offers) + s.shelved.ranges + s.waiting.ranges + int(s.source.lost.count.Load())
	for i := range s.lanes {
		pending += s.lanes[i].ranges()
	}
	return pending == 0 && !s.awaitsAny()
}

// isSettled is settled for one key. A server that is behind has some scan of nearly every store under way.
func (s *Stream) isSettled(key []byte) bool {
	if len(s.offers) > 0 || !s.source.lost.isEmpty() || s.waiting.has(key) || s.shelved.has(key) || s.awaitsAny() && s.awaits(s.frontier.captured.At(key)) {
		return false
	}
	for i := range s.lanes {
		if len(s.lanes[i].prepared) > 0 || s.lanes[i].wanted.has(key) {
			return false
		}
	}
	return !slices.ContainsFunc(s.scans, func(scan *Scan) bool { return scan.has(key) })
}

func (s *Stream) deliver(encoded []byte) {
	if s.changes == nil {
		s.changes = changeBuffers.Get().(*[]byte)
	}
	*s.changes = append(*s.changes, encoded...)
}

// flush gives the changes out. It comes before anything that could resolve a key past them.
func (s *Stream) flush() {
	if s.changes != nil {
		s.frontier.out.Changes(*s.changes)
		*s.changes = spoil.Slice(*s.changes)
		changeBuffers.Put(s.changes)
		s.changes = nil
	}
}

func applyHold(holds *holdtree.Tree, event *storewire.Event) {
	if event.Kind == storewire.Hold {
		holds.Set(holdtree.Hold{Key: string(event.Key), Txn: event.Txn, After: event.Timestamp})
	}
	if event.Kind == storewire.Unhold {
		holds.Delete(event.Key, event.Txn)
	}
}

func (s *Stream) tick(now region.Timestamp) {
	f := s.frontier
	s.flush()
	s.retireStill()
	if now > s.source.tick.get() && !f.LacksMap() {
		s.holdChallenged()
		s.recent[s.ticks%silentTicks], s.ticks = now, s.ticks+1
		s.source.tick.raise(now)
	}
	f.newest.raise(now)
	if f.first.get() == 0 { // Even an exchange that fails takes the word from the other cores.
		f.first.value.CompareAndSwap(0, uint64(now))
	}
}

// stillAt returns a source of the store's that will never advance.
func (s *Stream) stillAt(cause Cause, tick region.Timestamp) *source {
	if i := slices.IndexFunc(s.stills, func(still *source) bool { return still.cause() == cause && still.tick.get() == tick }); i >= 0 {
		return s.stills[i]
	}
	s.stills = append(s.stills, s.frontier.sources.add(s.store, cause, tick))
	return s.stills[len(s.stills)-1]
}

func (s *Stream) retireStill() {
	for _, still := range s.stills {
		still.retire()
	}
	s.stills = nil
}

// leave moves the keys that the store gave up to a source that will never advance. Their holds stay.
func (s *Stream) leave(keys region.Range) {
	defer s.forgetDeferred(keys)
	s.forget(keys)
	for _, scan := range s.scans {
		if i := scan.rangeAt(keys.Start); i < len(scan.Ranges) && scan.Ranges[i].Keys.Overlaps(keys) {
			scan.void.add(keys, owned)
		}
	}
	for z, keys := range s.frontier.zonesIn(keys) {
		z.unlist(keys)
		before := z.grown
		if s.overdrawn() {
			s.leaveWhole(z, keys)
		}
		s.halt(z, keys, InTransit)
		z.addGiver(keys, s.source)
		z.withdraw(keys, s.source)
		s.countCuts(z.grown - before)
	}
}

// halt stops, at the stream's last tick, those of a zone's keys that are attached to it.
func (s *Stream) halt(z *zone, keys region.Range, cause Cause) {
	z.pieces.Update(keys, func(p piece) piece {
		if z.isOf(p, s.source) {
			p.source = s.stillAt(cause, s.source.tick.get()).slot
		}
		return p
	})
}
