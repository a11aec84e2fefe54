package frontier

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/region"
)

// One Advance moves about admitPieces between zones for new and ended watches, each of which counts as watchPieces.
const admitPieces, watchPieces = 128 << 10, 64

// rankedSources is the most that lowestTick tries.
const rankedSources = 128

// Watch is the resolved timestamp of one range.
type Watch struct {
	keys region.Range
	// from is nil until Advance has admitted the watch, and to is nil at the end of the keyspace.
	from, to *zone
	// index is the watch's place in watching.watches.
	index    int
	resolved rising
}

// Resolved returns the range's timestamp as of the last Advance. Stores have promised it, so it is 0
// at first, and stands still while any key is not captured. It never falls. Every captured change to
// the range at or before it has been delivered, unless its key is stopped and started.
func (w *Watch) Resolved() region.Timestamp { return w.resolved.get() }

// watching is what Advance works with.
type watching struct {
	advancing sync.Mutex
	// toggled are the watches that have begun or ended since Advance last looked.
	toggledMu sync.Mutex
	toggled   []*Watch
	// round counts the calls of Advance, and spent what this one has used of admitPieces.
	round, spent int
	// newestIn has the newest tick as of each of the last rounds.
	newestIn [healthyRounds]region.Timestamp
	watches  []*Watch
	// By a source's slot: its tick, and how many views have it. ranked has up to rankedSources of those that are in any, furthest behind first.
	ticks           []region.Timestamp
	viewed          []int32
	ranked, retired []uint32
	stale           []*zone
	// ordered has the zones in key order, and ends each watch's first zone and the one after its last,
	// unless reordered is set.
	ordered   []*zone
	ends      [][2]int32
	reordered bool
	// minima is a tournament tree: the zones' timestamps, after the minimum of each pair.
	minima []region.Timestamp
	// fullStores, unless nil, says which stores have no more room for holds. Streams read it.
	fullStores atomic.Pointer[map[uint64]*fullness]
}

// view is Advance's copy of what a zone's timestamp follows from.
type view struct {
	// slowest is one of slots whose tick, lowest, was the least. That holds while it has not ticked, unless lowest is never.
	lowest, held region.Timestamp
	slowest      uint32
	slots        tally
	holdBytes    int
	// holdShares is holdBytes by store, or nil until that is needed.
	holdShares map[uint64]int
}

// Watch starts to track keys, which must be a valid range. Like Unwatch it leaves the work to Advance.
func (f *Frontier) Watch(keys region.Range) *Watch {
	w := &Watch{keys: keys.Clone()}
	f.toggle(w)
	return w
}

// Unwatch stops tracking a range. It must be called at most once for each Watch.
func (f *Frontier) Unwatch(w *Watch) { f.toggle(w) }

func (f *Frontier) toggle(w *Watch) {
	f.toggledMu.Lock()
	defer f.toggledMu.Unlock()
	f.toggled = append(f.toggled, w)
}

func (f *Frontier) admitWatches() {
	f.toggledMu.Lock()
	waiting, done := f.toggled, 0
	f.toggledMu.Unlock()
	for f.spent = 0; done < len(waiting) && f.spent < admitPieces; done++ {
		if w := waiting[done]; w.from == nil {
			f.admit(w)
		} else {
			f.dismiss(w)
		}
		f.spent, f.reordered = f.spent+watchPieces, true
	}
	f.toggledMu.Lock()
	defer f.toggledMu.Unlock()
	f.toggled = slices.Delete(f.toggled, 0, done)
}

func (f *Frontier) admit(w *Watch) {
	if len(w.keys.End) > 0 {
		w.to = f.cut(w.keys.End)
		w.to.watches++
	}
	w.from, w.index, w.keys = f.cut(w.keys.Start), len(f.watches), region.Range{}
	w.from.watches++
	f.watches = append(f.watches, w)
}

func (f *Frontier) dismiss(w *Watch) {
	last := f.watches[len(f.watches)-1]
	f.watches[w.index], last.index = last, w.index
	f.watches = slices.Delete(f.watches, len(f.watches)-1, len(f.watches))
	for _, end := range []*zone{w.from, w.to} {
		if end != nil {
			end.watches--
			f.mergeIfSmall(end, zonePieces)
		}
	}
}

// Advance brings every watch up to date, and frees what is no longer needed. It returns the lowest
// timestamp promised for any captured key, which falls to 0 after a Start, and is 0 if there is no such key.
func (f *Frontier) Advance() region.Timestamp {
	f.advancing.Lock()
	defer f.advancing.Unlock()
	f.round++
	f.admitWatches()
	f.tidy()
	f.touchedMu.Lock()
	touched := f.touched
	f.touchedMu.Unlock()
	for _, z := range touched {
		f.splitIfLarge(z)
	}
	f.refresh()
	if f.reordered {
		f.reorder()
	}
	f.findFullStores()
	f.rank()
	lowest, n := never, len(f.ordered)
	if i := slices.IndexFunc(f.ranked, func(slot uint32) bool { return slot != stopped }); i >= 0 {
		lowest = f.ticks[f.ranked[i]]
	}
	f.minima = slices.Grow(f.minima[:0], 2*n)[:2*n]
	past := &f.newestIn[f.round%healthyRounds]
	for i, z := range f.ordered {
		lane := Backlog
		if lowest = min(lowest, z.held); z.watched {
			tick := f.lowestTick(&z.view)
			if f.minima[n+i], lane = min(z.held, tick), Watched; tick >= *past {
				lane = Urgent
			}
		}
		if z.lane.Load() != int32(lane) {
			z.lane.Store(int32(lane))
		}
	}
	*past = f.newest.get()
	for i := n - 1; i > 0; i-- {
		f.minima[i] = min(f.minima[2*i], f.minima[2*i+1])
	}
	for i, w := range f.watches {
		w.resolved.raise(f.lowestBetween(int(f.ends[i][0]), int(f.ends[i][1])))
	}
	if lowest == never {
		return 0
	}
	return lowest
}

