//go:build !amd64 && !arm64

package slab

import "sync/atomic"

// Two atomic writes in a row, each of which also reads, keep what precedes them from what follows.

func storeStamp(stamp *uint64, value uint64) {
	atomic.SwapUint64(stamp, value)
	atomic.AddUint64(stamp, 0)
}

func loadStamp(stamp *uint64) uint64 {
	atomic.AddUint64(stamp, 0)
	return atomic.AddUint64(stamp, 0)
}
