// Package regionmap is one replica's region map, safe for concurrent use: the region tree behind
// its lock, the size index that follows it, the log of routing changes, and snapshots.
//
// One goroutine applies the log: it calls Apply or Pass for every entry in order, and Snapshot and
// Restore between entries. Any goroutine may read. The functions given to Apply and Read run under the
// tree's lock, so they must be short, must not block, and must not call the Map. Size queries are
// refused until Run, or Step, has built the index.
package regionmap

import (
	"bufio"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/sizeindex"
)

// Map is the region map at the last position applied.
type Map struct {
	// mu keeps a whole entry from those who need the tree at a log position: the index and snapshots.
	// reads keeps each report or split from Readers. Changing the tree or the changes takes both, mu first.
	mu      treeLock
	reads   readLock
	tree    *regiontree.Tree
	changes changeLog
	// position is ahead of the tree's after entries that were passed. It needs no lock for those.
	position atomic.Uint64

	logger  *slog.Logger
	index   *sizeindex.Index
	changed signal
	writer  Writer
	readers sync.Pool
	// detached wakes the sweeper.
	detached wake.Signal
}

// New returns an empty map at position 0. logger receives the audit's findings, mass evictions
// and resets.
func New(logger *slog.Logger) *Map {
	m := &Map{logger: logger, detached: wake.NewSignal(), tree: regiontree.New()}
	m.index = sizeindex.New(m.lend, logger)
	m.writer.reads = &m.reads
	m.readers.New = func() any { return &Reader{m: m} }
	return m
}

func (m *Map) lock() {
	m.mu.Lock()
	m.reads.Lock()
}

func (m *Map) unlock() {
	m.reads.Unlock()
	m.mu.Unlock()
}

func (m *Map) hold(read func(*regiontree.Tree)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	read(m.tree)
}

// lend is the index's Source.
func (m *Map) lend(read func(*regiontree.Tree)) (position uint64) {
	m.mu.Between(func() {
		read(m.tree)
		position = m.position.Load()
	})
	return position
}

// logChanges reports whether watchers have anything new to read.
func (m *Map) logChanges(rerouted []uint64) (news bool) {
	m.changes.add(rerouted)
	return !m.tree.Sweeping() && m.changes.seal(m.position.Load())
}

// Guess fills in a hint for each report, for Writer.Hinted. It is for the goroutine that applies the log.
func (m *Map) Guess(reports []region.Report, hints []regiontree.Hint) {
	m.hold(func(t *regiontree.Tree) { t.Guess(reports, hints) })
}

// stepReports is how many heartbeats are applied between two looks for waiting Readers.
const stepReports = 128

// Writer changes the map during one log entry. The reports given to it must have passed
// region.Report.Validate or region.ValidatePieces, and are only borrowed.
type Writer struct {
	tree  *regiontree.Tree
	reads *readLock
	// resets are this entry's, to be logged once the lock is free.
	resets []regiontree.Reset
}

// Upgrade turns on the rules and the snapshot format of a cluster version, for good.
func (w *Writer) Upgrade(to regiontree.Rules) { w.tree.Upgrade(to) }

// Reset makes the map forget the first regions and gaps of the valid range keys, or all of them.
func (w *Writer) Reset(keys region.Range) regiontree.Reset {
	done := w.tree.Reset(keys)
	w.resets = append(w.resets, done)
	return done
}

// Hinted judges and applies independent reports, short or full, in order, and fills in one verdict
// for each. hints are what Map.Guess gave for the reports, at any earlier position.
func (w *Writer) Hinted(reports []region.Report, hints []regiontree.Hint, verdicts []region.Verdict) {
	for start := 0; start < len(reports); start += stepReports {
		w.reads.Yield()
		w.tree.Hinted(reports[start:min(start+stepReports, len(reports))], hints[start:], verdicts[start:])
	}
}

// Pieces judges and applies one split or merge, and fills in one verdict for each piece.
func (w *Writer) Pieces(pieces []region.Report, verdicts []region.Verdict) {
	w.reads.Yield()
	w.tree.Pieces(pieces, verdicts)
}

// Displaced returns the regions that this entry has taken from their leaders so far, and whether it has reset a range.
func (w *Writer) Displaced() (regions []region.Region, reset bool) {
	return w.tree.Displaced(), len(w.resets) > 0
}

// Pardon is the tree's.
func (w *Writer) Pardon(pardons func(*region.Report) bool) { w.tree.Pardon(pardons) }

// Amend returns the verdict to answer with, now that later reports of this entry have been applied.
func (w *Writer) Amend(r *region.Report, verdict region.Verdict) region.Verdict {
	return w.tree.Amend(r, verdict)
}

// Explain gives the grounds of a verdict passed during this entry: for an Outdated report a copy
// of what the map holds against it, and for an Invalid one the cause.
func (w *Writer) Explain(r *region.Report, verdict region.Verdict) (held region.Span, cause error) {
	return w.tree.Explain(r, verdict)
}

