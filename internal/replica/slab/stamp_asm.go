//go:build amd64 || arm64

package slab

// storeStamp stores a stamp after every earlier store, and before every later one. Go's atomic store would also wait
// for the earlier ones to finish.
//
//go:noescape
func storeStamp(stamp *uint64, value uint64)

// loadStamp loads a stamp after every earlier load, and before every later one.
//
//go:noescape
func loadStamp(stamp *uint64) uint64
