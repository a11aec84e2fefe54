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
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/internal/regionmap"
	"quarry.example/quarry/internal/regiontree"
	"quarry.example/quarry/internal/wire"
	"quarry.example/quarry/region"
)

// Machine is the replicated state.
type Machine struct {
	// Map is the region map. Its Run must be running for size queries to be answered.
	Map *regionmap.Map

	// mu guards tables against readers. The applying goroutine reads them without it.
	mu sync.RWMutex
	tables

	reportCount atomic.Uint64

	// The rest is working space for one entry. hints and verdicts have the indexes of batch.Reports.
	commands []command
	batch    wire.ReportBatch
	hints    []regiontree.Hint
	verdicts []region.Verdict
	judge    judge
	results  []Result
	replies  []byte
}

// tables is the state other than the map.
type tables struct {
	lastID        uint64
	lastTimestamp region.Timestamp
	stores        storeTable
	feeds         feedTable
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
	return &Machine{Map: regionmap.New(logger), tables: newTables()}
}

func newTables() tables { return tables{stores: newStoreTable(), feeds: newFeedTable()} }

// Apply runs the entry at position, which may be empty. If explain is set it returns each
// command's result, valid until the next call. An error means that the entry cannot be read, so
// the replica must stop.
func (m *Machine) Apply(position uint64, entry []byte, explain bool) ([]Result, error) {
	if len(entry) == 0 {
		m.Map.Apply(position, 0, nil)
		return nil, nil
	}
	now, commands, err := openEntry(entry)
	m.results, m.replies = m.results[:0], wire.Recycle(m.replies)
	if err == nil {
		err = m.prepare(&commands)
	}
	if err != nil {
		return nil, fmt.Errorf("log entry %d cannot be applied: %w", position, err)
	}
	m.Map.Apply(position, now, func(w *regionmap.Writer) {
		m.runAll(step{position: position, now: now, writer: w, explain: explain})
	})
	return m.results, nil
}

// step is what the commands of one entry have in common.
type step struct {
	position uint64
	now      int64
	writer   *regionmap.Writer
	explain  bool
	// timestamp is set for the commands that need "now" as a timestamp.
	timestamp region.Timestamp
}

func (m *Machine) runAll(s step) {
	if m.feeds.sweepDue(s.now) {
		m.mu.Lock()
		m.feeds.sweep(s.now)
		m.mu.Unlock()
	}
	for i := range m.commands {
		start := len(m.replies)
		result := m.run(s, &m.commands[i])
		if s.explain {
			result.Body = m.replies[start:]
			m.results = append(m.results, result)
		}
	}
}

// run appends the command's reply to m.replies.
func (m *Machine) run(s step, c *command) Result {
	if c.kind == Reports {
		count, err := m.applyReports(s, c)
		return Result{Reports: count, Err: err}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var err error
	switch payload := c.payload; c.kind {
	case AllocateIDs:
		err = m.allocate(payload, region.MaxIDs, &m.lastID)
	case AllocateTimestamps:
		m.catchUpTimestamps(s.now)
		err = m.allocate(payload, region.MaxTimestamps, (*uint64)(&m.lastTimestamp))
	case RegisterStore:
		err = runMessage(m, s, payload, m.stores.register)
	case RegisterFeedServer:
		err = runMessage(m, s, payload, m.feeds.registerServer)
	case SaveSubscription:
		m.catchUpTimestamps(s.now)
		s.timestamp = m.lastTimestamp
		err = runMessage(m, s, payload, m.feeds.save)
	case DropSubscription:
		err = runMessage(m, s, payload, m.feeds.drop)
	default:
		err = runMessage(m, s, payload, m.feeds.setRetention)
	}
	return Result{Err: err}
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
		m.replies, err = proto.MarshalOptions{}.MarshalAppend(m.replies, response)
	}
	return err
}

// catchUpTimestamps keeps timestamps near the clock. They follow it forwards only.
func (m *Machine) catchUpTimestamps(now int64) {
	m.lastTimestamp = max(m.lastTimestamp, m.feeds.retention, region.TimestampAt(time.UnixMilli(now)))
}

func (m *Machine) allocate(payload []byte, most uint64, last *uint64) error {
	d := wire.Decode(payload)
	count := d.Uint()
	if count == 0 || count > most {
		return refusal.Invalid.Because("the count must be from 1 to %d, not %d", most, count)
	}
	if count > math.MaxUint64-*last {
		return refusal.Invalid.Because("fewer than %d numbers are left", count)
	}
	m.replies = wire.AppendUints(m.replies, *last+1)
	*last += count
	return nil
}

// Issued returns the highest region ID and timestamp that may have been handed out.
func (m *Machine) Issued() (id uint64, timestamp region.Timestamp) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.lastID, m.lastTimestamp
}

// RaiseFloors makes every later ID and timestamp exceed the ones given. It is not replicated, so
// it is only for state that is about to found a new cluster.
func (m *Machine) RaiseFloors(id uint64, timestamp region.Timestamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lastID, m.lastTimestamp = max(m.lastID, id), max(m.lastTimestamp, timestamp)
}

// ReportCount returns how many reports this process has applied.
func (m *Machine) ReportCount() uint64 { return m.reportCount.Load() }
