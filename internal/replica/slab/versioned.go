package slab

import (
	"iter"
	"math"
	"sync/atomic"
	"unsafe"
)

const (
	// historyChunk is how many former states are kept together, and spareChunks how many chunks are kept for reuse.
	historyChunk, spareChunks = 1024, 128
	// historyGroup divides a chunk into the parts that a reader fetches together.
	historyGroup = 64
	// WarmGroup is about how many items are worth fetching together.
	WarmGroup = 128
)

// Versioned is a table of numbered items that one goroutine changes in place, while others read it as it was at
// some call of Freeze. Neither waits for the other. Number 0 is never allocated, so it can stand for "none".
//
// An item's first change after a Freeze appends its former state to a history, and stamps the item with that place.
// A reader copies the item and then reads its stamp. If that is too new, it takes the history's copy instead.
type Versioned[T any] struct {
	items    Array[stamped[T]]
	released Array[uint32]
	// next is the next place in the history, and frozen what that was at the last Freeze, or 0.
	next, frozen uint64
	history      history[T]
	shared       *atomic.Pointer[history[T]]
	spare        []*[historyChunk]former[T]
}

type stamped[T any] struct {
	stamp uint64
	item  T
}

// former is an item as it was before a change. Its stamp leads to the state before that.
type former[T any] struct {
	stamped[T]
	number uint32
}

// history has the chunks from number first on.
type history[T any] struct {
	first  uint64
	chunks []*[historyChunk]former[T]
}

func (h *history[T]) at(place uint64) *former[T] {
	return &h.chunks[place/historyChunk-h.first][place%historyChunk]
}

// NewVersioned returns a table that has only item 0. T must hold no pointers.
func NewVersioned[T any](pool *Pool) Versioned[T] {
	v := Versioned[T]{
		items: NewArray[stamped[T]](pool), released: NewArray[uint32](pool),
		next: historyChunk, history: history[T]{first: 1}, shared: new(atomic.Pointer[history[T]]),
	}
	v.Grow(1)
	return v
}

// Len returns the number of items, released ones included.
func (v *Versioned[T]) Len() uint32 { return v.items.length }

// Grow lengthens the table to at least length items, which are zero.
func (v *Versioned[T]) Grow(length uint32) { v.items.Grow(length) }

// At returns an item. What readers use of it must not be written without Edit.
func (v *Versioned[T]) At(number uint32) *T { return &v.items.At(number).item }

// IsFrozen reports whether an item is as it was at the last Freeze.
func (v *Versioned[T]) IsFrozen(number uint32) bool { return v.items.At(number).stamp < v.frozen }

// Edit returns an item, which may be written until the next Freeze.
func (v *Versioned[T]) Edit(number uint32) *T {
	s := v.items.At(number)
	if s.stamp < v.frozen {
		if v.next%historyChunk == 0 {
			v.addChunk()
		}
		saved := v.history.at(v.next)
		saved.stamped = *s
		saved.number = number
		storeStamp(&s.stamp, v.next)
		v.next++
	}
	return &s.item
}

func (v *Versioned[T]) addChunk() {
	if len(v.spare) == 0 {
		v.spare = append(v.spare, new([historyChunk]former[T]))
	}
	last := len(v.spare) - 1
	v.history.chunks, v.spare = append(v.history.chunks, v.spare[last]), v.spare[:last]
	v.shared.Store(new(v.history))
}

// Alloc is Edit for an unused item, which is zero.
func (v *Versioned[T]) Alloc() (uint32, *T) {
	number := v.Reserve()
	return number, v.Edit(number)
}

// Reserve is Alloc without the Edit.
func (v *Versioned[T]) Reserve() uint32 {
	if v.released.Len() > 0 {
		return v.released.Pop()
	}
	v.Grow(v.Len() + 1)
	return v.Len() - 1
}

// Release zeroes an item, and lets Alloc use it again at once.
func (v *Versioned[T]) Release(number uint32) {
	*v.Edit(number) = *new(T)
	v.released.Push(number)
}

