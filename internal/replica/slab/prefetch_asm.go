//go:build amd64 || arm64

package slab

import "unsafe"

// prefetch asks for the cache lines of size bytes. Go has no intrinsic for it.
//
//go:noescape
func prefetch(from unsafe.Pointer, size uintptr)

// prefetchAll asks for the bytes from 0 to last after each of count pointers. last is below 128, and count above 0.
//
//go:noescape
func prefetchAll(pointers unsafe.Pointer, count int, last uintptr)

// prefetchToWrite is prefetch that also takes the lines from other cores. size is above 0.
//
//go:noescape
func prefetchToWrite(from unsafe.Pointer, size uintptr)
