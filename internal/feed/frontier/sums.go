package frontier

import (
	"slices"
	"sync"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// A ticket's pieces stand as unclaimed ones do. One scan then brings the sum of what its store owns, with the changes and holds.
// If that is the ticket's sum, the store owns just what the map has named it for, and one assignment attaches all of it.
//
// Whatever happens to listed keys before then, an offer, a report or another store's answer, first takes them off their ticket. They
// are left out of the sum, and attached by name. So are all of a store's keys if the sums differ, and that finds any dispute.

// A store is asked for its sum sumTries times if its keys keep moving, and not at all once those left out take leftOutBytes.
const sumTries, leftOutBytes = 4, 64 << 10

// ticket is what a listing has for one store.
type ticket struct {
	listing *Listing
	stream  *Stream
	// source has the slot that its pieces name. It is retired once the listing has ended.
	source *source
	// tries belongs to the stream.
	tries int

	// mu guards the rest, and may be taken with a zone locked.
	mu sync.Mutex
	// sum is that of its pieces, and edits counts what has happened to them and to leftOut.
	sum     storewire.Sum
	edits   int
	leftOut rangeSet
	bytes   int
	// matched is the stream's source once the sums have agreed, and closed says that the ticket has had its answer.
	matched *source
	closed  bool
}

// addFor returns a ticket's source.
func (t *sources) addFor(owner *ticket) *source {
	s := &source{ticket: owner}
	s.standsFor.Store(t.at(unclaimed))
	t.file(s)
	t.listed.Store(true)
	return s
}

// isListed reports whether it is a ticket's, and its keys have not been attached.
func (s *source) isListed() bool { return s.ticket != nil && s.standsFor.Load().slot == unclaimed }

// add reports whether a listed region may be the ticket's.
func (t *ticket) add(keys region.Range, sum storewire.Sum) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.leftOut.isEmpty() {
		if first, n := firstPiece(t.leftOut.needs, keys); n != none || !first.Equal(keys) {
			t.leaveOut(keys)
			return false
		}
	}
	t.sum = t.sum.Plus(sum)
	return true
}

// leaveOut is for a caller that holds mu.
func (t *ticket) leaveOut(keys region.Range) {
	if !t.closed && t.bytes <= leftOutBytes {
		t.leftOut.add(keys, survey)
		t.edits, t.bytes = t.edits+1, t.bytes+bytesOf(keys)
	}
}

// leaveOut is for keys that a store may have gained or lost since the map was read. The caller shares the frontier's lock.
func (f *Frontier) leaveOut(store uint64, keys region.Range) {
	for part, began := range f.captured.Pieces(keys) {
		if began.listing == nil {
			continue
		}
		if t := began.listing.tickets[store]; t != nil {
			t.mu.Lock()
			t.leaveOut(part)
			t.mu.Unlock()
		}
	}
}

// moved is for keys that the store has offered or left.
func (s *Stream) moved(keys region.Range) {
	if len(s.tickets) > 0 {
		s.frontier.leaveOut(s.store, keys)
	}
}

// unlist takes keys off their tickets. It must come before anything is decided about keys that may have no store.
func (z *zone) unlist(keys region.Range) { z.takeOffTickets(keys, true) }

func (z *zone) takeOffTickets(keys region.Range, stillCaptured bool) {
	if !z.frontier.sources.listed.Load() {
		return
	}
	var taken []standing
	for part, p := range z.pieces.Pieces(keys) {
		if s := z.frontier.sources.holder(p.source); s.isListed() {
			// If the ticket's other keys are attached next, Advance must not count these among them.
			if z.touch(); s.ticket.take(part, stillCaptured) && stillCaptured {
				taken = append(taken, standing{keys: part, piece: p})
			}
		}
	}
	for _, at := range taken {
		z.pieces.Set(at.keys, piece{source: unclaimed, floor: at.floor})
	}
}

// lists reports whether no ticket but a store's has any of keys.
func (z *zone) lists(keys region.Range, store uint64) bool {
	for _, p := range z.pieces.Pieces(keys) {
		if s := z.frontier.sources.holder(p.source); s.isListed() && s.ticket.stream.store != store {
			return false
		}
	}
	return true
}

// take reports false if the keys have just been attached.
func (t *ticket) take(keys region.Range, stillCaptured bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case !t.source.isListed():
		return false
	case t.matched != nil:
		t.matched.lose(keys)
	case !t.closed:
		if t.sum, t.edits = t.sum.Minus(storewire.SumOf(keys)), t.edits+1; stillCaptured {
			t.leaveOut(keys)
		}
	}
	return true
}

// awaits reports whether keys that began so wait for the store's sum.
func (s *Stream) awaits(began start) bool {
	l := began.listing
	return l != nil && (l.tickets == nil || slices.ContainsFunc(s.tickets, func(t *ticket) bool { return t.listing == l }))
}

// awaitsAny reports whether any keys may.
func (s *Stream) awaitsAny() bool { return len(s.tickets) > 0 || s.frontier.unlisted != nil }

// SumDue reports whether NextSum has work. The Backlog lane is woken when it may.
func (s *Stream) SumDue() bool {
	s.frontier.mu.RLock()
	defer s.frontier.mu.RUnlock()
	return s.dueTicket() != nil
}

func (s *Stream) dueTicket() *ticket {
	if len(s.tickets) == 0 || !s.tickets[0].source.retired.Load() || s.source == nil || s.source.cause() != Ticking || s.frontier.stopping != nil ||
		slices.ContainsFunc(s.scans, (*Scan).IsSum) {
		return nil
	}
	return s.tickets[0]
}

