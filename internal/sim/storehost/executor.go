package storehost

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// maxTries is how often a task or a takeover is retried before it is left undone.
	maxTries = 40
	// backoffStep is how much longer each retry of a task waits than the one before.
	backoffStep = 2 * time.Millisecond
	// maxWaiting is how many tasks may wait for one handover, or for region IDs.
	maxWaiting = 1 << 16
)

// Work counts one load entry's splits, merges, moves or transactions since the host was opened.
// Work may be offered on one host and done on another, so only the sums over all hosts compare.
type Work struct {
	// Offered leaves out what fell due while halted, and what a stopped store made impossible.
	Offered, Done uint64
}

// workCounts has an element for each of the workload's load entries.
type workCounts []Work

// credited returns the entry that a write counts for, or nil. Its credit may have come from another host.
func (c workCounts) credited(w *write) *Work {
	if w.credit == 0 || int(w.credit) > len(c) {
		return nil
	}
	return &c[w.credit-1]
}

// task is one split, merge, move or transaction that has been offered.
type task struct {
	*stream
	due time.Duration
	// key is nil if any region of the stream's span will do.
	key   []byte
	tries int
	// blocked says that some try needed a store that is stopped, or whose host is.
	blocked bool
	// keptKeys are the keys, after a transaction's first, that its last try could open. A retry
	// replaces only the others.
	keptKeys [][]byte
}

// executor carries out tasks, retries them, and counts them.
type executor struct {
	run         *runner
	clock       *clock
	rng         *rand.Rand
	client      *client.Client
	peers       *peers
	keys        *keyspace.Map
	stores      *storeSet
	regions     *regionSet
	topology    *topology
	mover       *mover
	stamper     *timestamper
	coordinator *coordinator
	txnIDs      *idSequence

	counts    workCounts
	attempts  uint64
	regionIDs idPool
	backlogs  map[*move]*backlog
}

// offer counts a new task and executes it, unless its region's leader is stopped.
func (e *executor) offer(t *task, row *table.Row) {
	if e.regions.leaderOf(row).live() {
		e.counts[t.index].Offered++
		e.execute(t, row)
	}
}

func (e *executor) done(t *task) { e.counts[t.index].Done++ }

// attempt finds a region for a task and executes it.
func (e *executor) attempt(t *task) {
	var row *table.Row
	if t.key != nil {
		row = e.regions.table.Find(t.key)
	}
	if row == nil {
		t.key, row = nil, t.count.randomLocal(e.regions.table, e.rng)
	}
	if row == nil || !e.regions.leaderOf(row).live() {
		t.blocked = t.blocked || row != nil
		e.retry(t)
		return
	}
	e.execute(t, row)
}

// retry attempts a task again after a backoff, on any of the host's regions in its span.
func (e *executor) retry(t *task) {
	t.key = nil
	t.tries++
	switch {
	case t.tries <= maxTries:
		t.inFlight++
		e.run.after(time.Duration(t.tries-1)*backoffStep, func() {
			t.inFlight--
			e.attempt(t)
		})
	case t.blocked:
		e.counts[t.index].Offered-- // A stopped store has nothing due.
	}
}

func (e *executor) execute(t *task, row *table.Row) {
	e.attempts++
	switch {
	case row.State == table.Frozen || row.State == table.Offered && t.Kind != workload.Write:
		e.waitForHandover(t, e.mover.handoverOf(row))
	case t.Kind == workload.Split:
		e.split(t, row)
	case t.Kind == workload.Merge:
		e.merge(t, row)
	case t.Kind == workload.Move:
		e.move(t, row, moveTo(e.stores.randomOther(row)))
	default:
		e.transact(t, row)
	}
}

// waitingTasks returns the tasks that wait for region IDs or for a handover.
func (e *executor) waitingTasks() []*task {
	waiting := slices.Clone(e.regionIDs.waiting)
	for _, b := range e.backlogs {
		waiting = append(waiting, b.waiting...)
		if b.cause != nil {
			waiting = append(waiting, b.cause)
		}
	}
	return waiting
}

// randomKeyIn returns a key that lies both in a region and in a task's span. It is in room, if it fits.
func (e *executor) randomKeyIn(room []byte, t *task, row *table.Row) []byte {
	keys := e.regions.table.Range(row)
	if bytes.Compare(keys.Start, t.span.Start) < 0 {
		keys.Start = t.span.Start
	}
	if len(t.span.End) > 0 && keys.EndsAfter(t.span.End) {
		keys.End = t.span.End
	}
	first, last := row.Slot(), row.Slot()
	if !e.regions.fillsItsSlot(row) {
		first, last = e.keys.Touched(keys)
	}
	key, ok := e.keys.AppendBetweenSlots(room[:0], e.rng, keys, first, last)
	if !ok {
		return append([]byte{}, keys.Start...)
	}
	return key
}
