// Package sizeindex answers questions about the sizes of key ranges from a copy of the regions' sizes, which has
// subtree sums and a lock of its own, so that no query can delay a report. It shares the tree's frozen keys.
//
// A worker follows the tree's dirty set. It reloads the current state of each dirty slot, with no lock of
// the tree's, and publishes only states that the tree really had: every answer is
// exact for the log position that it names. A slow audit compares the two, and rebuilds on a mismatch.
//
// The caller either runs Run, or calls Step and Audit itself; calls Applied after
// every log entry; and replaces the tree only inside Rebuild. Everything may be called concurrently.
package sizeindex

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// ErrNotReady refuses a query while the index is being built.
var ErrNotReady = errors.New("the size index is being built")

// Source gives the index the tree's latest state.
type Source func() Pinned

// Pinned is the tree's state at a log position, which is kept until it is unpinned.
type Pinned struct {
	*regiontree.State
	Position uint64
	Pin      interface{ Unpin() }
}

// Index is the size index of one tree.
type Index struct {
	// Postponed, if set before Run, keeps that from starting a build while it returns true.
	Postponed func() bool

	source Source
	logger *slog.Logger

	// mu guards sums, which is nil while the index is not ready. The worker holds it from the first
	// change after one published state until the next.
	mu   sync.RWMutex
	sums *sums

	// published is readable without mu, so that waiting for it delays nobody.
	published atomic.Pointer[publication]
	// wanted says that a query is waiting for the next publication.
	wanted atomic.Bool
	wake   wake.Signal

	// working admits one of Step, Audit and Rebuild at a time.
	working sync.Mutex
	// draft is the index being built.
	draft *sums

	// followed is the tree's count of edits, as far as the worker has come.
	followed   atomic.Uint64
	bytes      atomic.Int64
	mismatches atomic.Uint64
}

// publication is the state of the index as queries see it.
type publication struct {
	progress
	// replaced is closed by the next publication.
	replaced chan struct{}
}

// progress is how far an index has come.
type progress struct {
	ready bool
	// storeTotals says that those are right too. They trail the sums while a mass eviction is swept.
	storeTotals bool
	position    uint64
}

// progress is zero for nil.
func (s *sums) progress() progress {
	if s == nil {
		return progress{}
	}
	return progress{ready: true, storeTotals: !s.from.Sweeping, position: s.from.Position}
}

func (p progress) reaches(least progress) bool {
	return p.ready && p.position >= least.position && (p.storeTotals || !least.storeTotals)
}

// Stats describes an index.
type Stats struct {
	Ready bool
	// Position is the published log position.
	Position uint64
	// Bytes is the memory in use.
	Bytes int
	// Mismatches counts the audit's findings.
	Mismatches uint64
}

// New returns an index that is not yet built.
func New(source Source, logger *slog.Logger) *Index {
	x := &Index{source: source, logger: logger, wake: wake.NewSignal(), Postponed: func() bool { return false }}
	x.published.Store(&publication{replaced: make(chan struct{})})
	return x
}

// Stats returns the index's figures without waiting for anything.
func (x *Index) Stats() Stats {
	p := x.published.Load()
	return Stats{Ready: p.ready, Position: p.position, Bytes: int(x.bytes.Load()), Mismatches: x.mismatches.Load()}
}

// Backlog returns at least how many spans of a state the index has yet to load.
func (x *Index) Backlog(state *regiontree.State) int {
	return int(min(state.Edits()-min(x.followed.Load(), state.Edits()), state.Total.Regions+state.Total.Gaps))
}

// Applied tells the index that its Source has a later state, with this count of edits. It
// never blocks. Waking the worker costs more than a few heartbeats do, so it does that only for a
// waiting query or many dirty slots.
func (x *Index) Applied(edits uint64) {
	worthwhile := edits-x.followed.Load() >= wakeSlots || x.wanted.Load()
	if !x.published.Load().ready {
		worthwhile = !x.Postponed()
	}
	if worthwhile {
		x.wake.Raise()
	}
}

func (x *Index) publish(s *sums) {
	if p := x.published.Load(); p.progress != s.progress() {
		// Cleared first: a query that sets it afterwards is either woken below or leaves it set.
		x.wanted.Store(false)
		x.published.Store(&publication{progress: s.progress(), replaced: make(chan struct{})})
		close(p.replaced)
	}
}

// Await returns once minPosition is published, and with storeTotals once the stores' totals are right too.
func (x *Index) Await(ctx context.Context, minPosition uint64, storeTotals bool) error {
	_, err := x.read(ctx, progress{position: minPosition, storeTotals: storeTotals}, func(*sums) {})
	return err
}

// read calls query on a state that reaches least, and returns that state's position. It
// consults ctx only if it has to wait.
func (x *Index) read(ctx context.Context, least progress, query func(*sums)) (uint64, error) {
	for {
		p := x.published.Load()
		if !p.ready {
			return 0, ErrNotReady
		}
		if p.reaches(least) {
			if position, ok := x.tryRead(least, query); ok {
				return position, nil
			}
			continue
		}
		x.wanted.Store(true)
		x.wake.Raise()
		select {
		case <-p.replaced:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// tryRead fails only if the index has changed since the caller looked.
func (x *Index) tryRead(least progress, query func(*sums)) (position uint64, ok bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if !x.sums.progress().reaches(least) {
		return 0, false
	}
	query(x.sums)
	return x.sums.from.Position, true
}
