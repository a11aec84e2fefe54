//go:build amd64 || arm64

package slab

import "unsafe"

// prefetch asks for the cache lines of size bytes. Go has no intrinsic for it.
//
//go:noescape
func prefetch(from unsafe.Pointer, size uintptr)
