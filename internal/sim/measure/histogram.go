package measure

import (
	"math"
	"math/bits"
	"time"
)

// A histogram has 2^precision buckets for each doubling of microseconds.
const precision = 7

// Histogram counts waits. The zero value is empty.
type Histogram struct {
	Buckets []uint64
	// Endless counts the waits that never ended.
	Endless uint64
	Longest time.Duration
}

func bucketOf(wait time.Duration) int {
	micros := uint64(wait / time.Microsecond)
	shift := max(bits.Len64(micros)-precision-1, 0)
	return shift<<precision + int(micros>>shift)
}

func bucketEnd(bucket int) time.Duration {
	shift := max(bucket>>precision-1, 0)
	return time.Duration(bucket-shift<<precision+1) << shift * time.Microsecond
}

// Add counts a wait, which may be Never, weight times.
func (h *Histogram) Add(wait time.Duration, weight uint64) {
	if wait == Never {
		h.Endless += weight
		return
	}
	bucket := bucketOf(max(wait, 0))
	h.grow(bucket + 1)
	h.Buckets[bucket] += weight
	h.Longest = max(h.Longest, wait)
}

func (h *Histogram) grow(buckets int) {
	if missing := buckets - len(h.Buckets); missing > 0 {
		h.Buckets = append(h.Buckets, make([]uint64, missing)...)
	}
}

// Merge adds all of other's waits.
func (h *Histogram) Merge(other *Histogram) {
	h.grow(len(other.Buckets))
	for i, count := range other.Buckets {
		h.Buckets[i] += count
	}
	h.Endless += other.Endless
	h.Longest = max(h.Longest, other.Longest)
}

// Count returns the number of waits, the endless ones included.
func (h *Histogram) Count() uint64 {
	total := h.Endless
	for _, count := range h.Buckets {
		total += count
	}
	return total
}

// Quantile returns the wait that the share q of all waits did not exceed. It errs upwards, by under
// 1%, so that no limit holds through rounding. It is 0 for an empty histogram, and may be Never.
func (h *Histogram) Quantile(q float64) time.Duration {
	rank := uint64(math.Ceil(q * float64(h.Count())))
	if rank == 0 {
		return 0
	}
	for bucket, count := range h.Buckets {
		if count >= rank {
			return min(bucketEnd(bucket), h.Longest)
		}
		rank -= count
	}
	return Never
}
