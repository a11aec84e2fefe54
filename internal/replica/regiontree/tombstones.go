package regiontree

import (
	"quarry.example/quarry/region"
)

const (
	// compactionsPerEntry and compactionsPerReshape are how many tombstones may be compacted at once.
	// A region leaves at most once for each reshape, and at most half of the reshapes go to paying the sweep's debt.
	// So that keeps up with any load, unless lookups take its place.
	compactionsPerEntry   = 16
	compactionsPerReshape = 2
	// earlierCompactionsPerEntry holds up to Rules5. A whole cycle's tombstones ripen at once, and at this pace they slow heartbeats down.
	earlierCompactionsPerEntry = 64
	// compactionsWhenPaced is the most that one entry compacts from cluster version 8 on, in about half a millisecond, unless
	// the tombstones are as many as they may be. Those that are merely ripe can wait.
	compactionsWhenPaced = 256
	// lookupsPerCompaction is how many IDs, looked up to join runs, count as one more.
	lookupsPerCompaction = 8
	// From cluster version 9, a queue has room for a tombstone for each span only up to roomInAnyMap times what it keeps in any
	// case, which is 2 million. In a larger map, spansPerTombstone share one.
	roomInAnyMap, spansPerTombstone = 32, 4
	// legacyCycleMillis is the shortest cycle under Rules1.
	legacyCycleMillis = 60_000
)

// tombstones keeps the IDs that have left the map from returning at an old version.
//
// An ID leaves an exact tombstone, which is later compacted into a run. A run can overstate the
// version but never understates it, so no old report gets in whenever compaction happens. Its timing
// only matters to a region that was evicted and is still alive, which a run could keep out. So a
// tombstone stays exact for a whole cycle, in which every key is reported. Where a silent region or
// a gap holds the cycle open, it stays until as many have followed it as the map has spans. That of a
// region that left a gap behind stays for as long as there is a gap with that floor, and there are
// no more such tombstones than spans.
//
// A run covers only IDs that have been in the map, except that Rules2 joins runs when they are too many.
//
// Under Rules1 there are no runs: the queues hold this cycle's tombstones and the last cycle's,
// and older ones are forgotten.
type tombstones struct {
	// cycle is the current cycle's parity.
	cycle bool
	// began is the time from which a snapshot counts: the last entry's, or under Rules1 the
	// cycle's start.
	began int64
	// reported counts the spans whose keys have been reported in this cycle.
	reported uint64
	// Tombstones enter recent. The partial ones then wait in older as well.
	recent, older tombstoneQueue
	// Of the first tombstones in recent, beforeCycle came before this cycle and ripe before the last.
	beforeCycle, ripe int
	runs              runs
	// skipped has, by store, how many more stretches of unused IDs it has begun than ended, from Rules5 on.
	skipped ledger
	// amnesties is in order of time.
	amnesties []amnesty
}

// floors counts the gaps that have each floor above 0, those yet to be swept included.
type floors map[uint64]int

func (f floors) add(floor uint64, gaps int) {
	if floor == 0 {
		return
	}
	if f[floor] += gaps; f[floor] == 0 {
		delete(f, floor)
	}
}

// exactVersion returns the version in an ID's tombstone, or 0 if it has none or only a run.
func (m *tombstones) exactVersion(id uint64) uint64 {
	if version := m.recent.byID.get(id).version; version != 0 {
		return version
	}
	return m.older.byID.get(id).version
}

// lastVersion returns at least the version at which an ID left the map, or 0 if it is new.
func (m *tombstones) lastVersion(id uint64) uint64 {
	if version := m.exactVersion(id); version != 0 {
		return version
	}
	return m.runs.version(id)
}

func (m *tombstones) records() int { return m.older.count + m.recent.count + m.runs.count }

// forget drops every tombstone.
func (m *tombstones) forget() { *m = tombstones{cycle: m.cycle, began: m.began, reported: m.reported} }

func (t *Tree) endCycleIfDue() {
	m := &t.tombstones
	if t.rules >= Rules2 || m.began == 0 || t.now < m.began {
		m.began = t.now
	}
	switch {
	case m.reported < t.spans() || t.sweeper.debt > 0:
	case t.rules >= Rules2 && m.recent.count > t.limits.tombstones:
		m.cycle, m.reported = !m.cycle, 0
		m.ripe, m.beforeCycle = m.beforeCycle, m.recent.count
	case t.now-m.began >= legacyCycleMillis:
		*m = tombstones{cycle: !m.cycle, began: t.now, older: m.recent}
	}
}

