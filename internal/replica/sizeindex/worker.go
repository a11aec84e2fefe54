package sizeindex

import (
	"context"
	"sync"
	"time"

	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

const (
	// holdSlots is how many spans a build copies in one hold of the tree, and how many dirty slots
	// are worth waking the worker for.
	holdSlots = 512
	// reloadSlots is how many dirty slots it takes in one hold.
	// It may get only one hold for each log entry, so this is more than a usual entry makes dirty.
	reloadSlots = 8192
	// maxReloadSlots bounds the longer holds that it takes when the dirty set stops shrinking.
	maxReloadSlots = 4 * reloadSlots
	// tick is how often the index catches up unasked, and audits a few slots.
	tick = 20 * time.Millisecond
)

// worker is the state of whoever holds Index.working.
type worker struct {
	batch regiontree.Batch
	// reloading is held to read the sizes of batch's slots.
	reloading sync.Mutex
	// usualHold is reloadSlots, except in tests of what takes many holds.
	usualHold int
	// draft is the index being built, and from the key that the build has reached.
	draft   *sums
	builder *keytree.Builder
	from    []byte
	sample  sample
}

// Run builds the index, keeps it fresh and audits it, until ctx ends.
func (x *Index) Run(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if building := x.Step(); building {
			continue
		}
		select {
		case <-x.wake:
		case <-ticker.C:
			x.Audit()
		case <-ctx.Done():
		}
	}
}

// Step does a little of the build and returns true, or brings the index up to the tree's position,
// publishes it and returns false.
func (x *Index) Step() (building bool) {
	x.working.Lock()
	defer x.working.Unlock()
	if x.sums == nil {
		return x.build()
	}
	x.refresh(nil)
	return false
}

// Rebuild discards the index, so that queries are refused until it has been built again. In
// between it calls replace, which may give the Source another tree.
func (x *Index) Rebuild(replace func()) {
	x.working.Lock()
	defer x.working.Unlock()
	x.discard()
	replace()
}

func (x *Index) discard() {
	x.publish(nil)
	x.mu.Lock()
	old := x.sums
	x.sums = nil
	x.mu.Unlock()
	if old != nil {
		old.pool.Free()
	}
	if w := &x.worker; w.draft != nil {
		w.draft.pool.Free()
		w.draft, w.builder = nil, nil
	}
	x.bytes.Store(0)
	x.wake.Raise()
}

// build copies the next spans in key order. Whatever changes meanwhile is dirty, so catching up
// at the end makes the copy exact.
func (x *Index) build() (building bool) {
	w := &x.worker
	if w.draft == nil {
		w.draft, w.from = newSums(), w.from[:0]
		w.builder = keytree.NewBuilder(w.draft.order)
	}
	x.source(func(t *regiontree.Tree) {
		var next []byte
		next, building = t.LoadInOrder(&w.batch, w.from, holdSlots)
		w.from = append(w.from[:0], next...)
	})
	w.draft.extend(w.builder, &w.batch)
	if building {
		return true
	}
	w.builder.Flush()
	x.catchUp(w.draft, nil, func() {})
	x.mu.Lock()
	x.sums, w.draft, w.builder = w.draft, nil, nil
	x.mu.Unlock()
	x.publish(x.sums)
	return false
}

func (x *Index) refresh(atPosition func(*regiontree.Tree)) {
	// The queries that the last publication woke get their turn while the worker waits for the tree.
	x.catchUp(x.sums, atPosition, x.mu.Lock)
	x.mu.Unlock()
	x.publish(x.sums)
}

// catchUp makes s equal to the tree at some position. Separate holds see different states, so
// only the hold that empties the dirty set yields one; atPosition, if given, is called in it.
// beforeChange is called once, after the first hold.
func (x *Index) catchUp(s *sums, atPosition func(*regiontree.Tree), beforeChange func()) {
	var position uint64
	batch, limit, backlog := &x.worker.batch, x.worker.usualHold, -1
	for backlog != 0 {
		before := backlog
		position = x.source(func(t *regiontree.Tree) {
			t.TakeDirty(batch, limit, &x.worker.reloading)
			backlog = t.Backlog()
			x.backlog.Store(int64(backlog))
			if backlog == 0 && atPosition != nil {
				atPosition(t)
			}
		})
		if before < 0 {
			beforeChange()
		}
		s.apply(batch)
		if before >= 0 && backlog >= before {
			limit = min(2*limit, maxReloadSlots)
		} else {
			limit = max(limit*7/8, x.worker.usualHold)
		}
	}
	s.position = position
	x.bytes.Store(int64(s.pool.Bytes()))
}
