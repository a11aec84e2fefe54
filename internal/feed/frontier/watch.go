package frontier

import (
	"cmp"
	"slices"
	"sync/atomic"

	"quarry.example/quarry/region"
)

// Watch is the resolved timestamp of one range.
type Watch struct {
	// to is nil at the end of the keyspace.
	from, to *cut
	// index is the watch's place in zoning.watches.
	index    int
	resolved atomic.Uint64
}

// Resolved returns the range's timestamp as of the last Advance. It never falls. Every change to
// the range at or before it has been delivered, and none will be again. Any goroutine may call it.
func (w *Watch) Resolved() region.Timestamp { return region.Timestamp(w.resolved.Load()) }

// Watch starts to track keys, which must be a valid range. The cost is that of the pieces between
// each end and the nearest end of another watch.
func (f *Frontier) Watch(keys region.Range) *Watch {
	w := &Watch{from: f.addCut(keys.Start), index: len(f.watches)}
	if len(keys.End) > 0 {
		w.to = f.addCut(keys.End)
	}
	if f.whole != nil {
		w.resolved.Store(f.whole.resolved.Load())
	}
	f.watches = append(f.watches, w)
	return w
}

// Unwatch stops tracking a range. It must be called at most once for each Watch.
func (f *Frontier) Unwatch(w *Watch) {
	last := f.watches[len(f.watches)-1]
	f.watches[w.index], last.index = last, w.index
	f.watches = slices.Delete(f.watches, len(f.watches)-1, len(f.watches))
	f.dropCut(w.from)
	if w.to != nil {
		f.dropCut(w.to)
	}
}

// Resolved is Watch.Resolved for the whole keyspace.
func (f *Frontier) Resolved() region.Timestamp { return f.whole.Resolved() }

type sourceTick struct {
	tick region.Timestamp
	slot uint32
}

// Advance brings every watch up to date. Its cost depends on the numbers of sources, holds and
// watches, and not on the number of regions.
func (f *Frontier) Advance() {
	f.rankSources()
	// minima is a tournament tree: the zones' timestamps, after the minimum of each pair.
	n := len(f.cuts)
	f.minima = slices.Grow(f.minima[:0], 2*n)[:2*n]
	for i, c := range f.cuts {
		f.minima[n+i] = f.lowestTick(c.zone)
	}
	for _, ranked := range f.byTick {
		f.lowerToHolds(f.sources.at(ranked.slot), f.minima[n:])
	}
	for i := n - 1; i > 0; i-- {
		f.minima[i] = min(f.minima[2*i], f.minima[2*i+1])
	}
	for _, w := range f.watches {
		if lowest := f.lowestBetween(w.from.index, f.endOf(w)); lowest > w.Resolved() {
			w.resolved.Store(uint64(lowest))
		}
	}
	f.sweep()
}

func (f *Frontier) endOf(w *Watch) int {
	if w.to == nil {
		return len(f.cuts)
	}
	return w.to.index
}

// rankSources lists the sources that have keys, the most behind first, and forgets the ones that
// have ended and have none.
func (f *Frontier) rankSources() {
	f.byTick = f.byTick[:0]
	for _, s := range f.sources.all {
		switch {
		case s == nil:
		case s.pieces > 0:
			f.byTick = append(f.byTick, sourceTick{s.tick, s.slot})
		case s.state != Ticking:
			f.sources.remove(s.slot)
		}
	}
	slices.SortFunc(f.byTick, func(a, b sourceTick) int { return cmp.Compare(a.tick, b.tick) })
}

// lowestTick stops at the first source present. Regions are scattered, so that is soon.
func (f *Frontier) lowestTick(z *zone) region.Timestamp {
	for _, ranked := range f.byTick {
		if z.has(ranked.slot) {
			return ranked.tick
		}
	}
	panic("frontier: a zone has no pieces")
}

func (f *Frontier) lowerToHolds(s *Source, zones []region.Timestamp) {
	s.lowest = s.tick
	for _, h := range s.holds {
		s.lowest = min(s.lowest, h.after)
		if zone := &zones[f.cutBefore(h.key)]; h.after < *zone {
			if p := f.pieces.At(h.key); p.source == s.slot {
				*zone = min(*zone, max(h.after, p.floor))
			}
		}
	}
}

// lowestBetween returns the minimum over the zones from index from up to, not including, to.
func (f *Frontier) lowestBetween(from, to int) region.Timestamp {
	lowest, n := never, len(f.cuts)
	for from, to = from+n, to+n; from < to; from, to = (from+1)/2, to/2 {
		lowest = min(lowest, f.minima[from], f.minima[to-1])
	}
	return lowest
}
