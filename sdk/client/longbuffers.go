package client

import (
	"slices"

	"quarry.example/quarry/region"
)

// longBuffer keeps the memory of one long split for the next, in the whole process. Megabytes that are fresh from
// the system can take longer to touch than the replicas take to save the split, and a sync.Pool would have let them go by then.
type longBuffer[T any] struct {
	// It is for lengths over least, and has room for size.
	least, size int
	kept        chan []T
}

func newLongBuffer[T any](least, size int) longBuffer[T] {
	return longBuffer[T]{least, size, make(chan []T, 1)}
}

// Together these take 7 MiB.
var (
	longReports = newLongBuffer[queued](keptReports, region.MaxPieces+keptReports)
	longAnswers = newLongBuffer[Answer](keptReports, region.MaxPieces)
	longBody    = newLongBuffer[byte](frameBytes, 2<<20)
)

// grow is slices.Grow.
func (l *longBuffer[T]) grow(buf []T, more int) []T {
	if wanted := len(buf) + more; more <= l.least || wanted <= cap(buf) || wanted > l.size {
		return slices.Grow(buf, more)
	}
	var long []T
	select {
	case long = <-l.kept:
	default:
	}
	if cap(long) < len(buf)+more {
		long = make([]T, 0, l.size)
	}
	return append(long, buf...)
}

// keep takes a buffer that is done with, and has nothing past its length.
func (l *longBuffer[T]) keep(buf []T) {
	if cap(buf) <= l.size/2 || cap(buf) > l.size {
		return
	}
	clear(buf)
	select {
	case l.kept <- buf[:0]:
	default:
	}
}