// Apply moves the map to the entry at position, which the leader stamped with nowMillis. Readers
// may see its first reports meanwhile, but never part of a split. change may be nil. An entry without a stamp passes 0.
func (m *Map) Apply(position uint64, nowMillis int64, change func(*Writer)) {
	m.lock()
	m.changes.open(m.position.Load())
	m.tree.Begin(position, nowMillis)
	if change != nil {
		m.writer.tree = m.tree
		change(&m.writer)
	}
	m.position.Store(position)
	news := m.logChanges(m.tree.End())
	backlog, evictions := m.tree.Backlog(), m.tree.MassEvictions()
	if m.tree.Sweeping() {
		m.detached.Raise()
	}
	m.unlock()

	m.index.Applied(backlog)
	if news {
		m.changed.raise()
	}
	for i := range evictions {
		by := &evictions[i].By
		m.logger.Warn(`one report evicted many regions; if it was wrong, stop its store and run "quarry reset-range"`,
			"evicted", evictions[i].Regions, "store", by.Leader, "region", by.ID, "version", by.Epoch.Version,
			"range", keytext.Range(by.Range), "position", position)
	}
	for _, done := range m.writer.resets {
		m.logger.Warn("an administrator reset a range", "evicted", done.Regions, "range", keytext.Range(done.Range), "position", position)
	}
	m.writer.resets = nil
}

// MarkUnused says, between entries, that the IDs from first to last were never reported.
func (m *Map) MarkUnused(first, last uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree.MarkUnused(first, last)
}

// Pass moves the map past an entry that it has no part in, without taking the tree's lock.
func (m *Map) Pass(position uint64) {
	m.position.Store(position)
	m.index.Passed()
}

// Position returns the last position applied. It takes no lock.
func (m *Map) Position() uint64 { return m.position.Load() }

// Restore replaces the whole map by a snapshot taken at position, and reads nothing past its end.
// Size queries are refused until the index has been built again, and an open Snapshot fails. On an
// error the map keeps its regions.
func (m *Map) Restore(position uint64, snapshot *bufio.Reader) (err error) {
	m.index.Rebuild(func() {
		var tree *regiontree.Tree
		if tree, err = regiontree.Restore(position, snapshot); err == nil {
			m.replace(tree)
		}
	})
	return err
}

// Close empties the map and releases its memory, which the garbage collector does not do. Calls
// that are still under way are safe, but see an empty map at position 0.
func (m *Map) Close() {
	m.index.Rebuild(func() { m.replace(regiontree.New()) })
}

func (m *Map) replace(tree *regiontree.Tree) {
	m.lock()
	old := m.tree
	m.tree, m.changes = tree, changeLog{completeAfter: tree.Position()}
	m.position.Store(tree.Position())
	m.unlock()
	old.Free()
	m.changed.raise()
}

// Run sweeps after mass evictions, and builds the size index, keeps it fresh and audits it, until ctx ends.
func (m *Map) Run(ctx context.Context) {
	var sweeper sync.WaitGroup
	sweeper.Go(func() { m.runSweeper(ctx) })
	m.index.Run(ctx)
	sweeper.Wait()
}

// Step stands in for Run where no goroutine is wanted. It does a little of the sweeping or of the
// index's build and returns true, or publishes the applied position and returns false.
func (m *Map) Step() (more bool) { return m.sweep() || m.index.Step() }

// Stats describes a map.
type Stats struct {
	Regions, Gaps uint64
	// Bytes and Keys are the totals of all regions. They fall gradually after a mass eviction.
	Bytes, Keys uint64
	// Position is the last position applied.
	Position uint64
	// DepartedIDs counts the tombstones of IDs that have left the map, and the runs of older ones.
	DepartedIDs int
	// MemoryBytes is what the tree and the index take, most of it outside the Go heap.
	MemoryBytes int

	// IndexReady says that size queries are answered, at IndexPosition.
	IndexReady    bool
	IndexPosition uint64
	// IndexBacklog is the number of spans that the index has yet to reload.
	IndexBacklog int
	// AuditMismatches counts the times the index was found wrong, and rebuilt.
	AuditMismatches uint64
}

// Stats returns the map's figures.
func (m *Map) Stats() Stats {
	index := m.index.Stats()
	m.mu.RLock()
	defer m.mu.RUnlock()
	total := m.tree.Total()
	return Stats{
		Regions: total.Regions, Gaps: total.Gaps, Bytes: total.Bytes, Keys: total.Keys,
		Position: m.position.Load(), DepartedIDs: m.tree.Departed(), MemoryBytes: m.tree.Bytes() + index.Bytes,
		IndexReady: index.Ready, IndexPosition: index.Position, IndexBacklog: index.Backlog,
		AuditMismatches: index.Mismatches,
	}
}