// compact moves up to steps tombstones on, if so many are due. What the last call of this entry overspent on lookups is
// taken off. From cluster version 9, it takes every step all the same while the tombstones are too many, but looks nothing up.
func (t *Tree) compact(steps int) {
	t.compactionCredit = min(t.compactionCredit, 0) + steps*lookupsPerCompaction
	if t.rules < Rules2 || t.sweeper.debt > 0 {
		return
	}
	for ; t.compactionCredit > 0; t.compactionCredit, steps = t.compactionCredit-lookupsPerCompaction, steps-1 {
		t.compacted++
		if t.paced && t.compacted > compactionsWhenPaced && !t.anyQueueIsFull() || !t.anyTombstoneIsDue() {
			return
		}
		t.compactOne(t.bridged)
	}
	for ; steps > 0 && t.bounded && t.anyQueueIsFull(); steps-- {
		t.compactOne(func(low, high uint64) bool { return low+1 == high })
	}
}

func (t *Tree) recentIsDue() bool {
	m := &t.tombstones
	return m.recent.count > t.limits.tombstones && m.ripe > 0 || t.isFull(&m.recent)
}

func (t *Tree) anyTombstoneIsDue() bool {
	return t.recentIsDue() || t.tombstones.older.count > t.limits.tombstones
}

// compactOne moves on the first tombstone of each queue, if that is due.
func (t *Tree) compactOne(bridged func(low, high uint64) bool) {
	m := &t.tombstones
	if t.recentIsDue() {
		m.ripe, m.beforeCycle = max(m.ripe-1, 0), max(m.beforeCycle-1, 0)
		m.endAmnesties()
		t.warmCompaction()
		switch gone, last := m.recent.pop(); {
		case !last || t.ids.find(gone.id) != 0:
		case gone.partial || m.older.byID.get(gone.id).count != 0:
			// An earlier tombstone that is left in older would hide the run.
			m.older.push(gone)
		default:
			t.addToRuns(gone, bridged)
		}
	}
	if m.older.count > t.limits.tombstones {
		switch gone, last := m.older.pop(); {
		case !last || t.knows(gone.id):
		case t.rules >= Rules3 && gone.partial && t.floors[gone.version] > 0 && !t.olderIsFull():
			m.older.push(gone)
		default:
			t.addToRuns(gone, bridged)
		}
	}
}

// isFull reports whether a queue has more tombstones than honest stores could have left, or than are worth their memory.
// A store could otherwise add two for each span that it has paid for, which would take more than the span.
func (t *Tree) isFull(queue *tombstoneQueue) bool {
	room := int(t.spans())
	if t.bounded {
		room = min(room, max(roomInAnyMap*t.limits.tombstones, room/spansPerTombstone))
	}
	return queue.count > t.limits.tombstones+room
}

func (t *Tree) olderIsFull() bool { return t.rules >= Rules4 && t.isFull(&t.tombstones.older) }

func (t *Tree) anyQueueIsFull() bool { return t.isFull(&t.tombstones.recent) || t.olderIsFull() }

func (t *Tree) addToRuns(gone tombstone, bridged func(low, high uint64) bool) {
	runs := &t.tombstones.runs
	runs.add(gone, bridged)
	if t.rules == Rules2 && runs.count > t.limits.runs {
		runs.joinLowest()
	}
}

// bridged reports whether the IDs between low and high are few, and all known.
func (t *Tree) bridged(low, high uint64) bool {
	if high-low-1 > maxBridge {
		return false
	}
	hints := make([]Hint, 0, maxBridge)
	for id := low + 1; id < high; id++ {
		hints = append(hints, t.ids.homeOf(id))
	}
	t.ids.buckets.Warm(hints)
	for i, home := range hints {
		hints[i] = t.ids.buckets.At(home).guess(t.ids.hash(low + 1 + uint64(i)))
	}
	t.Warm(hints)
	for id := low + 1; id < high; id++ {
		t.visits++
		if t.compactionCredit--; !t.knows(id) {
			return false
		}
	}
	return true
}

// holdFloor gives an ID that a run has kept out a tombstone of its own. Its store is told to pass
// that version, and the run's may rise meanwhile.
func (t *Tree) holdFloor(id uint64) {
	if m := &t.tombstones; t.rules >= Rules3 && m.exactVersion(id) == 0 {
		m.recent.push(tombstone{id: id, version: m.runs.version(id), partial: true})
		switch {
		case t.prepaid:
		case t.bounded:
			t.tidy(1)
		default:
			t.compact(compactionsPerReshape)
		}
	}
}

// lowerTombstone replaces a tombstone that r passes only because its keys were reset.
func (t *Tree) lowerTombstone(r *region.Report) {
	if recent := &t.tombstones.recent; recent.byID.get(r.ID).version > r.Epoch.Version {
		// Sweeping it later would raise the version again.
		t.sweepDownTo(0)
		recent.push(tombstone{id: r.ID, version: r.Epoch.Version})
	}
}

// knows reports whether an ID is in the map or has an exact tombstone.
func (t *Tree) knows(id uint64) bool {
	return t.ids.find(id) != 0 || t.tombstones.exactVersion(id) != 0
}
