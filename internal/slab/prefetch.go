package slab

import "unsafe"

// Prefetch has the processor fetch an item while the caller goes on. Work on scattered items is
// cache misses and little else, so asking for them well before their use makes it several times faster.
func Prefetch[T any](item *T) { prefetch(unsafe.Pointer(item), unsafe.Sizeof(*item)) }

// PrefetchBytes is Prefetch for a run of bytes.
func PrefetchBytes(b []byte) { prefetch(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }
