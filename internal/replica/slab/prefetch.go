package slab

import "unsafe"

// Prefetch has the processor fetch an item while the caller goes on. Work on scattered items is
// cache misses and little else, and these overlap only if a tight loop asks for many items before any is
// used: on a virtual machine even a prefetch waits for its page's address to be translated.
func Prefetch[T any](item *T) { prefetch(unsafe.Pointer(item), unsafe.Sizeof(*item)) }

// PrefetchBytes is Prefetch for a run of bytes.
func PrefetchBytes(b []byte) { prefetch(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }
