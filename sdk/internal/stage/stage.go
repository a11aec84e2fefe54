// Package stage measures the steps that a write passes through, so that a slow second can be traced to one of them.
//
// A stage does one piece of work at a time. At 80% busy it takes four times a stall's length to work that off, so its
// busy share says how near it is to its limit, even on a machine whose latencies are noise.
package stage

import (
	"math"
	"slices"
	"sync"
	"time"
)

// History is how many seconds a Meter keeps.
const History = 64

// BoundMicros are the upper bounds of the buckets in which a Meter counts pieces of work: 10 µs, and each a quarter more, up to 5 s.
var BoundMicros = func() (bounds [61]int64) {
	for i := range bounds {
		bounds[i] = int64(10 * math.Pow(1.25, float64(i)))
	}
	bounds[len(bounds)-1] = math.MaxInt64
	return bounds
}()

// Second describes the work that ended in one second.
type Second struct {
	Unix int64
	Busy time.Duration
	// Slowest is the longest that one piece took, with its wait for the stage.
	Slowest time.Duration
}

// Meter is one stage's. The zero value is ready, and its methods are safe for concurrent use.
type Meter struct {
	mu      sync.Mutex
	busy    time.Duration
	seconds [History]Second
	pieces  [len(BoundMicros)]uint64
}

// Record notes a piece of work that has just ended.
func (m *Meter) Record(waited, worked time.Duration) {
	unix := time.Now().Unix()
	bucket, _ := slices.BinarySearch(BoundMicros[:], (waited + worked).Microseconds())
	m.mu.Lock()
	defer m.mu.Unlock()
	second := &m.seconds[uint64(unix)%History]
	if second.Unix != unix {
		*second = Second{Unix: unix}
	}
	m.busy += worked
	m.pieces[bucket]++
	second.Busy += worked
	second.Slowest = max(second.Slowest, waited+worked)
}

// Read returns how long the stage has been busy in all, and its recent seconds that had any work, oldest first.
func (m *Meter) Read() (busy time.Duration, recent []Second) {
	now := time.Now().Unix()
	m.mu.Lock()
	defer m.mu.Unlock()
	for unix := now - History + 1; unix <= now; unix++ {
		if second := m.seconds[uint64(unix)%History]; second.Unix == unix {
			recent = append(recent, second)
		}
	}
	return m.busy, recent
}

// Pieces counts all pieces of work by how long they took, with their wait for the stage.
func (m *Meter) Pieces() [len(BoundMicros)]uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.pieces
}

// Named is a Meter with the name under which it is published.
type Named struct {
	Name string
	*Meter
}
