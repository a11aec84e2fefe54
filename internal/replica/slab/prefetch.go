package slab

import "unsafe"

// Prefetch has the processor fetch some items while the caller goes on. Work on scattered items is
// cache misses and little else, and these overlap only if a tight loop asks for many items before any is
// used: on a virtual machine even a prefetch waits for its page's address to be translated.
func Prefetch[T any](items []T) {
	prefetch(unsafe.Pointer(unsafe.SliceData(items)), uintptr(len(items))*unsafe.Sizeof(items[0]))
}

// PrefetchToWrite is Prefetch that also takes the items from the caches of other cores.
func PrefetchToWrite[T any](items []T) {
	if len(items) > 0 {
		prefetchToWrite(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}

// PrefetchAll is Prefetch for many items of up to 128 bytes. With no other work between them, more of their misses overlap.
func PrefetchAll[T any](items []*T) {
	if len(items) > 0 {
		prefetchAll(unsafe.Pointer(&items[0]), len(items), unsafe.Sizeof(*items[0])-1)
	}
}
