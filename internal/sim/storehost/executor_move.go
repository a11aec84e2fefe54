package storehost

import (
	"slices"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// maxQueuedChanges is how many splits, merges and moves wait for one handover before further
	// ones are retried on other regions.
	maxQueuedChanges = 4
	// maxQueuedMoves is some seconds of handovers. Further moves are left undone, which voids the
	// run, instead of being made for minutes after its end.
	maxQueuedMoves = 128
)

// backlog is the tasks that depend on one move.
type backlog struct {
	// cause is the task that began the move. It is nil for a takeover or a user's move.
	cause *task
	// waiting will follow the region to its new host. changes counts those that are not writes.
	waiting []*task
	changes int
}

// merge joins a region to its right neighbour, first moving it to the neighbour's host if need be.
func (e *executor) merge(t *task, left *table.Row) {
	end := e.regions.table.Range(left).End
	switch right := e.regions.table.Find(end); {
	case len(end) == 0:
		e.retry(t)
	case right == nil:
		e.move(t, left, &move{to: &simpb.SimHandover{Merge: true}})
	case e.regions.changeable(right):
		e.topology.merge(left, right)
		e.done(t)
	default:
		t.blocked = t.blocked || !e.regions.leaderOf(right).live()
		e.retry(t)
	}
}

func (e *executor) move(t *task, row *table.Row, mv *move) {
	e.backlogOf(mv).cause = t
	e.mover.start(row, mv)
}

// backlogOf returns a move's backlog, making it on first use.
func (e *executor) backlogOf(mv *move) *backlog {
	b := e.backlogs[mv]
	if b == nil {
		b = &backlog{}
		e.backlogs[mv] = b
		mv.then(func(result moveResult) {
			delete(e.backlogs, mv)
			if result.err != nil {
				e.moveFailed(mv, b)
			} else {
				e.moveSucceeded(mv, b, result.adopted)
			}
		})
	}
	return b
}

// waitForHandover makes a task wait until its region has left, and then follow it. A region can
// move only so often, so changes that would pile up are retried on other regions if there are any.
func (e *executor) waitForHandover(t *task, mv *move) {
	b := e.backlogOf(mv)
	// Once the region is released, its receiver may generate the same task, which must wait here to be de-duplicated.
	retryElsewhere := t.Kind != workload.Write && (t.key == nil || b.changes >= maxQueuedChanges && !mv.released)
	switch {
	case retryElsewhere && t.tries < maxQueuedChanges && t.count.local(e.regions.table) > 1:
		e.retry(t)
	case t.Kind == workload.Move && b.changes >= maxQueuedMoves:
	case len(b.waiting) < maxWaiting:
		if t.key == nil {
			t.key = e.randomKeyIn(nil, t, mv.row)
		}
		if t.Kind != workload.Write {
			b.changes++
		}
		b.waiting = append(b.waiting, t)
	}
}

func (e *executor) moveFailed(mv *move, b *backlog) {
	if t := b.cause; t != nil {
		to := mv.to.GetStore()
		t.blocked = t.blocked || to != 0 && e.stores.isStopped(to) || mv.row != nil && !e.regions.leaderOf(mv.row).live()
		e.retry(t)
	}
	for _, t := range b.waiting {
		e.attempt(t)
	}
}

// moveSucceeded forwards to the receiver the waiting tasks, and a merge that it could not yet make.
func (e *executor) moveSucceeded(mv *move, b *backlog, adopted *simpb.SimAdoption) {
	var follow []*task
	switch {
	case b.cause == nil:
	case mv.to.GetMerge() && !adopted.GetMerged():
		b.cause.key = append([]byte{}, mv.keys.Start...)
		follow = append(follow, b.cause)
	default:
		e.done(b.cause)
	}
	for _, t := range b.waiting {
		if t.Pick != workload.PickUniform && t.due >= time.Duration(adopted.GetSinceNanos()) {
			e.counts[t.index].Offered-- // The receiver has generated it too.
		} else {
			follow = append(follow, t)
		}
	}
	for tasks := range slices.Chunk(follow, region.MaxMessageBytes/region.MaxKeyBytes/2) {
		e.run.background(func() { e.delegate(mv.to.GetStore(), tasks) })
	}
}

// delegate sends tasks to a store's host, or else retries them here. It is called without the lock.
func (e *executor) delegate(store uint64, tasks []*task) {
	request := &simpb.DelegateRequest{}
	for _, t := range tasks {
		request.Work = append(request.Work, &simpb.SimWork{Entry: uint32(t.index), Key: t.key})
	}
	if _, err := call(e.peers, store, slowCallTimeout, simpb.SimHostServiceClient.Delegate, request); err != nil {
		e.run.locked(func() {
			for _, t := range tasks {
				e.retry(t)
			}
		})
	}
}
