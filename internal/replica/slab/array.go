package slab

import "unsafe"

// Array is a growable array whose items never move.
type Array[T any] struct {
	pool *Pool
	// chunks holds the first item of each chunk. It is kept small enough to stay in the cache, since
	// a miss here would come before every item's own.
	chunks []*T
	length uint32
}

// NewArray returns an empty array. T must hold no pointers.
func NewArray[T any](pool *Pool) Array[T] { return Array[T]{pool: pool} }

// Len returns the number of items.
func (a *Array[T]) Len() uint32 { return a.length }

// At returns item i.
func (a *Array[T]) At(i uint32) *T {
	size := uint32(unsafe.Sizeof(*a.chunks[0]))
	return (*T)(unsafe.Add(unsafe.Pointer(a.chunks[i/(chunkBytes/size)]), i%(chunkBytes/size)*size))
}

// Grow lengthens the array to at least length items. Items never used before are zero.
func (a *Array[T]) Grow(length uint32) {
	for len(a.chunks)*int(chunkBytes/unsafe.Sizeof(*a.chunks[0])) < int(length) {
		a.chunks = append(a.chunks, (*T)(unsafe.Pointer(&a.pool.take(chunkBytes)[0])))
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

// Upcoming returns a number that Alloc will soon reuse, for prefetching, or 0.
func (t *Table[T]) Upcoming() uint32 {
	const soon = 8
	if t.released.Len() < soon {
		return 0
	}
	return *t.released.At(t.released.Len() - soon)
}

// Release lets Alloc use an item again.
func (t *Table[T]) Release(number uint32) { t.released.Push(number) }
