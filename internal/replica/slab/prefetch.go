package slab

import "unsafe"

// Prefetch has the processor fetch an item while the caller goes on. Work on scattered items is
// cache misses and little else, and these overlap only if a tight loop asks for many items before any is
// used: on a virtual machine even a prefetch waits for its page's address to be translated.
func Prefetch[T any](item *T) { prefetch(unsafe.Pointer(item), unsafe.Sizeof(*item)) }

// PrefetchBytes is Prefetch for a run of bytes.
func PrefetchBytes(b []byte) { prefetch(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }

// PrefetchAll is Prefetch for many items of up to 128 bytes. With no other work between them, more of their misses overlap.
func PrefetchAll[T any](items []*T) {
	if len(items) > 0 {
		prefetchAll(unsafe.Pointer(&items[0]), len(items), unsafe.Sizeof(*items[0])-1)
	}
}
