package client

import (
	"cmp"
	"slices"
	"sort"

	"quarry.example/quarry/region"
)

// maxSuperseded is how many replaced reports wait for the answer to the one that stands for them. Earlier ones are answered at once.
const maxSuperseded = 8

// arrears is the backlog of a Reporter that is behind. Announcements go before heartbeats, and otherwise reports go in
// the order given. So do those of one region: a heartbeat that an announcement would overtake goes with it, in full.
//
// While it is coalescing, a report takes the place of the one that it makes needless. That costs the same however
// many wait, and each region keeps its turn.
type arrears struct {
	// regions has each region's reports in order, and filed counts them all.
	regions         map[uint64][]*place
	filed           int
	urgent, routine line
	coalescing      bool
	// released has the tags of the replaced reports that are to be answered now.
	released []uint64
}

// place is a report in a line. One that has left is in no line, or in another.
type place struct {
	queued
	in *line
}

type line struct {
	// places includes some that have left, and live counts the rest.
	places   []*place
	live     int
	shuffled bool
}

func (p *place) join(l *line) {
	l.shuffled = l.shuffled || len(l.places) > 0 && l.places[len(l.places)-1].number > p.number
	l.places, l.live, p.in = append(l.places, p), l.live+1, l
}

func (p *place) leave() {
	l := p.in
	if l.live, p.in = l.live-1, nil; len(l.places) > 2*l.live {
		l.places = slices.DeleteFunc(l.places, func(p *place) bool { return p.in != l })
	}
}

// front returns the first places that are live: all, or else more than a message takes.
func (l *line) front() []*place {
	if l.shuffled {
		slices.SortStableFunc(l.places, func(a, b *place) int { return cmp.Compare(a.number, b.number) })
		l.shuffled = false
	}
	live, end := 0, 0
	for ; end < len(l.places) && (live < frameReports || l.places[end].piece > 0); end++ {
		if p := l.places[end]; p.in == l {
			l.places[live], live = p, live+1
		}
	}
	copy(l.places[end-live:], l.places[:live])
	l.cut(end - live)
	return l.places[:live]
}

func (l *line) cut(n int) {
	clear(l.places[:n])
	l.places = l.places[n:]
}

func (a *arrears) first() *line {
	if a.urgent.live > 0 {
		return &a.urgent
	}
	return &a.routine
}

// appendNext appends copies of the next message's reports.
func (a *arrears) appendNext(reports []queued) []queued {
	front := a.first().front()
	front = front[:messageLength(len(front), func(i int) *queued { return &front[i].queued })]
	reports = slices.Grow(reports, len(front))
	for _, p := range front {
		reports = append(reports, p.queued)
	}
	return reports
}

// removeNext removes the n reports that appendNext gave.
func (a *arrears) removeNext(n int) {
	l := a.first()
	for _, p := range l.places[:n] {
		if own := a.regions[p.ID]; len(own) == 1 {
			delete(a.regions, p.ID)
		} else {
			own[0], a.regions[p.ID] = nil, own[1:]
		}
	}
	l.cut(n)
	if l.live, a.filed = l.live-n, a.filed-n; a.filed == 0 {
		*a = arrears{released: a.released}
	}
}

// file adds a report, in the place that its number gives it.
func (a *arrears) file(q *queued) {
	own := a.regions[q.ID]
	at := sort.Search(len(own), func(i int) bool { return own[i].number > q.number })
	q.Short = q.Short && (at == len(own) || own[at].Short)
	for i := at - 1; !q.Short && i >= 0 && own[i].Short; i-- {
		own[i].Short = false
		own[i].leave()
		own[i].join(&a.urgent)
	}
	before := len(own)
	if a.coalescing && at > 0 && a.absorb(&own[at-1].queued, q) {
		at--
	} else {
		p, l := &place{queued: *q}, &a.urgent
		if q.Short {
			l = &a.routine
		}
		p.join(l)
		own, a.filed, before = slices.Insert(own, at, p), a.filed+1, 0
	}
	if a.coalescing {
		own = a.coalesceAt(own, at)
	}
	if a.regions == nil {
		a.regions = map[uint64][]*place{}
	}
	if len(own) != before {
		a.regions[q.ID] = own
	}
}

func (a *arrears) beginCoalescing() {
	a.coalescing = true
	for id, own := range a.regions {
		kept := own[:0]
		for _, p := range own {
			kept = a.coalesceAt(append(kept, p), len(kept))
		}
		clear(own[len(kept):])
		a.regions[id] = kept
	}
}

// coalesceAt joins one of a region's reports with its neighbours, for as long as one can stand for another.
func (a *arrears) coalesceAt(own []*place, at int) []*place {
	joined := func(i int) bool {
		if i < 0 || i+1 >= len(own) || !a.absorb(&own[i].queued, &own[i+1].queued) {
			return false
		}
		own[i+1].leave()
		own, at, a.filed = slices.Delete(own, i+1, i+2), i, a.filed-1
		return true
	}
	for more := true; more; {
		more = joined(at) || joined(at-1)
	}
	return own
}

// standsFor reports whether q makes another report of its region needless: it is newer, and the map would save it wherever
// it would save the other. So they may differ in nothing for which a report can be invalid. The pieces of a split or merge stay together.
func (q *queued) standsFor(other *queued) bool {
	return !q.inGroup && !other.inGroup && q.Compare(&other.Report) > 0 && q.ValidateNumbers() == nil &&
		q.Epoch == other.Epoch && q.Leader == other.Leader && q.Range.Equal(other.Range) && slices.Equal(q.Peers, other.Peers) &&
		slices.Equal(q.Learners(), other.Learners()) && slices.Equal(q.Lagging(), other.Lagging()) && q.sizeStandsFor(other)
}

func (q *queued) sizeStandsFor(other *queued) bool {
	if q.Unmeasured {
		return other.Unmeasured
	}
	return max(q.Bytes, q.Keys) < region.LargeRegionSize || !other.Unmeasured && q.Bytes <= other.Bytes && q.Keys <= other.Keys
}

// absorb leaves in kept's place whichever of two reports stands for the other, if either does. Only the other's tag remains.
func (a *arrears) absorb(kept, later *queued) bool {
	needless := later.tag
	if later.standsFor(kept) {
		later.Short = kept.Short
		needless, kept.Report, kept.tag, kept.retried, kept.given = kept.tag, later.Report, later.tag, later.retried, later.given
	} else if !kept.standsFor(later) {
		return false
	}
	if kept.replaced == nil {
		kept.replaced = new([]uint64)
	}
	tags := append(*kept.replaced, needless)
	if later.replaced != nil {
		tags = append(tags, *later.replaced...)
	}
	over := max(len(tags)-maxSuperseded, 0)
	a.released = append(a.released, tags[:over]...)
	*kept.replaced = slices.Delete(tags, 0, over)
	return true
}
