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

// Warm fetches some items together.
func (a *Array[T]) Warm(numbers []uint32) {
	var items [WarmGroup / 2]*T
	for len(numbers) > 0 {
		group := numbers[:min(len(numbers), len(items))]
		numbers = numbers[len(group):]
		for i, number := range group {
			items[i] = a.At(number)
		}
		PrefetchAll(items[:len(group)])
	}
}
