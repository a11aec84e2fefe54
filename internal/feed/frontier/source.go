package frontier

import (
	"bytes"
	"math"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

const never = region.Timestamp(math.MaxUint64)

// Source is one connection to a store. It outlives the connection while keys are attached to it.
type Source struct {
	slot  uint32
	store uint64
	// state is Ticking while the store is connected.
	state Cause
	// span contains every key attached to the source.
	span   region.Range
	pieces int

	tick  region.Timestamp
	holds map[uint64]hold
	// lowest is the least of tick and holds, as of the last Advance.
	lowest region.Timestamp
	// highestFloor is the highest floor of any piece ever attached to the source.
	highestFloor region.Timestamp

	greeted, exact bool
	// contested lists the ranges in which other sources took keys from this one since its last tick.
	contested []region.Range
	requests  []byte
	// asked is called when there is a request to take.
	asked func()
	// unanswered counts the requests for which Done has yet to come.
	unanswered int
}

// hold is an open write that keeps its key behind the source's tick.
type hold struct {
	key   []byte
	txn   uint64
	after region.Timestamp
}

// Connect starts a source for a new connection to a store. If exact is set, the store is asked for
// no history older than its own keys need. The source begins with a request, and asked is called
// for each later one, which any source's event may cause.
func (f *Frontier) Connect(store uint64, exact bool, asked func()) *Source {
	s := f.addSource(store, Ticking, 0)
	s.exact, s.asked = exact, asked
	s.requests = storewire.Append(nil, &storewire.Message{Op: storewire.Follow})
	return s
}

func (f *Frontier) addSource(store uint64, state Cause, tick region.Timestamp) *Source {
	s := &Source{store: store, state: state, tick: tick, holds: map[uint64]hold{}}
	s.slot = f.sources.add(s)
	return s
}

// Disconnect ends the source. Its keys stay where they are until another source attaches them.
func (s *Source) Disconnect() { s.state, s.contested, s.requests = Disconnected, nil, nil }

// Exact reports whether the store was asked only for history that the frontier cannot do without.
func (s *Source) Exact() bool { return s.exact }

// Waiting returns the length of the requests that have not been taken.
func (s *Source) Waiting() int { return len(s.requests) }

// TakeRequests returns the frames to send to the store next.
func (s *Source) TakeRequests() []byte {
	requests := s.requests
	s.requests = nil
	return requests
}

func (s *Source) ask(request *storewire.Message) {
	s.requests = storewire.Append(s.requests, request)
	s.unanswered++
	s.asked()
}

// allAttached reports whether every key that the store owns, at this point in its stream, is
// attached to it: all that it had or offered was asked for and answered, and none was taken since.
func (s *Source) allAttached() bool { return s.greeted && s.unanswered == 0 && len(s.contested) == 0 }

func (s *Source) contest(keys region.Range) {
	if n := len(s.contested); s.state == Ticking && (n == 0 || !s.contested[n-1].Equal(keys)) {
		s.contested = append(s.contested, keys.Clone())
	}
}

// resolved returns how far the source has promised all of keys.
func (s *Source) resolved(keys region.Range) region.Timestamp {
	lowest := s.tick
	for _, h := range s.holds {
		if h.after < lowest && keys.Contains(h.key) {
			lowest = h.after
		}
	}
	return lowest
}

func (s *Source) resolvedAt(key []byte) region.Timestamp {
	lowest := s.tick
	for _, h := range s.holds {
		if h.after < lowest && bytes.Equal(key, h.key) {
			lowest = h.after
		}
	}
	return lowest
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
