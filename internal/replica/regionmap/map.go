// Package regionmap is one replica's region map, safe for concurrent use: the region tree,
// the size index that follows it, the log of routing changes, and snapshots.
//
// One goroutine applies the log: it calls Apply or Pass for every entry in order, and Snapshot and
// Restore between entries. Each entry publishes a frozen state, which any goroutine may read without a lock.
// The functions given to Apply and Read must not block, and must not call the Map. Size queries are
// refused until Run, or Step, has built the index.
package regionmap

import (
	"bufio"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/sizeindex"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Map is the region map at the last position applied.
type Map struct {
	// IsNews says whether what an entry does is to be logged, as it is by default. Set it before the first is applied.
	IsNews func(position uint64) bool

	// mu is for those who change the tree: whoever applies the log, and the sweeper. No reader takes it.
	mu       sync.Mutex
	tree     *regiontree.Tree
	changes  changeLog
	position uint64
	// snapshotted says that a snapshot has lately been closed.
	snapshotted bool
	// maxKept is maxKeptBytes, except in tests.
	maxKept uint64

	published slab.Epochs[state]
	// snapshot is the one that is open, if any.
	snapshot atomic.Pointer[Snapshot]

	logger  *slog.Logger
	index   *sizeindex.Index
	changed signal
	writer  Writer
	readers sync.Pool
	chores  wake.Signal
}

// state is the map at one position.
type state struct {
	regiontree.State
	position uint64
	changes  changeLog
}

// New returns an empty map at position 0. logger receives the audit's findings and mass evictions.
func New(logger *slog.Logger) *Map {
	m := &Map{IsNews: func(uint64) bool { return true }, logger: logger, chores: wake.NewSignal(), maxKept: maxKeptBytes, tree: regiontree.New()}
	m.index = sizeindex.New(m.pin, logger)
	m.readers.New = func() any { return new(Reader) }
	m.publish()
	return m
}

// pin is the index's Source.
func (m *Map) pin() sizeindex.Pinned {
	epoch := m.published.Pin()
	return sizeindex.Pinned{State: &epoch.State.State, Position: epoch.State.position, Pin: epoch}
}

func (m *Map) publish() (edits uint64) {
	s := state{State: m.tree.Freeze(), position: m.position, changes: m.changes}
	m.published.Publish(&s)
	return s.Edits()
}

// publishAndUnlock ends a change, and returns the bytes that are kept for readers of earlier states.
func (m *Map) publishAndUnlock(rerouted []uint64) (kept uint64) {
	m.changes.add(rerouted)
	news := !m.tree.Sweeping() && m.changes.seal(m.position)
	edits := m.publish()
	oldest, _ := m.published.Oldest()
	if kept = m.tree.Reclaim(&oldest.State); m.tree.Sweeping() || kept > followBytes && m.snapshot.Load() != nil {
		m.chores.Raise()
	}
	m.mu.Unlock()

	m.index.Applied(edits)
	if news {
		m.changed.raise()
	}
	return kept
}

// Guess fills in a hint for each report and each beat, for the Writer. Any goroutine may call it.
func (m *Map) Guess(reports []region.Report, hints []regiontree.Hint, beats []regiontree.Beat, beatHints []regiontree.Hint) {
	epoch := m.published.Pin()
	defer epoch.Unpin()
	epoch.State.Guess(reports, hints)
	epoch.State.GuessBeats(beats, beatHints)
}

// Writer changes the map during one log entry. The reports given to it must have passed
// region.Report.Validate or region.ValidatePieces, and are only borrowed.
type Writer struct {
	tree *regiontree.Tree
	// hasReset says that this entry has reset a range.
	hasReset bool
}

// Upgrade turns on the rules and the snapshot format of a cluster version, for good.
func (w *Writer) Upgrade(to regiontree.Rules) { w.tree.Upgrade(to) }

// Pace is the tree's.
func (w *Writer) Pace() { w.tree.Pace() }

// KeepTurns is the tree's.
func (w *Writer) KeepTurns() { w.tree.KeepTurns() }

// BoundMemory is the tree's.
func (w *Writer) BoundMemory() { w.tree.BoundMemory() }

// Visits is the tree's.
func (w *Writer) Visits() uint64 { return w.tree.Visits() }

// Reset makes the map forget the first regions and gaps of the valid range keys, or all of them.
func (w *Writer) Reset(keys region.Range) regiontree.Reset {
	done := w.tree.Reset(keys)
	w.hasReset = true
	return done
}

// Hinted judges and applies independent reports, short or full, in order, and fills in one verdict
// for each. hints are what Map.Guess gave for the reports, at any earlier position.
func (w *Writer) Hinted(reports []region.Report, hints []regiontree.Hint, verdicts []region.Verdict) {
	w.tree.Hinted(reports, hints, verdicts)
}

// Warmed is the tree's.
func (w *Writer) Warmed(reports []region.Report, hints []regiontree.Hint, verdicts []region.Verdict) {
	w.tree.Warmed(reports, hints, verdicts)
}

// Warm is the tree's, for beats.
func (w *Writer) Warm(hints []regiontree.Hint) {
	w.tree.Warm(hints)
	w.tree.WarmHistory(len(hints))
}

// WarmStores is the tree's.
func (w *Writer) WarmStores(ids []uint64) { w.tree.WarmStores(ids) }

// WarmGrounds is the tree's.
func (w *Writer) WarmGrounds(hints []regiontree.Hint) { w.tree.WarmGrounds(hints) }

// WarmReports is the tree's.
func (w *Writer) WarmReports(reports []region.Report, hints []regiontree.Hint) {
	w.tree.WarmReports(reports, hints)
}

// Plain is the tree's.
func (w *Writer) Plain(leader, seen uint64, beats []regiontree.Beat, hints []regiontree.Hint) (saved int) {
	return w.tree.Plain(leader, seen, beats, hints)
}

// Pieces judges and applies one split or merge, and fills in one verdict for each piece.
func (w *Writer) Pieces(pieces []region.Report, hints []regiontree.Hint, verdicts []region.Verdict) {
	w.tree.Pieces(pieces, hints, verdicts)
}

// Prepay is the tree's.
func (w *Writer) Prepay(pieces []region.Report, first int) { w.tree.Prepay(pieces, first) }

// LongSplit is Pieces for those that have been paid for. It returns how many had to be dealt with one by one.
func (w *Writer) LongSplit(pieces []region.Report, verdicts []region.Verdict) (singly int) {
	return w.tree.LongSplit(pieces, verdicts)
}

// Displaced returns the regions that this entry has taken from their leaders so far, and whether it has reset a range.
func (w *Writer) Displaced() (regions []region.Region, reset bool) {
	return w.tree.Displaced(), w.hasReset
}

// Pardon is the tree's.
func (w *Writer) Pardon(pardons func(*region.Report) bool) { w.tree.Pardon(pardons) }

// Amend returns the verdict to answer with, now that later reports of this entry have been applied.
func (w *Writer) Amend(r *region.Report, verdict region.Verdict) region.Verdict {
	return w.tree.Amend(r, verdict)
}

// Explain gives the grounds of a verdict passed during this entry: for an Outdated report what the
// map holds against it, which is lent until the Writer's next call, and for an Invalid one the cause.
func (w *Writer) Explain(r *region.Report, verdict region.Verdict) (held region.Span, cause error) {
	return w.tree.Explain(r, verdict)
}

// Apply moves the map to the entry at position, which the leader stamped with nowMillis. Readers
// see none of it meanwhile, and all of it once Apply returns. change may be nil. An entry without a stamp passes 0.
func (m *Map) Apply(position uint64, nowMillis int64, change func(*Writer)) {
	m.mu.Lock()
	m.changes.open(m.position)
	m.tree.Begin(position, nowMillis)
	if change != nil {
		m.writer.tree = m.tree
		change(&m.writer)
	}
	m.position = position
	evictions := m.tree.MassEvictions()
	m.boundKept(m.publishAndUnlock(m.tree.End()))
	for i := 0; i < len(evictions) && m.IsNews(position); i++ {
		by := &evictions[i].By
		m.logger.Warn(`one report evicted many regions; if it was wrong, stop its store and run "quarry reset-range"`,
			"evicted", evictions[i].Regions, "store", by.Leader, "region", by.ID, "version", by.Epoch.Version,
			"range", keytext.Range(by.Range), "position", position)
	}
	m.writer.hasReset = false
}

// MarkUnused says, between entries, that the IDs from first to last were never reported.
func (m *Map) MarkUnused(first, last uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree.MarkUnused(first, last)
}

// DepartedAbove returns, in order, the IDs above floor that have left the map and are remembered
// one by one. It takes long, and is meant for an upgrade.
func (m *Map) DepartedAbove(floor uint64) []uint64 {
	for swept := true; swept; {
		swept = m.sweep()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.tree.DepartedAbove(floor)
}

// Unconfirm marks every region, between entries, as one that no report has confirmed.
func (m *Map) Unconfirm() {
	for from, more := uint32(0), true; more; more = from != 0 {
		m.mu.Lock()
		from = m.tree.Unconfirm(from)
		m.boundKept(m.publishAndUnlock(nil))
	}
}

// Pass moves the map past an entry that it has no part in.
func (m *Map) Pass(position uint64) {
	m.mu.Lock()
	m.position = position
	m.publishAndUnlock(nil)
}

// Position returns the last position applied.
func (m *Map) Position() uint64 {
	epoch := m.published.Pin()
	defer epoch.Unpin()
	return epoch.State.position
}

// Restore replaces the whole map by a snapshot taken at position, and reads nothing past its end.
// Size queries are refused until the index has been built again, and an open Snapshot fails. On an
// error the map keeps its regions.
// It calls loaded once the snapshot has been read whole, and before any reader can see it.
func (m *Map) Restore(position uint64, snapshot *bufio.Reader, loaded func()) (err error) {
	m.index.Rebuild(func() {
		var tree *regiontree.Tree
		if tree, err = restoreTree(position, snapshot); err == nil {
			loaded()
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
	if s := m.snapshot.Load(); s != nil {
		s.Close()
	}
	m.mu.Lock()
	old := m.tree
	m.tree, m.position, m.changes = tree, tree.Position(), changeLog{completeAfter: tree.Position()}
	m.publish()
	for _, alone := m.published.Oldest(); !alone; _, alone = m.published.Oldest() {
		time.Sleep(readerPoll)
	}
	m.mu.Unlock()
	old.Free()
	m.changed.raise()
}

// PostponeIndex keeps a build of the index from starting while busy returns true. Call it before Run. Following a
// long replay would slow it down, and cost many times as much as one build at its end.
func (m *Map) PostponeIndex(busy func() bool) { m.index.Postponed = busy }

// Run sweeps after mass evictions, and builds the size index, keeps it fresh and audits it, until ctx ends.
func (m *Map) Run(ctx context.Context) {
	var chores sync.WaitGroup
	chores.Go(func() { m.runChores(ctx) })
	m.index.Run(ctx)
	chores.Wait()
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
	// IndexBacklog is at least the number of spans that the index has yet to reload.
	IndexBacklog int
	// AuditMismatches counts the times the index was found wrong, and rebuilt.
	AuditMismatches uint64
}

// Stats returns the map's figures.
func (m *Map) Stats() Stats {
	index := m.index.Stats()
	epoch := m.published.Pin()
	defer epoch.Unpin()
	s, total := &epoch.State, epoch.State.Total
	return Stats{
		Regions: total.Regions, Gaps: total.Gaps, Bytes: total.Bytes, Keys: total.Keys,
		Position: s.position, DepartedIDs: s.Departed, MemoryBytes: s.Bytes + index.Bytes,
		IndexReady: index.Ready, IndexPosition: index.Position, IndexBacklog: m.index.Backlog(&s.State),
		AuditMismatches: index.Mismatches,
	}
}
