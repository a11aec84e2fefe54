package sizeindex

import (
	"context"
	"math"
	"time"
)

const (
	// buildSlots is the work of one step of a build, and wakeSlots how many dirty slots are worth waking the worker for.
	buildSlots, wakeSlots = 2048, 8192
	// tick is how often the index catches up unasked, and audits a few slots.
	tick = 20 * time.Millisecond
)

// Run builds the index, keeps it fresh and audits it, until ctx ends.
func (x *Index) Run(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if x.Step() {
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
	x.refresh()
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
	for _, s := range [...]*sums{old, x.draft} {
		if s != nil {
			s.from.Pin.Unpin()
			s.pool.Free()
		}
	}
	x.draft = nil
	x.bytes.Store(0)
	x.wake.Raise()
}

// build loads the next slots, and keeps those before them up to date.
func (x *Index) build() (building bool) {
	if x.draft == nil && x.Postponed() {
		return false
	}
	if x.draft == nil {
		x.draft = newSums(x.source())
	}
	s := x.draft
	if x.follow(s); s.extend() {
		return true
	}
	s.loaded = math.MaxUint32
	x.mu.Lock()
	x.sums, x.draft = s, nil
	x.mu.Unlock()
	x.refresh()
	return false
}

func (x *Index) refresh() {
	x.mu.Lock()
	x.follow(x.sums)
	x.mu.Unlock()
	x.publish(x.sums)
}

func (x *Index) follow(s *sums) {
	s.follow(x.source())
	x.followed.Store(s.from.Edits())
	x.bytes.Store(int64(s.pool.Bytes()))
}
