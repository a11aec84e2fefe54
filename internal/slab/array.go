package slab

import (
	"math/bits"
	"unsafe"
)

// Array is a growable array whose items never move.
type Array[T any] struct {
	pool   *Pool
	chunks [][]T
	shift  uint32
	length uint32
}

// NewArray returns an empty array. T must hold no pointers.
func NewArray[T any](pool *Pool) Array[T] {
	var item T
	return Array[T]{pool: pool, shift: uint32(bits.Len(uint(chunkBytes/unsafe.Sizeof(item))) - 1)}
}

// Len returns the number of items.
func (a *Array[T]) Len() uint32 { return a.length }

// At returns item i.
func (a *Array[T]) At(i uint32) *T {
	shift := a.shift & 31
	return &a.chunks[i>>shift][i&(1<<shift-1)]
}

// Grow lengthens the array to at least length items. Items never used before are zero.
func (a *Array[T]) Grow(length uint32) {
	for len(a.chunks)<<a.shift < int(length) {
		var item T
		memory := a.pool.take(int(unsafe.Sizeof(item)) << a.shift)
		a.chunks = append(a.chunks, unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), 1<<a.shift))
	}
	a.length = max(a.length, length)
}

// Push appends item.
func (a *Array[T]) Push(item T) {
	a.Grow(a.length + 1)
	*a.At(a.length - 1) = item
}

// Pop removes the last item and returns it.
func (a *Array[T]) Pop() T {
	a.length--
	return *a.At(a.length)
}

// Table is an Array whose items are allocated and released by number. Number 0 is never
// allocated, so it can stand for "none".
type Table[T any] struct {
	Array[T]
	released Array[uint32]
}

// NewTable returns an empty table. T must hold no pointers.
func NewTable[T any](pool *Pool) Table[T] {
	t := Table[T]{Array: NewArray[T](pool), released: NewArray[uint32](pool)}
	t.Grow(1)
	return t
}

// Alloc returns an unused item and its number. A reused item is as it was when released.
func (t *Table[T]) Alloc() (uint32, *T) {
	number := t.length
	if t.released.Len() > 0 {
		number = t.released.Pop()
	} else {
		t.Grow(number + 1)
	}
	return number, t.At(number)
}

// Release lets Alloc use an item again.
func (t *Table[T]) Release(number uint32) { t.released.Push(number) }

// Keep stops the compiler from dropping the loads that made up sum. Go has no prefetch instruction,
// so code that is about to use many scattered items first adds up a word of each, in a tight loop
// in which the cache misses overlap.
//
//go:noinline
func Keep(sum uint64) { _ = sum }
