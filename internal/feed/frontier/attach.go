package frontier

import (
	"bytes"
	"slices"
	"sort"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// attaching is the work of applying an answer. The stream is at or past its position.
type attaching struct {
	*Stream
	scan *Scan
	// to is the stream's source, unless the keys have left or some live events were not kept. Then they stand as the answer has them.
	to *source
	// later are the live events since the answer's position, by key.
	later []storewire.Event
	// found is where the keys in hand stand.
	found []standing
	// part has the keys in hand. rank is the store's for them, and word the map's, if that was asked.
	part  *storewire.Part
	rank  storewire.Rank
	word  word
	asked bool
	// claims are those to the keys in hand, and before the doubt with which they were asked for.
	claims *claims
	before doubt
	// lent, unless nil, is that for the keys in hand if the map still names their giver.
	lent *source
	// declined is a partial part that the stream may not take, and so must not go on reading.
	declined *storewire.Part
	// unasked are keys that have changed hands since the scan was made. The next asks the map, and need not wait for a tick.
	unasked []region.Range
}

// ApplyAnswer applies one of a lane's answers whose position the stream has reached, and reports whether there was one.
func (s *Stream) ApplyAnswer(lane Lane) bool {
	f := s.frontier
	f.mu.RLock()
	defer f.mu.RUnlock()
	i := slices.IndexFunc(s.scans, func(scan *Scan) bool { return scan.lane == lane && s.ready(scan) })
	if i < 0 {
		return false
	}
	scan, answer := s.scans[i], s.scans[i].answer
	if scan.version < f.stoppedIn || scan.reports < f.missedIn || scan.spoiled {
		s.fail(scan)
		return true
	}
	s.abilities = answer.Abilities
	if s.tick(answer.Tick); scan.IsSum() {
		s.applySum(scan)
		return true
	}
	if hasCutRanks(scan) {
		s.fail(scan)
		return true
	}
	a := attaching{Stream: s, scan: scan, to: s.source}
	if scan.lostThrough > answer.Position {
		a.to = s.stillAt(CatchingUp, answer.Tick)
	} else {
		s.filter = max(s.filter, scan.version)
		var event storewire.Event
		for position := range s.keptEvents(&event) {
			if position > answer.Position {
				a.later = append(a.later, event)
			}
		}
		slices.SortStableFunc(a.later, func(a, b storewire.Event) int { return bytes.Compare(a.Key, b.Key) })
	}
	// Keys that have left again still get as far as the answer, or a region that keeps moving never would.
	left := attaching{Stream: s, scan: scan}
	if !scan.void.isEmpty() {
		left.to = s.stillAt(InTransit, answer.Tick)
	}
	for part := range warmly(f, answer.Parts, func(part *storewire.Part) []byte { return part.Keys.Start }) {
		if scan.void.isEmpty() {
			a.applyPart(part, part.Keys)
			continue
		}
		for keys, n := range scan.void.needs.Pieces(part.Keys) {
			if n == none {
				a.applyPart(part, keys)
			} else if part.Outcome == storewire.Complete {
				left.applyPart(part, keys)
			}
		}
	}
	if scan.clarifies {
		s.clarify(scan)
	}
	s.busy, s.partBytes = answer.Full, meanBytes(answer.Parts)
	if s.finish(scan, answer.Covered, answer.Next); a.declined != nil {
		s.forget(a.declined.Keys)
	}
	for _, keys := range a.unasked {
		s.want(lane, keys, owned)
	}
	if s.moveOn(scan); s.ticks != scan.ticks {
		s.wantDeferred() // The tick that they wait for came while the answer was on its way.
	}
	s.swamped = false
	s.boundOffers()
	return true
}

func (a *attaching) applyPart(part *storewire.Part, keys region.Range) {
	switch asked := &a.scan.Ranges[part.Asked]; {
	case a.scan.clarifies:
	case asked.Purpose == storewire.List && a.frontier.lacksRoomFor(keys):
		a.shelved.add(asked.Keys, fresh)
		return
	case asked.Purpose == storewire.List:
		if lacking := a.claimPart(part, keys); lacking || a.to.cause() == InTransit {
			a.offer(keys)
		}
		return
	case part.Outcome == storewire.Released:
		a.want(a.scan.lane, keys, owned)
	case part.Outcome == storewire.Slow:
		a.wantOnlyIn(Slow, keys, owned)
	case part.Outcome > storewire.Partial && part.Outcome != storewire.Expired:
		a.narrow(keys)
		a.postpone(keys)
	default:
		a.applyRead(part, keys)
		return
	}
	a.claimPart(part, keys)
}

// claimPart claims some of its keys, unless they have left. It reports whether any of those are not the store's yet.
func (a *attaching) claimPart(part *storewire.Part, keys region.Range) (lacking bool) {
	if a.to.cause() == InTransit {
		return false
	}
	for z, keys := range a.frontier.zonesIn(keys) {
		lacking = z.claim(keys, claimant{source: a.source, rank: part.Rank, answered: part.Rank.IsKnown()}) || lacking
	}
	return lacking
}

// applyRead applies some of a part that has been read, or has expired, in stretches of which the map says one thing.
func (a *attaching) applyRead(part *storewire.Part, keys region.Range) {
	a.part, a.rank, a.word, a.asked = part, part.Rank, word{leader: a.store}, a.scan.Doubts(part)
	a.before = a.scan.needs[part.Asked].doubt
	if a.scan.words == nil {
		a.applyStretch(part, keys)
		return
	}
	for keys, said := range a.scan.words.Pieces(keys) {
		// A region's rank rises as it splits and merges, of which only the map is told.
		if a.rank, a.word = part.Rank, said; said.leader == a.store && a.rank.IsKnown() {
			a.rank = a.rank.Max(said.rank)
		}
		a.applyStretch(part, keys)
	}
}

func (a *attaching) applyStretch(part *storewire.Part, keys region.Range) {
	a.lent = a.standIn(keys)
	for z, keys := range a.frontier.zonesIn(keys) {
		z.unlist(keys)
		before := z.grown
		for rest, more := keys, true; more; {
			var some region.Range
			some, a.claims = firstPiece(z.claims, rest)
			rest, more = after(rest, some)
			a.found = z.standings(a.found, some, never, stepPieces)
			switch part.Outcome {
			case storewire.Expired:
				a.expire(z, some, a.scan.Ranges[part.Asked].After)
			case storewire.Partial:
				a.raise(z, part)
			default:
				a.attach(z, some, part)
			}
		}
		if a.countCuts(z.grown - before); a.to.cause() != InTransit {
			z.claim(keys, claimant{source: a.source, rank: a.rank, answered: true, unmappedIn: a.unmappedIn()})
		}
	}
}

// lacks reports whether a piece of a locked zone is captured, and not attached to the stream.
func (s *Stream) lacks(p piece) bool {
	return p.source != stopped && s.frontier.sources.at(p.source) != s.source
}

// take returns the source that a piece of keys which the store owns should go to. If none yet, it defers keys.
func (a *attaching) take(z *zone, at *standing, keys region.Range) *source {
	if !a.lacks(at.piece) {
		return nil
	}
	var to *source
	if fits := !a.overdrawn() || z.pieces.Around(at.keys).Equal(at.keys); fits && !a.frontier.vague.rival(a.store, at.keys, at.mark) {
		to = a.award(z, at)
	}
	if (to == nil || to.cause() == Disputed || to == a.lent) && a.to.cause() != InTransit {
		a.postpone(keys)
	}
	return to
}

// attach gives the stream those of a zone's keys that it may take: first their history, then the live
// events since it was read, and then they change source, with its holds in place of the old one's.
func (a *attaching) attach(z *zone, keys region.Range, part *storewire.Part) {
	// A large transaction is taken a part at a time.
	if rest, some := after(keys, a.found[len(a.found)-1].keys); some {
		a.want(a.scan.lane, rest, owned)
	}
	crowded := len(a.found) > 1 && !a.hasRoomForHolds(z, keys)
	for _, t := range a.found {
		had := a.frontier.sources.at(t.source)
		left := a.to.cause() == InTransit
		if left && (had.cause() == Ticking || had.tick.get() >= a.to.tick.get()) {
			continue
		}
		to := a.take(z, &t, keys)
		if to == nil {
			continue
		}
		// To take only the keys between holds that do not fit would keep two borders for each.
		later := a.laterOn(t.keys, to)
		if crowded && !z.pieces.Around(t.keys).Equal(t.keys) || !a.replaceHolds(z, &t, later) {
			a.postpone(keys)
			continue
		}
		if !left && to != a.lent && a.claims != nil {
			z.settle(t.keys, to)
		}
		a.replay(part, t.keys, t.stood)
		// Each key's floor becomes exactly where it stood: any higher would drop a change, and any lower
		// would repeat one that was resolved.
		had.lose(keys)
		to.highestFloor.raise(t.stood)
		unsettled := left || to == a.lent
		if !unsettled {
			z.forgetGivers(t.keys)
			t.mark = 0
		}
		z.pieces.Set(t.keys, piece{
			source: to.slot, floor: z.neededFloor(t.keys, t.stood, to), rank: z.keep(a.rank), mark: t.mark,
			forked: t.forked && (!a.isNamed() || to != a.source), naming: a.namingOf(t.piece, unsettled),
		})
		for i := range later {
			if event := &later[i]; event.Kind == storewire.Commit && event.Timestamp > t.stood {
				a.deliver(event.Encoded)
			}
		}
	}
	if a.flush(); a.to.cause() == CatchingUp {
		a.want(a.scan.lane, keys, owned)
	}
}

// namingOf returns that of a piece once the store has it.
func (a *attaching) namingOf(p piece, unsettled bool) naming {
	if unsettled && !a.isNamed() && (p.naming != agreed || a.frontier.sources.at(p.source).store != a.store) {
		return unnamed
	}
	return agreed
}

// laterOn returns the live events that follow the answer for keys, if they go to the stream's source.
func (a *attaching) laterOn(keys region.Range, to *source) []storewire.Event {
	if to != a.source {
		return nil
	}
	return within(keys, a.later, func(event *storewire.Event) []byte { return event.Key })
}

// within returns those of items, which are in key order, that are of keys.
func within[T any](keys region.Range, items []T, keyOf func(*T) []byte) []T {
	items = items[sort.Search(len(items), func(i int) bool { return bytes.Compare(keyOf(&items[i]), keys.Start) >= 0 }):]
	return items[:sort.Search(len(items), func(i int) bool { return !keys.EndsAfter(keyOf(&items[i])) })]
}

// replaceHolds gives keys those of the part in hand, as later events have left them, if there is room.
// An heir may know less of a write than its giver has promised. Such a hold is raised, or the keys would need a floor of their own.
func (a *attaching) replaceHolds(z *zone, at *standing, later []storewire.Event) (fit bool) {
	keys, promised := at.keys, region.Timestamp(0)
	if at.stood > at.floor {
		promised = at.stood
	}
	var holds holdtree.Tree
	for _, hold := range within(keys, a.part.Holds, keyOfHold) {
		hold.After = max(hold.After, promised)
		holds.Set(hold)
	}
	for i := range later {
		applyHold(&holds, &later[i])
	}
	if holds.Bytes() == 0 && z.holds.Lowest(keys) == never {
		return true
	}
	old := z.cutHolds(keys)
	if fit = a.admitHolds(holds.Bytes() - old.Bytes()); !fit {
		holds = old
	}
	z.holds.Paste(keys.Start, holds)
	return fit
}

// replay delivers a part's changes to keys that are later than after. It uses up those to the keys before too.
func (a *attaching) replay(part *storewire.Part, keys region.Range, after region.Timestamp) {
	var change region.Change
	for len(part.Changes) > 0 {
		size := feedwire.ReadChange(part.Changes, &change)
		if !keys.EndsAfter(change.Key) {
			return
		}
		if change.Timestamp > after && keys.Contains(change.Key) {
			a.deliver(part.Changes[:size])
		}
		part.Changes = part.Changes[size:]
	}
}

// raise takes in the earliest changes of one key, which are all that fitted in the answer.
func (a *attaching) raise(z *zone, part *storewire.Part) {
	at, newest := a.found[0], part.Newest()
	if a.take(z, &at, at.keys) == nil {
		a.declined = part
		return
	}
	a.replay(part, at.keys, at.stood)
	a.flush()
	z.raiseFloor(at.keys, newest)
	a.wantOnlyIn(a.scan.lane, part.Keys, exact)
}

func (z *zone) raiseFloor(keys region.Range, floor region.Timestamp) {
	z.pieces.Update(keys, func(p piece) piece {
		z.frontier.sources.at(p.source).highestFloor.raise(floor)
		p.floor = max(p.floor, floor)
		return p
	})
}

// expire skips keys ahead to the store's tick, since it has discarded changes later than after. If
// some of them stand further on, it first asks again for each from where it stands.
func (a *attaching) expire(z *zone, keys region.Range, after region.Timestamp) {
	through := a.scan.answer.Tick
	if len(a.found) > 1 || a.found[0].stood > after {
		a.want(a.scan.lane, keys, exact)
		return
	}
	if a.take(z, &a.found[0], keys) == nil {
		return
	}
	if through <= after {
		a.postpone(keys)
		return
	}
	a.frontier.out.Expired(keys, through)
	z.raiseFloor(keys, through)
	a.want(a.scan.lane, keys, owned)
}
