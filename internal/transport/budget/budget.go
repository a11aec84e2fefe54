// Package budget bounds what a server's readers take of its cores, memory, bandwidth and file
// descriptors, and divides that fairly among them. Writes never wait for it.
//
// Each connection is a Client. It takes a Turn for each piece of read work, decoding and encoding
// included, calls Admit before it receives a large request, and calls Owe for each answer until
// that has been written. A client that holds memory and makes no progress is disconnected once
// others need the memory. The owner runs Run, and calls SetShares as its write load changes.
package budget

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// Limits are the fixed bounds of a Budget.
type Limits struct {
	// Connections is the most that may be open.
	Connections int
	// OpenBytes is for readers' connections and calls, RequestBytes for large requests, and
	// AnswerBytes for answers that have yet to be written.
	OpenBytes, RequestBytes, AnswerBytes int
	// Stall is how long a client may hold memory that others need, without progress.
	Stall time.Duration
}

// Share is what one lane may use.
type Share struct {
	// Turns is how many may be under way at once.
	Turns int
	// Cores is how many seconds of work may be charged in a second, or 0 for any number.
	Cores float64
	// Burst is for how long an unused share is saved up.
	Burst time.Duration
}

// Stats counts what a Budget has done.
type Stats struct {
	// Refusals counts reads that waited too long, and Evictions connections that were closed.
	Refusals, Evictions uint64
	// Waiting is how many reads await their turn, and AnswerBytes how much awaits writing.
	Waiting, AnswerBytes int
}

// Budget is one server's.
type Budget struct {
	limits   Limits
	began    time.Time
	requests *semaphore.Weighted
	accepts  *rate.Limiter

	mu    sync.Mutex
	lanes [2]lane
	stats Stats
	// readers and writers hold the open connections.
	readers, writers map[*Client]struct{}
	openBytes        int
	// admitting counts those who wait for room for a request.
	admitting int
	// crowdedUntil is a second after a connection was last closed to make room.
	crowdedUntil time.Duration
}

// New returns a budget that grants no turn until SetShares is called.
func New(limits Limits) *Budget {
	b := &Budget{
		limits: limits, began: time.Now(), requests: semaphore.NewWeighted(int64(limits.RequestBytes)),
		accepts: rate.NewLimiter(crowdedAccepts, crowdedAccepts/20),
		readers: map[*Client]struct{}{}, writers: map[*Client]struct{}{},
	}
	b.lanes[small] = lane{answerLimit: 2 * limits.AnswerBytes}
	b.lanes[large] = lane{answerLimit: limits.AnswerBytes}
	return b
}

func (b *Budget) now() time.Duration { return time.Since(b.began) }

// SetShares sets what small reads may use, and what large ones may.
func (b *Budget) SetShares(smallShare, largeShare Share) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lanes[small].Share, b.lanes[large].Share = smallShare, largeShare
	b.dispatchAll(b.now())
}

// Stats returns the figures as they are now.
func (b *Budget) Stats() Stats {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.stats
}

// Run disconnects stalled clients until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	for tick := time.Tick(b.limits.Stall / 8); ; {
		select {
		case <-tick:
			b.evictStalled()
		case <-ctx.Done():
			return
		}
	}
}
