package writing

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
)

// bucketMicros are the histogram's upper bounds. One is the promised 20 ms.
var bucketMicros = [...]int64{
	250, 500, 750, 1000, 1500, 2000, 3000, 5000, 7500, 10_000, 15_000, 20_000, 50_000, 100_000, 250_000, 1_000_000, math.MaxInt64,
}

// histogram counts waits. Unlike a Prometheus histogram it takes a whole batch in one step.
type histogram struct {
	counts    [len(bucketMicros)]atomic.Uint64
	sumMicros atomic.Uint64
}

func (h *histogram) observe(wait time.Duration, count int) {
	bucket, _ := slices.BinarySearch(bucketMicros[:], wait.Microseconds())
	h.counts[bucket].Add(uint64(count))
	h.sumMicros.Add(uint64(wait.Microseconds()) * uint64(count))
}

func (h *histogram) total() (count, sumMicros uint64) {
	for i := range h.counts {
		count += h.counts[i].Load()
	}
	return count, h.sumMicros.Load()
}

// Latency returns the waits of reports since the replica started, from arrival to answer, and their sum.
func (s *Service) Latency() (buckets []*quarryv1.LatencyBucket, sumMicros uint64) {
	h := &s.latency
	buckets = make([]*quarryv1.LatencyBucket, len(bucketMicros))
	for i, upper := range bucketMicros {
		buckets[i] = &quarryv1.LatencyBucket{UpperMicros: upper, Count: h.counts[i].Load()}
	}
	return buckets, h.sumMicros.Load()
}
