package frontier

import (
	"slices"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

const never = holdtree.None

// The first two sources never tick. They have the keys that are not captured, and those that no
// store has spoken for yet.
const stopped, unclaimed = 0, 1

// fewNamed is how many ranges are worth naming, rather than going through all that a store owns.
const fewNamed = 256

// rising is a timestamp that any goroutine may read or raise.
type rising struct{ value atomic.Uint64 }

func (r *rising) get() region.Timestamp { return region.Timestamp(r.value.Load()) }

func (r *rising) raise(to region.Timestamp) {
	for old := r.value.Load(); old < uint64(to) && !r.value.CompareAndSwap(old, uint64(to)); {
		old = r.value.Load()
	}
}

// source speaks for the keys attached to it. Its tick rises only once the holds before it are in their
// zones, and the changes before it have been given out.
type source struct {
	slot  uint32
	store uint64
	// wake and share are its stream's, and nil if it can never advance.
	wake  func(Lane)
	share *share
	// state is a Cause, which is Ticking while events arrive.
	state atomic.Uint32
	// highestFloor is the highest floor of any piece ever attached.
	tick, highestFloor rising
	// zones counts those in which it has pieces. Once it is retired it is given no more.
	zones   atomic.Int32
	retired atomic.Bool
	// ticket is nil unless its pieces were listed. It then stands for another source: the unclaimed one, and once they are
	// attached its store's. That has the slots of such sources in otherSlots, which belong to its stream.
	ticket     *ticket
	standsFor  atomic.Pointer[source]
	otherSlots []uint32

	// lost are keys that others have taken from it, and nudged keys that a rival has left. waits says that
	// its stream may have keys waiting. See deferred.go.
	lost, nudged fewRanges
	waits        atomic.Bool
	// challenged are keys that others have claimed since the last tick.
	challenged fewRanges
}

func (s *source) cause() Cause { return Cause(s.state.Load()) }

// challenge has the source look at the claims to keys before its next tick.
func (s *source) challenge(keys region.Range) {
	if s.wake != nil && !s.retired.Load() {
		s.challenged.add(keys)
	}
}

// fewRanges is a list for any goroutine. Past fewNamed it names no more, and stands for all keys.
type fewRanges struct {
	mu    sync.Mutex
	named []region.Range
	count atomic.Int32
}

func (f *fewRanges) isEmpty() bool { return f.count.Load() == 0 }
func (f *fewRanges) isAll() bool   { return f.count.Load() > fewNamed }

func (f *fewRanges) add(keys region.Range) {
	if f.isAll() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := len(f.named); (n == 0 || !f.named[n-1].Equal(keys)) && f.count.Add(1) <= fewNamed {
		f.named = append(f.named, keys.Clone())
	}
}

func (f *fewRanges) addAll() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.count.Store(fewNamed + 1)
}

// remove strikes off the ranges that lie within keys.
func (f *fewRanges) remove(keys region.Range) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isAll() {
		f.named = slices.DeleteFunc(f.named, func(d region.Range) bool { return d.Overlaps(keys) && keymap.Clip(d, keys).Equal(d) })
		f.count.Store(int32(len(f.named)))
	}
}

func (f *fewRanges) take() (named []region.Range, all bool) {
	if f.isEmpty() {
		return nil, false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	named, f.named = f.named, nil
	return named, f.count.Swap(0) > fewNamed
}

// sources numbers them densely, so that pieces can name them without pointers.
type sources struct {
	mu   sync.Mutex
	all  atomic.Pointer[[]*source] // nil where free
	free []uint32
	// listed says that any may have keys that are listed and not attached.
	listed atomic.Bool
}

// at is for a slot that a piece has, in a zone that the caller has locked. A source may have several.
func (t *sources) at(slot uint32) *source { return t.holder(slot).speaker() }

// holder is at for a caller that counts slots.
func (t *sources) holder(slot uint32) *source { return (*t.all.Load())[slot] }

func (s *source) speaker() *source {
	if s.ticket != nil {
		return s.standsFor.Load()
	}
	return s
}

// isOf reports whether one of the zone's pieces is attached to a source.
func (z *zone) isOf(p piece, s *source) bool {
	return p.source == s.slot || z.frontier.sources.at(p.source) == s
}

// mayHave is for the source's stream. It reports false only if none of the pieces is.
func (z *zone) mayHave(s *source) bool {
	return z.sources.has(s.slot) || slices.ContainsFunc(s.otherSlots, z.sources.has)
}

func (t *sources) add(store uint64, state Cause, tick region.Timestamp) *source {
	s := &source{store: store}
	s.state.Store(uint32(state))
	s.tick.raise(tick)
	return t.file(s)
}

func (t *sources) file(s *source) *source {
	t.mu.Lock()
	defer t.mu.Unlock()
	if all, last := *t.all.Load(), len(t.free)-1; last >= 0 {
		s.slot, t.free = t.free[last], t.free[:last]
		all[s.slot] = s
	} else {
		s.slot = uint32(len(all))
		t.all.Store(new(append(all, s)))
	}
	return s
}

func (t *sources) remove(slots []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, slot := range slots {
		(*t.all.Load())[slot], t.free = nil, append(t.free, slot)
	}
}

// retire may be called on nil.
func (s *source) retire() {
	if s != nil {
		s.retired.Store(true)
	}
}
