package storehost

import (
	"bytes"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// maxTries is how often work is drawn again before it is left undone.
	maxTries = 40
	// retryStep is how much longer each try waits than the one before.
	retryStep = 2 * time.Millisecond
	// maxQueuedChanges is how many splits, merges and moves wait for one region before further
	// ones are drawn again, and maxWaiting is how much work waits for it in all.
	maxQueuedChanges = 4
	maxWaiting       = 1 << 16
	// maxQueuedMoves is some seconds of handovers. Further moves are left undone, which voids the
	// run, instead of being made for minutes after its end.
	maxQueuedMoves = 128
)

// task is one split, merge, move or transaction that has been offered.
type task struct {
	*stream
	due time.Duration
	// key is nil if any region of the stream's span will do.
	key   []byte
	tries int
	// blocked says that some try needed a store that is stopped, or whose host is.
	blocked bool
	// further holds the keys, after a transaction's first, that its last try could register.
	further [][]byte
}

func (h *Host) done(t *task) { h.load.counts[t.index].Done++ }

// attempt finds a region for a task and performs it.
func (h *Host) attempt(t *task) {
	var row *table.Row
	if t.key != nil {
		row = h.table.Find(t.key)
	}
	if row == nil {
		t.key, row = nil, t.census.random(h.table, h.rng)
	}
	if row == nil || h.leaderOf(row).stop != nil {
		t.blocked = t.blocked || row != nil
		h.redraw(t)
		return
	}
	h.perform(t, row)
}

// redraw tries a task again a little later, on any of the host's regions in its span.
func (h *Host) redraw(t *task) {
	switch t.key, t.tries = nil, t.tries+1; {
	case t.tries <= maxTries:
		t.unplaced++
		h.after(time.Duration(t.tries-1)*retryStep, func() {
			t.unplaced--
			h.attempt(t)
		})
	case t.blocked:
		h.load.counts[t.index].Offered-- // A stopped store has nothing due.
	}
}

func (h *Host) perform(t *task, row *table.Row) {
	h.load.attempts++
	switch {
	case row.State == table.Frozen || row.State == table.Offered && t.Kind != workload.Write:
		h.waitFor(h.handovers.leaving[row.Slot()], t)
	case t.Kind == workload.Split:
		h.split(t, row)
	case t.Kind == workload.Merge:
		h.merge(t, row)
	case t.Kind == workload.Move:
		h.moveAnywhere(t, row)
	default:
		h.transact(t, row)
	}
}

// waitFor makes a task wait until its region has left, and then follow it. A region can leave
// only so often, so a crowd of changes looks for other regions if there are any.
func (h *Host) waitFor(d *departure, t *task) {
	// Once the region is sent, its receiver may draw the same task, so that must wait to be sorted out.
	crowded := t.Kind != workload.Write && (t.key == nil || d.queuedChanges >= maxQueuedChanges && !d.released)
	switch {
	case crowded && t.tries < maxQueuedChanges && t.census.own(h.table) > 1:
		h.redraw(t)
	case t.Kind == workload.Move && d.queuedChanges >= maxQueuedMoves:
	case len(d.waiting) < maxWaiting:
		if t.key == nil {
			t.key = h.keyIn(t, d.row)
		}
		if t.Kind != workload.Write {
			d.queuedChanges++
		}
		d.waiting = append(d.waiting, t)
	}
}

// keyIn returns a random key that lies both in a region and in a task's span.
func (h *Host) keyIn(t *task, row *table.Row) []byte {
	keys := h.table.Range(row)
	if bytes.Compare(keys.Start, t.span.Start) < 0 {
		keys.Start = t.span.Start
	}
	if len(t.span.End) > 0 && keys.EndsAfter(t.span.End) {
		keys.End = t.span.End
	}
	if key, ok := h.between(keys); ok {
		return key
	}
	return append([]byte{}, keys.Start...)
}

func (h *Host) between(keys region.Range) ([]byte, bool) {
	return h.cfg.Keys.AppendBetween(nil, h.rng, keys)
}