// Warm fetches some items together.
func (v *Versioned[T]) Warm(numbers []uint32) { v.items.Warm(numbers) }

// Live returns a Frozen that sees every change, for the goroutine that makes them. It is valid until the table grows.
func (v *Versioned[T]) Live() Frozen[T] { return Frozen[T]{items: v.items, end: math.MaxUint64} }

// Freeze returns the table as it is now. That is valid until Reclaim is given a later one.
func (v *Versioned[T]) Freeze() Frozen[T] {
	v.frozen = v.next
	return Frozen[T]{items: v.items, history: v.shared, end: v.next}
}

// Reclaim drops the history from before oldest, and returns the bytes of the rest.
func (v *Versioned[T]) Reclaim(oldest *Frozen[T]) (kept uint64) {
	for h := &v.history; h.first < oldest.end/historyChunk; h.first++ {
		if len(v.spare) < spareChunks {
			v.spare = append(v.spare, h.chunks[0])
		}
		h.chunks[0], h.chunks = nil, h.chunks[1:]
	}
	return (v.next - oldest.end) * uint64(unsafe.Sizeof(former[T]{}))
}

// Frozen is a Versioned as it was at one moment. Any number of goroutines may read it.
type Frozen[T any] struct {
	items   Array[stamped[T]]
	history *atomic.Pointer[history[T]]
	// end is the first place in the history that was filled after that moment.
	end uint64
}

// Len returns the number of items.
func (f *Frozen[T]) Len() uint32 { return f.items.length }

// Edits rises by one for each item that changes between one Freeze and the next.
func (f *Frozen[T]) Edits() uint64 { return f.end }

// Warm fetches some items together.
func (f *Frozen[T]) Warm(numbers []uint32) { f.items.Warm(numbers) }

// Get copies an item. The first copy may race with a change, and is then thrown away.
//
//go:norace
func (f *Frozen[T]) Get(number uint32, into *T) {
	s := f.items.At(number)
	*into = s.item
	for stamp := loadStamp(&s.stamp); stamp >= f.end; {
		saved := f.history.Load().at(stamp)
		*into, stamp = saved.item, saved.stamp
	}
}

// Glimpse returns an item where it lies. It may be newer than f, or half changed, so it is good only for a guess.
func (f *Frozen[T]) Glimpse(number uint32) *T { return &f.items.At(number).item }

// Changed yields each item that was edited between f and a later moment, once, as it was in f.
func (f *Frozen[T]) Changed(until *Frozen[T]) iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		for h, place := until.history.Load(), f.end; place < until.end; place++ {
			// The history is in the cache of the core that wrote it, which the processor is slow to fetch from by itself.
			if place == f.end || place%historyGroup == 0 {
				Prefetch(unsafe.Slice(h.at(place), min(historyGroup-place%historyGroup, until.end-place)))
			}
			if saved := h.at(place); saved.stamp < f.end && !yield(saved.number, &saved.item) {
				return
			}
		}
	}
}

// WarmHistory takes the room for so many former states from the caches of those who last read it, some way ahead of its use.
func (v *Versioned[T]) WarmHistory(count int) {
	const ahead = 32
	if v.next%historyChunk == 0 {
		return
	}
	rest := v.history.chunks[len(v.history.chunks)-1][min(v.next%historyChunk+ahead, historyChunk):]
	PrefetchToWrite(rest[:min(count, len(rest))])
}

// EditAll is Edit for several items.
func (v *Versioned[T]) EditAll(numbers []uint32) {
	next, frozen := v.next, v.frozen
	var room []former[T]
	for _, number := range numbers {
		s := v.items.At(number)
		if s.stamp >= frozen {
			continue
		}
		if len(room) == 0 {
			if next%historyChunk == 0 {
				v.addChunk()
			}
			room = v.history.chunks[len(v.history.chunks)-1][next%historyChunk:]
		}
		room[0].stamped, room[0].number = *s, number
		storeStamp(&s.stamp, next)
		room, next = room[1:], next+1
	}
	v.next = next
}
