package frontier

import (
	"quarry.example/quarry/internal/feed/holdtree"
	"quarry.example/quarry/region"
)

const never = holdtree.None

// The first two sources never tick. They have the keys that are not captured, and those that no
// store has spoken for yet.
const stopped, unclaimed = 0, 1

// source speaks for the keys attached to it, and lasts while it has a stream or any keys.
type source struct {
	slot  uint32
	store uint64
	// state is Ticking while events arrive.
	state  Cause
	tick   region.Timestamp
	pieces int
	// stream is nil once the source can no longer advance.
	stream *Stream
}

func (f *Frontier) addSource(store uint64, state Cause, tick region.Timestamp) *source {
	s := &source{store: store, state: state, tick: tick}
	s.slot = f.sources.add(s)
	return s
}

// slots numbers objects densely, so that pieces can name them without pointers.
type slots[T any] struct {
	all  []*T // nil where free
	free []uint32
}

func (s *slots[T]) at(slot uint32) *T { return s.all[slot] }

func (s *slots[T]) add(item *T) uint32 {
	if last := len(s.free) - 1; last >= 0 {
		slot := s.free[last]
		s.free, s.all[slot] = s.free[:last], item
		return slot
	}
	s.all = append(s.all, item)
	return uint32(len(s.all) - 1)
}

func (s *slots[T]) remove(slot uint32) { s.all[slot], s.free = nil, append(s.free, slot) }
