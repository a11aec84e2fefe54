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
	from, to *zone
	// index is the watch's place in zoning.watches.
	index    int
	resolved atomic.Uint64
}

// Resolved returns the range's timestamp as of the last Publish. Stores have promised it, so it is 0
// at first, and stands still while any key is not captured. It never falls. Every captured change to
// the range at or before it has been delivered, and none will be again, unless its key is stopped
// and started. Any goroutine may call it.
func (w *Watch) Resolved() region.Timestamp { return region.Timestamp(w.resolved.Load()) }

// Watch starts to track keys, which must be a valid range.
func (f *Frontier) Watch(keys region.Range) *Watch {
	w := &Watch{from: f.cut(keys.Start), index: len(f.watches)}
	if w.from.watches++; len(keys.End) > 0 {
		w.to = f.cut(keys.End)
		w.to.watches++
	}
	f.watches, f.reordered = append(f.watches, w), true
	return w
}

// Unwatch stops tracking a range. It must be called at most once for each Watch.
func (f *Frontier) Unwatch(w *Watch) {
	last := f.watches[len(f.watches)-1]
	f.watches[w.index], last.index = last, w.index
	f.watches = slices.Delete(f.watches, len(f.watches)-1, len(f.watches))
	f.reordered = true
	for _, end := range []*zone{w.from, w.to} {
		if end != nil {
			end.watches--
			f.mergeIfSmall(end, zonePieces)
		}
	}
}

// snapshot is what Advance leaves for Publish, and Publish's working space.
type snapshot struct {
	// ticks has each source's tick by slot, and ranked the sources that have keys.
	ticks  []region.Timestamp
	ranked []uint32
	// views is by slot, and fresh says that they or the ticks have changed since the last Publish.
	views []view
	fresh bool
	// ordered has the zones' slots in key order, covering how many watches each is in, and ends each
	// watch's first zone and the one after its last, unless reordered is set.
	ordered   []uint32
	covering  []int32
	ends      [][2]int32
	reordered bool
	// minima is a tournament tree: the zones' timestamps, after the minimum of each pair.
	minima []region.Timestamp
}

// Advance notes the present state for Publish, and tidies up. Its cost depends on the number of
// stores and on what has changed. It returns the lowest timestamp promised for any captured key, or
// 0 if there is no such key.
func (f *Frontier) Advance() region.Timestamp {
	f.tidy()
	f.refreshZones()
	f.fresh, f.changed = f.fresh || f.changed, false
	lowest := f.holds.Lowest(region.Range{})
	f.ticks, f.ranked = slices.Grow(f.ticks[:0], len(f.sources.all))[:len(f.sources.all)], f.ranked[:0]
	for _, s := range f.sources.all {
		switch {
		case s == nil:
		case s.pieces > 0:
			f.ticks[s.slot], f.ranked = s.tick, append(f.ranked, s.slot)
			if s.slot != stopped {
				lowest = min(lowest, f.ticks[s.slot])
			}
		case s.stream == nil && s.slot > unclaimed:
			f.sources.remove(s.slot)
		}
	}
	if lowest == never {
		return 0
	}
	return lowest
}

// Publish brings every watch up to the last Advance, which must be later than any Watch or Unwatch.
// It is the one call whose cost grows with watches, and so it may run beside any call but those three.
func (f *Frontier) Publish() {
	if f.reordered {
		f.reorder()
	} else if !f.fresh {
		return
	}
	f.fresh = false
	slices.SortFunc(f.ranked, func(a, b uint32) int { return cmp.Compare(f.ticks[a], f.ticks[b]) })
	n := len(f.ordered)
	f.minima = slices.Grow(f.minima[:0], 2*n)[:2*n]
	for i, slot := range f.ordered {
		if f.covering[i] > 0 {
			f.minima[n+i] = min(f.views[slot].held, f.lowestTick(f.views[slot].sources()))
		}
	}
	for i := n - 1; i > 0; i-- {
		f.minima[i] = min(f.minima[2*i], f.minima[2*i+1])
	}
	for i, w := range f.watches {
		if lowest := f.lowestBetween(int(f.ends[i][0]), int(f.ends[i][1])); lowest > w.Resolved() {
			w.resolved.Store(uint64(lowest))
		}
	}
}

func (z *zoning) reorder() {
	z.ordered, z.ends, z.reordered = z.ordered[:0], z.ends[:0], false
	for at := z.firstZone; at != nil; at = at.next {
		at.index, z.ordered = len(z.ordered), append(z.ordered, at.slot)
	}
	z.covering = append(z.covering[:0], make([]int32, len(z.ordered)+1)...)
	for _, w := range z.watches {
		to := len(z.ordered)
		if w.to != nil {
			to = w.to.index
		}
		z.ends = append(z.ends, [2]int32{int32(w.from.index), int32(to)})
		z.covering[w.from.index]++
		z.covering[to]--
	}
	for i := range z.ordered {
		z.covering[i+1] += z.covering[i]
	}
}

// lowestTick returns the least tick of some sources. Regions are scattered, so a zone with many is
// likely to have one of the few that are furthest behind.
func (r *snapshot) lowestTick(sources []uint32) region.Timestamp {
	for _, slot := range r.ranked[:len(sources)/32] {
		if _, has := slices.BinarySearch(sources, slot); has {
			return r.ticks[slot]
		}
	}
	lowest := never
	for _, slot := range sources {
		lowest = min(lowest, r.ticks[slot])
	}
	return lowest
}

// lowestBetween returns the minimum over the zones from index from up to, not including, to.
func (r *snapshot) lowestBetween(from, to int) region.Timestamp {
	lowest, n := never, len(r.ordered)
	for from, to = from+n, to+n; from < to; from, to = (from+1)/2, to/2 {
		lowest = min(lowest, r.minima[from], r.minima[to-1])
	}
	return lowest
}
