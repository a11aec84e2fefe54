package frontier

import (
	"bytes"
	"slices"
	"sort"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// Attaching a region at a time costs a search of the pieces and a lookup in the map for each. So keys that have just been started
// are listed from the map instead, in key order, and each region's piece is given its leader's ticket. See sums.go for the rest.

// listedPieces is the size of a zone that is listed.
const listedPieces = zonePieces * 7 / 8

// Listing is the keys that have been started together. Give all of Keys to Listers, and then call End.
type Listing struct {
	Keys     []region.Range
	frontier *Frontier
	// tickets are by store. They are nil until NextListing has returned it.
	tickets map[uint64]*ticket
}

// StartListed is Start for a caller that then sees to NextListing. Until that has ended, only keys that move are attached.
func (f *Frontier) StartListed(keys region.Range, after region.Timestamp) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unlisted == nil {
		f.unlisted = &Listing{frontier: f}
	}
	f.start(keys, after, f.unlisted)
}

// NextListing returns nil if no keys wait for one. A store that is followed only afterwards is asked for its regions by name.
func (f *Frontier) NextListing() *Listing {
	f.mu.Lock()
	defer f.mu.Unlock()
	l, inUse := f.unlisted, map[*Listing]bool{}
	f.unlisted = nil
	for part, began := range f.captured.Pieces(region.Range{}) {
		switch inUse[began.listing] = true; {
		case l == nil || began.listing != l:
		case len(l.Keys) > 0 && bytes.Equal(l.Keys[len(l.Keys)-1].End, part.Start):
			l.Keys[len(l.Keys)-1].End = part.End
		default:
			l.Keys = append(l.Keys, part)
		}
	}
	if l == nil || len(l.Keys) == 0 {
		return nil
	}
	l.tickets = make(map[uint64]*ticket, len(f.streams))
	for _, s := range f.streams {
		t := &ticket{listing: l, stream: s}
		t.source = f.sources.addFor(t)
		l.tickets[s.store] = t
		s.tickets = append(slices.DeleteFunc(s.tickets, func(old *ticket) bool { return !inUse[old.listing] }), t)
	}
	return l
}

// Stores returns how many will be asked for their sums.
func (l *Listing) Stores() int { return len(l.tickets) }

// GiveUp has keys attached a region at a time, since they have not been listed and will not be.
func (l *Listing) GiveUp(keys region.Range) {
	f := l.frontier
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, part := range l.within(keys) {
		f.captured.Update(part, func(began start) start { began.listing = nil; return began })
		for _, s := range f.streams {
			s.want(Backlog, part, fresh)
		}
	}
}

// End has each store asked for its sum.
func (l *Listing) End() {
	for _, t := range l.tickets {
		t.source.retire()
		t.stream.wake(Backlog)
	}
}

// within returns those of keys that are still the listing's. The caller shares the frontier's lock.
func (l *Listing) within(keys region.Range) (parts []region.Range) {
	for part, began := range l.frontier.captured.Pieces(keys) {
		if began.listing == l {
			parts = append(parts, part)
		}
	}
	return parts
}

// Lister takes in one scan of the map. Several may work side by side, on different keys.
type Lister struct {
	listing *Listing
	// rest has the keys that have yet to be taken in, unless done is set.
	rest region.Range
	done bool
	// reports is how many the frontier had heard before the scan.
	reports uint64
	// waiting are the first regions of rest, with their keys in arena.
	waiting []listed
	arena   []byte
	// These are room for a zone's pieces, and for their count by slot.
	starts [][]byte
	pieces []piece
	counts []int32
}

// listed is a region or gap. It starts where the one before it ends.
type listed struct {
	end    []byte
	ticket *ticket
	rank   storewire.Rank
}

// NewLister must be called before the map is asked for keys.
func (l *Listing) NewLister(keys region.Range) *Lister {
	return &Lister{listing: l, rest: keys, reports: l.frontier.reports.Load()}
}

// Rest returns the keys that it has not taken in, for another Lister or for GiveUp.
func (l *Lister) Rest() (keys region.Range, some bool) { return l.rest, !l.done }

