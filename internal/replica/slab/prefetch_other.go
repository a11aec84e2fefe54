//go:build !amd64 && !arm64

package slab

import "unsafe"

func prefetch(unsafe.Pointer, uintptr) {}

func prefetchAll(unsafe.Pointer, int, uintptr) {}

func prefetchToWrite(unsafe.Pointer, uintptr) {}