// refresh copies the ticks, and then the zones that have changed. In that order each view has every hold
// and departure that its ticks came after.
func (f *Frontier) refresh() {
	f.copyTicks()
	f.touchedMu.Lock()
	f.stale, f.touched = f.touched, f.stale[:0]
	f.touchedMu.Unlock()
	for _, z := range f.stale {
		f.refreshView(z)
	}
	clear(f.stale)
	f.sources.remove(slices.DeleteFunc(f.retired, func(slot uint32) bool { return f.viewed[slot] > 0 }))
}

func (f *Frontier) copyTicks() {
	f.sources.mu.Lock()
	defer f.sources.mu.Unlock()
	all, listed := *f.sources.all.Load(), false
	f.makeRoomFor(uint32(len(all) - 1))
	f.ranked, f.retired = f.ranked[:0], f.retired[:0]
	for slot, s := range all {
		if f.ticks[slot] = never; s == nil {
			continue
		}
		listed = listed || s.isListed()
		if f.ticks[slot] = s.speaker().tick.get(); s.retired.Load() && s.zones.Load() == 0 {
			f.retired = append(f.retired, s.slot)
		}
	}
	f.sources.listed.Store(listed)
}

func (w *watching) makeRoomFor(slot uint32) {
	for len(w.ticks) <= int(slot) {
		w.ticks, w.viewed = append(w.ticks, never), append(w.viewed, 0)
	}
}

// rank finds the sources that are furthest behind. Sorting them all would be half of the cost of their ticks.
func (w *watching) rank() {
	bound := never
	trim := func() {
		slices.SortFunc(w.ranked, func(a, b uint32) int { return cmp.Compare(w.ticks[a], w.ticks[b]) })
		if len(w.ranked) >= rankedSources {
			w.ranked, bound = w.ranked[:rankedSources], w.ticks[w.ranked[rankedSources-1]]
		}
	}
	for slot, views := range w.viewed {
		if views > 0 && w.ticks[slot] < bound {
			if w.ranked = append(w.ranked, uint32(slot)); len(w.ranked) == 2*rankedSources {
				trim()
			}
		}
	}
	trim()
}

func (f *Frontier) refreshView(z *zone) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.touched, z.held = false, z.holds.Lowest(region.Range{}); z.size > zonePieces {
		z.touch()
	}
	if z.hasStaleRanks() {
		z.addLongRanks(z.usedRanks(z.takeLongRanks()))
	}
	f.holdBytes.Add(int64(z.holds.Bytes() - z.holdBytes))
	z.holdBytes, z.holdShares = z.holds.Bytes(), nil
	if len(z.changed) > len(z.slots.cells) {
		z.slots.rebuild(int(max(z.slots.slots, z.sources.slots)))
	}
	for _, slot := range z.changed {
		switch has := z.sources.has(slot); {
		case has == z.slots.has(slot):
		case has:
			// A source that has been added since the ticks were copied is in no earlier view.
			if f.makeRoomFor(slot); f.ticks[slot] == never {
				f.ticks[slot] = f.sources.at(slot).tick.get()
			}
			z.slots.add(slot, 1)
			if f.viewed[slot]++; f.ticks[slot] < z.lowest {
				z.lowest = never
			}
		default:
			z.slots.add(slot, -1)
			if f.viewed[slot]--; slot == z.slowest {
				z.lowest = never
			}
		}
	}
	if z.changed = z.changed[:0]; cap(z.changed) > fewNamed {
		z.changed = nil
	}
}

func (f *Frontier) reorder() {
	clear(f.ordered)
	f.ordered, f.ends, f.reordered = f.ordered[:0], f.ends[:0], false
	for z := f.directory.At(nil); z != nil; z = z.next {
		z.index, f.ordered = len(f.ordered), append(f.ordered, z)
	}
	covering := make([]int32, len(f.ordered)+1)
	for _, w := range f.watches {
		to := len(f.ordered)
		if w.to != nil {
			to = w.to.index
		}
		f.ends = append(f.ends, [2]int32{int32(w.from.index), int32(to)})
		covering[w.from.index]++
		covering[to]--
	}
	for i, z := range f.ordered {
		covering[i+1] += covering[i]
		z.watched = covering[i] > 0
	}
}

// lowestTick returns the least tick of a view's sources. Regions are scattered, so a zone with many is
// likely to have one of the few that are furthest behind.
func (w *watching) lowestTick(v *view) region.Timestamp {
	if v.lowest != never && v.lowest == w.ticks[v.slowest] {
		return v.lowest
	}
	if i := slices.IndexFunc(w.ranked[:min(int(v.slots.slots)/8, len(w.ranked))], v.slots.has); i >= 0 {
		v.slowest, v.lowest = w.ranked[i], w.ticks[w.ranked[i]]
		return v.lowest
	}
	v.lowest = never
	for slot := range v.slots.all() {
		if w.ticks[slot] < v.lowest {
			v.slowest, v.lowest = slot, w.ticks[slot]
		}
	}
	return v.lowest
}

// lowestBetween returns the minimum over the zones from index from up to, not including, to.
func (w *watching) lowestBetween(from, to int) region.Timestamp {
	lowest, n := never, len(w.ordered)
	for from, to = from+n, to+n; from < to; from, to = (from+1)/2, to/2 {
		lowest = min(lowest, w.minima[from], w.minima[to-1])
	}
	return lowest
}
