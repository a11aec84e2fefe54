package regiontree

import "cmp"

const (
	// compactionsPerEntry and compactionsPerReshape are how many tombstones may be compacted at once.
	// A region leaves at most once for each reshape, so that keeps up with any load.
	compactionsPerEntry   = 64
	compactionsPerReshape = 2
	// lookupsPerCompaction is how many IDs, looked up to join runs, count as one more.
	lookupsPerCompaction = 8
	// legacyRoundMillis is the shortest round before Upgrade.
	legacyRoundMillis = 60_000
)

// memory keeps the IDs that have left the map from returning at an old version.
//
// An ID leaves an exact tombstone, which is later compacted into a run. A run can overstate the
// version but never understates it, so no old report gets in whenever compaction happens. Its timing
// only matters to a region that was evicted and is still alive, which a run could keep out. So a
// tombstone stays exact for a whole round, in which every key is reported. Where a silent region or
// a gap holds the round open, it stays until as many have followed it as the map has spans.
//
// Before Upgrade there are no runs: the queues hold this round's tombstones and the last round's,
// and older ones are forgotten.
type memory struct {
	// round is the current round's parity.
	round bool
	// began is the time from which a snapshot counts: the last entry's, or before Upgrade the
	// round's start.
	began int64
	// reported counts the spans whose keys have been reported in this round.
	reported uint64
	// Tombstones enter recent. The partial ones then wait in older as well.
	recent, older departures
	// Of the first tombstones in recent, beforeRound came before this round and ripe before the last.
	beforeRound, ripe int
	runs              runs
}

// exactVersion returns the version in an ID's tombstone, or 0 if it has none or only a run.
func (m *memory) exactVersion(id uint64) uint64 {
	return max(m.recent.versions[id], m.older.versions[id])
}

// lastVersion returns at least the version at which an ID left the map, or 0 if it is new.
func (m *memory) lastVersion(id uint64) uint64 {
	return cmp.Or(m.exactVersion(id), m.runs.version(id))
}

func (m *memory) records() int { return m.older.count + m.recent.count + m.runs.byLast.Len() }

// forget drops every tombstone.
func (m *memory) forget() { *m = memory{round: m.round, began: m.began, reported: m.reported} }

func (t *Tree) endRoundIfDue() {
	m := &t.memory
	if t.upgraded || m.began == 0 || t.now < m.began {
		m.began = t.now
	}
	switch {
	case m.reported < t.spans() || t.sweeper.debt > 0:
	case t.upgraded && m.recent.count > t.limits.tombstones:
		m.round, m.reported = !m.round, 0
		m.ripe, m.beforeRound = m.beforeRound, m.recent.count
	case t.now-m.began >= legacyRoundMillis:
		*m = memory{round: !m.round, began: t.now, older: m.recent}
	}
}

// compact moves up to steps tombstones on, if so many are due. What the last call of
// this entry overspent is taken off.
func (t *Tree) compact(steps int) {
	m, keep := &t.memory, t.limits.tombstones
	t.compactionCredit = min(t.compactionCredit, 0) + steps*lookupsPerCompaction
	for ; t.compactionCredit > 0 && t.upgraded && t.sweeper.debt == 0; t.compactionCredit -= lookupsPerCompaction {
		if m.recent.count > keep && (m.ripe > 0 || m.recent.count > keep+int(t.spans())) {
			m.ripe, m.beforeRound = max(m.ripe-1, 0), max(m.beforeRound-1, 0)
			switch gone, last := m.recent.pop(); {
			case !last || t.ids.find(gone.id) != 0:
			case gone.partial || m.older.versions[gone.id] != 0:
				// An earlier tombstone that is left in older would hide the run.
				m.older.push(gone)
			default:
				t.addToRuns(gone)
			}
		} else if m.older.count <= keep {
			return
		}
		if m.older.count > keep {
			if gone, last := m.older.pop(); last && !t.knows(gone.id) {
				t.addToRuns(gone)
			}
		}
	}
}

func (t *Tree) addToRuns(gone departure) {
	runs := &t.memory.runs
	runs.add(gone, func(id uint64) bool {
		t.visits++
		t.compactionCredit--
		return t.knows(id)
	})
	if runs.byLast.Len() > t.limits.runs {
		runs.joinLowest()
	}
}

// knows reports whether an ID is in the map or has an exact tombstone.
func (t *Tree) knows(id uint64) bool { return t.ids.find(id) != 0 || t.memory.exactVersion(id) != 0 }
