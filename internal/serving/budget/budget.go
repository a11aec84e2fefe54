// Package budget bounds what a server's readers take of its cores, memory, bandwidth and file
// descriptors, and divides that fairly among them. Writes never wait for it.
//
// Each connection is a Client. Each piece of read work, decoding and encoding included, is a Job, and
// a few workers do the jobs in rounds, in turn by party and client. A client calls Admit before it receives a
// large request, and Owe for each answer until that has been written. One that holds memory and makes
// no progress is disconnected once others need the memory. The owner runs Run, and calls SetShares as
// its write load changes.
package budget

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"quarry.example/quarry/internal/fairshare"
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

// Stats counts what a Budget has done.
type Stats struct {
	// Refusals counts reads that waited too long, and Evictions connections that were closed.
	Refusals, Evictions uint64
	// Waiting is how many reads await their turn, and AnswerBytes how much awaits writing.
	Waiting, AnswerBytes int
}

// Budget is one server's.
type Budget struct {
	limits Limits
	work   func([]*Job)
	// cpuTimeOf is the function of that name, unless the time is simulated.
	cpuTimeOf func(work func()) time.Duration
	requests  Room
	accepts   *rate.Limiter

	mu        sync.Mutex
	lanes     [2]lane
	stats     Stats
	congested func() bool
	// readers and writers hold the open connections.
	readers, writers map[*Client]struct{}
	// parties has those of the holders that are connected, and some more. swept is how many were left when those were last dropped.
	parties map[fairshare.Claimant]*party
	swept   int
	own     party
	// openBytes is what the readers take, and writerBytes the writers.
	openBytes, writerBytes int
	// crowdedUntil is a second after a connection was last closed to make room.
	crowdedUntil time.Time
}

// New returns a budget that does no job until SetShares is called. work does the jobs of one round,
// on several goroutines at once. It must not wait for the network.
func New(limits Limits, work func([]*Job)) *Budget {
	b := &Budget{
		limits: limits, work: work, cpuTimeOf: cpuTimeOf, accepts: rate.NewLimiter(crowdedAccepts, crowdedAccepts/20),
		readers: map[*Client]struct{}{}, writers: map[*Client]struct{}{},
		parties: map[fairshare.Claimant]*party{}, own: party{own: true},
	}
	b.lanes[small].answerLimit, b.lanes[large].answerLimit = 2*limits.AnswerBytes, limits.AnswerBytes
	return b
}

// SetShares sets how many cores small jobs may use, and how many large ones may.
func (b *Budget) SetShares(smallCores, largeCores float64) {
	b.mu.Lock()
	defer b.unlock()
	b.lanes[small].cores, b.lanes[large].cores = smallCores, largeCores
}

// YieldWhile has readers get much less than their shares whenever congested, unless it is nil, reports true.
func (b *Budget) YieldWhile(congested func() bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.congested = congested
}

// Stats returns the figures as they are now.
func (b *Budget) Stats() Stats {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stats.Waiting = b.lanes[small].jobs + b.lanes[large].jobs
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