// Add takes the scan's next region or gap, and reports whether it is time to Flush. Only its keys past the last one's count.
func (l *Lister) Add(r *region.Region) (full bool) {
	from := l.rest.Start
	if n := len(l.waiting); n > 0 {
		from = l.waiting[n-1].end
	}
	if l.done || len(l.waiting) > 0 && bytes.Equal(from, l.rest.End) || !r.Range.EndsAfter(from) {
		return false
	}
	if bytes.Compare(from, r.Range.Start) < 0 && !l.wait(r.Range.Start, listed{}) {
		return true
	}
	return !l.wait(r.Range.End, listed{ticket: l.listing.tickets[r.Leader], rank: wordOf(r).rank}) || len(l.waiting) >= listedPieces
}

// wait reports whether any keys follow end.
func (l *Lister) wait(end []byte, next listed) (more bool) {
	if more = len(end) > 0 && l.rest.EndsAfter(end); !more {
		end = l.rest.End
	}
	l.arena = append(l.arena, end...)
	next.end = l.arena[len(l.arena)-len(end):]
	l.waiting = append(l.waiting, next)
	return more
}

// Flush takes in what has been added, and reports whether the scan should go on. It takes nothing
// if the frontier is Full, or has missed a report that may be later than the scan.
func (l *Lister) Flush() (more bool) {
	if len(l.waiting) == 0 {
		return !l.done
	}
	f, keys := l.listing.frontier, region.Range{Start: l.rest.Start, End: bytes.Clone(l.waiting[len(l.waiting)-1].end)}
	defer func() { l.waiting, l.arena = l.waiting[:0], l.arena[:0] }()
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.Full() || l.reports < f.missedIn {
		return false
	}
	for _, part := range l.listing.within(keys) {
		f.advancing.Lock()
		if f.cut(part.Start); len(part.End) > 0 {
			f.cut(part.End)
		}
		f.advancing.Unlock()
		for z, keys := range f.zonesIn(part) {
			if l.reports < f.droppedIn.Load() {
				l.rest.Start = bytes.Clone(keys.Start)
				return false
			}
			l.fill(z, keys, piece{source: unclaimed, floor: f.captured.At(keys.Start).after})
		}
	}
	l.rest.Start = keys.End
	l.done = bytes.Equal(keys.End, l.rest.End) || len(l.listing.within(l.rest)) == 0
	return !l.done
}

// fill gives some of a zone's keys their leaders' tickets, but for those that are claimed, or are no longer as they began.
func (l *Lister) fill(z *zone, keys region.Range, began piece) {
	var others []standing
	for part, p := range z.pieces.Pieces(z.keys) {
		if p != began {
			others = append(others, standing{keys: part, piece: p})
		}
	}
	l.starts, l.pieces = append(l.starts[:0], z.keys.Start), append(l.pieces[:0], began)
	first := sort.Search(len(l.waiting), func(i int) bool { return region.Range{End: l.waiting[i].end}.EndsAfter(keys.Start) })
	start, from := keys.Start, storewire.SumFrom(keys.Start)
	for i, more := first, true; more; i++ {
		r, p := &l.waiting[i], began
		end := r.end
		if more = len(end) > 0 && keys.EndsAfter(end); !more {
			end = keys.End
		}
		to := storewire.SumTo(end)
		if r.ticket != nil && r.ticket.add(region.Range{Start: start, End: end}, to.Minus(from)) {
			p.source, p.rank = r.ticket.source.slot, z.keep(r.rank)
		}
		l.append(start, p)
		start, from = end, to
	}
	if !bytes.Equal(keys.End, z.keys.End) {
		l.append(keys.End, began)
	}
	l.counts = append(l.counts[:0], make([]int32, len(*z.frontier.sources.all.Load()))...)
	z.refill(l.starts, l.pieces, l.counts)
	for _, at := range others {
		z.unlist(at.keys)
		z.pieces.Set(at.keys, at.piece)
	}
	for part, claims := range z.claims.Pieces(keys) {
		if claims != nil {
			z.unlist(part)
		}
	}
}

func (l *Lister) append(start []byte, p piece) {
	switch last := len(l.pieces) - 1; {
	case l.pieces[last] == p:
	case bytes.Equal(l.starts[last], start):
		l.pieces[last] = p
	default:
		l.starts, l.pieces = append(l.starts, start), append(l.pieces, p)
	}
}
