// Package parallel shares a job of well under a millisecond between a few cores.
//
// The caller divides the job into parts that may run in any order, or at once.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxHelpers leaves most of a replica's cores to its connections.
const maxHelpers = 2

// For calls do with each number below parts, and returns when all the calls have. Waking a core can
// take longer than the job, so the caller works too, and waits for no helper that has yet to begin.
func For(parts int, do func(part int)) {
	if parts <= 1 {
		InTurn(parts, do)
		return
	}
	var (
		taken atomic.Int64
		left  sync.WaitGroup
	)
	left.Add(parts)
	work := func() {
		for part := int(taken.Add(1)); part <= parts; part = int(taken.Add(1)) {
			do(part - 1)
			left.Done()
		}
	}
	for range min(parts-1, runtime.GOMAXPROCS(0)/2, maxHelpers) {
		go work()
	}
	work()
	left.Wait()
}

// InTurn is For without helpers, for a job that is too short to share.
func InTurn(parts int, do func(part int)) {
	for part := range parts {
		do(part)
	}
}