// IsSum reports whether NextSum made the scan.
func (c *Scan) IsSum() bool { return c.ticket != nil }

// NextSum is NextScan for the scan that attaches all of a store's listed keys. It belongs to the Backlog lane.
func (s *Stream) NextSum() *Scan {
	f := s.frontier
	f.mu.RLock()
	defer f.mu.RUnlock()
	t := s.dueTicket()
	if t == nil {
		return nil
	}
	scan := s.newScan(Backlog)
	// One part is all that a store wastes its time on if it knows no sums.
	scan.Scan, scan.ticket = storewire.Scan{Through: storewire.WithSum, MaxBytes: storewire.MaxChangeBytes, MaxParts: 1}, t
	t.mu.Lock()
	scan.edits = t.edits
	for _, keys := range t.listing.within(region.Range{}) {
		asked := storewire.Asked{Keys: keys, Purpose: storewire.Attach, After: f.captured.At(keys.Start).after}
		if t.leftOut.isEmpty() {
			scan.add(asked, needed{})
			continue
		}
		for part, n := range t.leftOut.needs.Pieces(keys) {
			if asked.Keys = part; n == none {
				scan.add(asked, needed{})
			}
		}
	}
	fits := t.bytes <= leftOutBytes && len(scan.Ranges) <= storewire.MaxRanges && scan.keyBytes <= storewire.MaxKeyBytes
	if t.mu.Unlock(); !fits || len(scan.Ranges) == 0 {
		s.close(t, nil)
		return nil
	}
	s.begin(scan)
	return scan
}

// applySum is ApplyAnswer for such a scan.
func (s *Stream) applySum(scan *Scan) {
	t, answer := scan.ticket, scan.answer
	defer s.finish(scan, len(scan.Ranges), nil)
	if !slices.Contains(s.tickets, t) {
		return
	}
	whole, mayPass, holdBytes := answer.Summed, answer.Abilities.Has(storewire.CanSum), 0
	for i := range answer.Parts {
		part := &answer.Parts[i]
		for _, hold := range part.Holds {
			holdBytes += holdtree.BytesOf(len(hold.Key))
		}
		// Expiry is seldom of a few keys, and takes a scan of each from where it stands.
		if mayPass = mayPass && part.Outcome != storewire.Expired; part.Outcome != storewire.Complete && mayPass && !answer.Summed {
			s.moved(part.Keys)
			for z, keys := range s.frontier.zonesIn(part.Keys) {
				z.unlist(keys)
			}
		}
		whole = whole && part.Outcome == storewire.Complete
	}
	kept := scan.lostThrough <= answer.Position
	t.mu.Lock()
	if whole && kept && answer.Sum == t.sum && s.admitHolds(holdBytes) {
		t.matched = s.source
	}
	matched, moved := t.matched != nil, t.edits != scan.edits
	t.mu.Unlock()
	if t.tries++; matched {
		s.filter = max(s.filter, scan.version)
		s.replaySum(scan)
		s.close(t, s.source)
	} else if !mayPass || kept && !moved || t.tries == sumTries {
		s.close(t, nil)
	}
}

// replaySum gives out the history of a ticket's keys and the live events since it was read, and gives the keys their holds.
func (s *Stream) replaySum(scan *Scan) {
	apply := func(event *storewire.Event) {
		z := s.frontier.lockZone(event.Key)
		defer z.mu.Unlock()
		switch p := z.pieces.At(event.Key); {
		case s.frontier.sources.holder(p.source) != scan.ticket.source:
		case event.Kind != storewire.Commit:
			z.touch()
			applyHold(&z.holds, event)
		case event.Timestamp > p.floor:
			s.deliver(event.Encoded)
		}
	}
	for i := range scan.answer.Parts {
		part := &scan.answer.Parts[i]
		s.source.highestFloor.raise(scan.Ranges[part.Asked].After)
		for _, hold := range part.Holds {
			apply(&storewire.Event{Kind: storewire.Hold, Txn: hold.Txn, Change: region.Change{Key: []byte(hold.Key), Timestamp: hold.After}})
		}
		for event, rest := (storewire.Event{Kind: storewire.Commit}), part.Changes; len(rest) > 0; rest = rest[len(event.Encoded):] {
			event.Encoded = rest[:feedwire.ReadChange(rest, &event.Change)]
			apply(&event)
		}
	}
	var event storewire.Event
	for position := range s.keptEvents(&event) {
		if position > scan.answer.Position {
			apply(&event)
		}
	}
	s.flush()
}

// close attaches a ticket's keys to a source, or if that is nil has the store name them.
func (s *Stream) close(t *ticket, to *source) {
	t.mu.Lock()
	if t.closed = true; to != nil {
		to.otherSlots = append(to.otherSlots, t.source.slot)
		t.source.standsFor.Store(to)
	}
	leftOut, overflowed := t.leftOut, t.bytes > leftOutBytes
	t.leftOut = rangeSet{}
	t.mu.Unlock()
	s.tickets = slices.DeleteFunc(s.tickets, func(other *ticket) bool { return other == t })
	for _, keys := range t.listing.within(region.Range{}) {
		if to == nil || overflowed {
			s.want(Backlog, keys, fresh)
		}
		if leftOut.isEmpty() {
			continue
		}
		for part, n := range leftOut.needs.Pieces(keys) {
			if n != none {
				s.want(Backlog, part, n)
			}
		}
	}
	s.wake(Backlog)
}
