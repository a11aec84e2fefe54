// Package state is everything that the replicas agree on: the region map, the stores, the counters
// behind IDs and timestamps, and what is kept for feeds. It is a function of the log alone.
// Each table is a package below this one. The machine locks them, and hands each its commands and its part of a snapshot.
//
// Call Apply for every log position in order, and Apply, Snapshot and Restore from one goroutine.
// Anything else may be called from any goroutine, and is as fresh as the last Apply: making a read
// linearizable is the caller's job.
//
// Replicas that have applied the same log answer alike, whichever snapshots they started from. So whatever a command reads
// must be in the snapshot, and a change to what one does needs a new cluster version.
//
// Entries are written at version 8 or 9. What is older comes only from stored data, and up to version 6 goes through legacy.go.
package state

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Machine is the replicated state.
type Machine struct {
	// Map is the region map. Its Run must be running for size queries to be answered.
	Map *regionmap.Map
	// Revoked is raised when LastRevocation may have risen.
	Revoked wake.Signal
	// Postpones may be set before the first Apply, by a caller that soon calls Complete for every Result.
	Postpones bool

	// mu guards tables against readers. The applying goroutine reads them without it.
	mu sync.RWMutex
	tables
	window window

	reportCount atomic.Uint64
	// publishedVersion is the tables' version, for other goroutines.
	publishedVersion atomic.Uint32
	// hidesMap says, for them too, that the cluster is closed and has claims.
	hidesMap       atomic.Bool
	lastRevocation atomic.Uint64

	ahead lookahead

	// The rest is working space for one entry. verdicts has the indexes of batch.Reports.
	prepared
	verdicts []region.Verdict
	breaks   []runBreak
	// The memory that so many beats and reports need has been fetched.
	warmedBeats, warmedReports int
	judged                     [1]region.Report
	unsaved                    []unsavedBeat
	unsavedInEntry             int
	// writer is set while the map changes, and explaining if the results are wanted.
	writer     *regionmap.Writer
	explaining bool
	// replyStart is where the answer to the present command starts in replies.
	replyStart int
	results    []Result
	replies    []byte
}

// Result is the outcome of one command.
type Result struct {
	Body []byte
	Err  error
	// Reports is how many reports the command held.
	Reports int
	// Singly counts the pieces of a long split that were dealt with one by one, which takes several times as long.
	Singly int
	// Searched counts the spans that a batch of reports had to visit beyond the usual, as wide ones do.
	Searched int
	rest     *postponed
}

// A report visits up to usualVisits spans, and any batch may visit as many as one of shortBatch reports.
const usualVisits, shortBatch = 8, 32

// New returns the state before the first log entry.
func New(logger *slog.Logger) *Machine {
	m := &Machine{Map: regionmap.New(logger), Revoked: wake.NewSignal()}
	m.tables = newTables(Version1, m.Map)
	return m
}

// Apply runs the entry at position, which may be empty. explain says that this process proposed it, and
// it then returns each command's result, valid until the next call. An error means that the entry cannot be read, so
// the replica must stop.
func (m *Machine) Apply(position uint64, entry []byte, explain bool) ([]Result, error) {
	if len(entry) == 0 {
		// Each leader's first entry is empty, and it will not finish an earlier one's split.
		m.staged = nil
		m.Map.Pass(position)
		return nil, nil
	}
	m.results, m.replies = spoil.Slice(m.results), wire.Recycle(m.replies)
	if err := m.read(position, entry); err != nil {
		return nil, fmt.Errorf("log entry %d cannot be applied: %w", position, err)
	}
	version, count := m.entryVersion, len(m.batch.Reports)
	if version != m.version {
		m.prepareForVersion(version, position)
		m.enterVersion(version)
	}
	clear(m.breaks)
	m.breaks, m.verdicts = m.breaks[:0], slices.Grow(m.verdicts[:0], count)[:count]
	m.results = slices.Grow(m.results, len(m.commands))[:len(m.commands)]
	s := rules.Step{Position: position, Version: version, Now: m.stamp}
	m.explaining = explain
	switch {
	case version <= LastLegacy:
		m.applyLegacy(s)
	case m.runOnTables(s):
		m.Map.Apply(position, s.Now, func(w *regionmap.Writer) { m.runOnMap(s, w) })
		m.holdForPostponed()
	default:
		m.Map.Pass(position)
	}
	if !explain {
		return nil, nil
	}
	return m.results, nil
}

// runOnTables runs the commands that leave the map alone, and checks reports against the tables. It reports whether any
// command is left for runOnMap. The tables go first, so orders see the map as it was before the entry.
func (m *Machine) runOnTables(s rules.Step) (forMap bool) {
	if m.feeds.Swept == 0 {
		m.mu.Lock()
		m.feeds.Begin(s.Now)
		m.mu.Unlock()
	}
	// Hear's atomic write would otherwise wait for each store's cache misses in turn.
	m.registry.Warm(m.named)
	for i := range m.commands {
		m.unwrapTry(s, &m.commands[i])
		c := &m.commands[i]
		if c.kind == Reports {
			m.checkReports(s, c)
			c.idsLeft = m.counters.NoteReportedIDs(m.batch.Reports[c.first:c.end])
			c.forMap, forMap = true, true
			continue
		}
		if c.kind == SplitPart {
			m.stagePart(s, c)
			c.forMap, forMap = true, true
			continue
		}
		m.mu.Lock()
		if before := m.handlings[c.kind].before; before != nil {
			before(m, s, c.payload)
			c.forMap, forMap = true, true
		} else {
			m.results[i] = m.run(s, c)
		}
		m.moveWindow(s, c, &m.results[i])
		m.publishClosure()
		m.mu.Unlock()
	}
	return forMap
}

// runOnMap runs the rest of an entry.
func (m *Machine) runOnMap(s rules.Step, w *regionmap.Writer) {
	m.writer, m.warmedBeats, m.warmedReports, m.unsavedInEntry = w, 0, 0, 0
	w.Upgrade(regiontree.Rules(s.Version))
	if s.Version >= Version8 {
		w.Pace()
	}
	if s.Version >= Version9 {
		w.KeepTurns()
		w.BoundMemory()
	}
	w.WarmStores(m.named)
	reports := 0
	for i := range m.commands {
		if c := &m.commands[i]; c.forMap {
			m.results[i] = m.run(s, c)
			reports += m.results[i].Reports
		}
	}
	m.reportCount.Add(uint64(reports))
	m.writer = nil
}

// run appends the command's reply to m.replies.
func (m *Machine) run(s rules.Step, c *command) (result Result) {
	m.replyStart = len(m.replies)
	switch {
	case c.kind == Reports:
		visits := m.writer.Visits()
		result = m.applyReports(s, c)
		result.Searched = max(int(m.writer.Visits()-visits)-usualVisits*max(result.Reports, shortBatch), 0)
	case c.kind == SplitPart:
		result = m.applyPart(s, c)
	case c.write != nil:
		result.Err = m.runOnce(s, c)
	default:
		result.Err = m.handlings[c.kind].run(m, s, c.payload)
	}
	if c.kind == Tick {
		m.writes.Expire(m.feeds.Uptime)
	}
	result.Body = m.replies[m.replyStart:]
	return result
}

// ReportCount returns how many reports this process has applied.
func (m *Machine) ReportCount() uint64 { return m.reportCount.Load() }
