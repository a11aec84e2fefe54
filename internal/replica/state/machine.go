// Package state is everything that the replicas agree on: the region map, the stores, the counters
// behind IDs and timestamps, and what is kept for feeds. It is a function of the log alone.
//
// Call Apply for every log position in order, and Apply, Snapshot and Restore from one goroutine.
// Anything else may be called from any goroutine, and is as fresh as the last Apply: making a read
// linearizable is the caller's job.
package state

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// Machine is the replicated state.
type Machine struct {
	// Map is the region map. Its Run must be running for size queries to be answered.
	Map *regionmap.Map

	// mu guards tables against readers. The applying goroutine reads them without it.
	mu sync.RWMutex
	tables

	// pardons is returnsDisplaced, which no entry need allocate.
	pardons func(*region.Report) bool

	reportCount atomic.Uint64
	// publishedVersion is the tables' version, for other goroutines.
	publishedVersion atomic.Uint32

	// The rest is working space for one entry. hints and verdicts have the indexes of batch.Reports.
	commands  []command
	batch     wire.ReportBatch
	hints     []regiontree.Hint
	verdicts  []region.Verdict
	breaks    []runBreak
	guardSpan region.Span
	// replyStart is where the answer to the present command starts in replies.
	replyStart int
	results    []Result
	replies    []byte
}

// tables is the state other than the map.
type tables struct {
	version Version
	counters
	stores storeTable
	feeds  feedTable
	orders orderTable
	writes pastWrites
	// opened is the rank at which the last lineage began.
	opened uint64
	ranks  ranks
	roll   rollTable
	// lastReset is the roll call that followed the last reset.
	lastReset uint64
	// ancestors are the IDs of the clusters that this one was restored from, oldest first. It is from version 5 on.
	ancestors []uint64
}

// Result is the outcome of one command.
type Result struct {
	Body []byte
	Err  error
	// Reports is how many reports the command held.
	Reports int
}

// New returns the state before the first log entry.
func New(logger *slog.Logger) *Machine {
	m := &Machine{Map: regionmap.New(logger), tables: newTables()}
	m.pardons = m.returnsDisplaced
	return m
}

func newTables() tables {
	return tables{version: Version1, ranks: ranks{}, stores: newStoreTable(), feeds: newFeedTable(), orders: newOrderTable(), writes: newPastWrites()}
}

// Apply runs the entry at position, which may be empty. If explain is set it returns each
// command's result, valid until the next call. An error means that the entry cannot be read, so
// the replica must stop.
func (m *Machine) Apply(position uint64, entry []byte, explain bool) ([]Result, error) {
	if len(entry) == 0 {
		m.Map.Pass(position)
		return nil, nil
	}
	version, now, commands, err := openEntry(entry)
	m.results, m.replies = spoil.Slice(m.results), wire.Recycle(m.replies)
	if err == nil {
		version = max(version, m.version)
		err = m.prepare(version, &commands)
	}
	if err != nil {
		return nil, fmt.Errorf("log entry %d cannot be applied: %w", position, err)
	}
	m.enterVersion(version)
	m.results = slices.Grow(m.results, len(m.commands))[:len(m.commands)]
	s := step{position: position, rank: add(m.opened, position), version: version, now: now, explain: explain}
	// The tables go first, without the tree's lock, so orders see the map as it was before the entry. Version 1
	// ends the map's rounds by the clock of any entry.
	if forMap := m.runOnTables(s); forMap || version == Version1 {
		m.changeMap(s)
	} else {
		m.Map.Pass(position)
	}
	if !explain {
		return nil, nil
	}
	return m.results, nil
}

// step is what the commands of one entry have in common.
type step struct {
	position uint64
	// rank orders registrations, and resumes of subscriptions, across forced recoveries.
	rank uint64
	// version is the cluster version in force.
	version Version
	now     int64
	// writer is set only for the commands that change the map.
	writer  *regionmap.Writer
	explain bool
	// timestamp is set for the commands that need "now" as a timestamp.
	timestamp region.Timestamp
}

// runOnTables runs the commands that leave the map alone, and checks reports against the tables. It
// reports whether any command is left for runOnMap.
func (m *Machine) runOnTables(s step) (forMap bool) {
	if m.feeds.sweepDue(s) {
		m.mu.Lock()
		m.feeds.sweepByClock(s.now)
		m.mu.Unlock()
	}
	for i := range m.commands {
		m.unwrapTry(s, &m.commands[i])
		switch c := &m.commands[i]; c.kind {
		case Reports:
			m.checkReports(s, c)
			forMap = true
		case ResetRange:
			m.beforeReset(s, c.payload)
			forMap = true
		default:
			m.mu.Lock()
			m.results[i] = m.run(s, c)
			m.mu.Unlock()
		}
	}
	return forMap
}

// changeMap runs the rest of an entry under the map's lock, and then tells the tables what that has taken from stores.
func (m *Machine) changeMap(s step) {
	var displaced []region.Region
	reset := false
	m.Map.Apply(s.position, s.now, func(w *regionmap.Writer) {
		s.writer = w
		m.runOnMap(s)
		displaced, reset = w.Displaced()
	})
	if len(displaced) > 0 || reset && s.version >= Version5 {
		m.noteDisplaced(displaced, reset)
	}
}

func (m *Machine) runOnMap(s step) {
	s.writer.Upgrade(regiontree.Rules(s.version))
	s.writer.Pardon(m.pardons)
	for i := range m.commands {
		if c := &m.commands[i]; c.kind == Reports || c.kind == ResetRange {
			m.results[i] = m.run(s, c)
		}
	}
}

// run appends the command's reply to m.replies.
func (m *Machine) run(s step, c *command) (result Result) {
	m.replyStart = len(m.replies)
	switch {
	case c.kind == Reports:
		result.Reports, result.Err = m.applyReports(s, c)
	case c.write != nil:
		result.Err = m.runOnce(s, c)
	default:
		result.Err = commandTable[c.kind].run(m, s, c.payload)
	}
	if c.kind == Tick {
		m.writes.expire(m.feeds.uptime)
	}
	result.Body = m.replies[m.replyStart:]
	return result
}

// message is a pointer to the protobuf message T.
type message[T any] interface {
	*T
	proto.Message
}

// runMessage runs a command whose payload and reply are protobuf messages.
func runMessage[Request any, Pointer message[Request], Response proto.Message](
	m *Machine, s step, payload []byte, handle func(step, Pointer) (Response, error),
) error {
	request := Pointer(new(Request))
	if err := proto.Unmarshal(payload, request); err != nil {
		return refusal.Invalid.If(err)
	}
	response, err := handle(s, request)
	if err == nil {
		m.replies, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(m.replies, response)
	}
	return err
}

// ReportCount returns how many reports this process has applied.
func (m *Machine) ReportCount() uint64 { return m.reportCount.Load() }
