package core

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// A leader whose write has taken slowDiskTicks transfers leadership to a follower that has been
// ahead of it all that time, and whose own writes go on. After hungDiskTicks it steps down whatever
// the others do. It hands over too if it has applied nothing of what is committed for that long.
const (
	slowDiskTicks = 50
	hungDiskTicks = 500
)

// HungDisk is how long a disk may get no further before it counts as hung.
const HungDisk = hungDiskTicks * TickInterval

// leaderMonitor decides whether this replica should go on leading.
type leaderMonitor struct {
	logger   *slog.Logger
	clock    *clock
	raft     *raftNode
	members  *members
	detector *failureDetector
	writer   *logWriter
	transfer *leaderTransfer
	slowness *slowness
	// replaying says that this replica does not serve yet, and has a snapshot to load or a backlog to apply first.
	replaying func() bool

	// keptUpAt is when no follower was last known to be ahead of this leader's disk.
	keptUpAt int
	// bestMatch is how far the best follower's log went, and progressAt when that last grew or was complete.
	bestMatch  uint64
	progressAt int
	// applied is how far this leader has applied the log in a term, and appliedAt when that last grew or was complete.
	applied   struct{ term, index uint64 }
	appliedAt int
}

// tick returns the reason to step down, if there is one.
func (l *leaderMonitor) tick() (reason string) {
	l.checkReplay()
	l.checkApplying()
	l.checkWaits()
	hasQuorum, writing := l.detector.checkQuorum(l.members.current), l.writer.writeTicks()
	switch {
	case !hasQuorum:
		return "it cannot reach a majority"
	case writing >= hungDiskTicks:
		return "its disk hangs"
	case writing == 0:
		l.keptUpAt = l.clock.now
	case !l.transfer.requested():
		id, match := l.transfer.bestSuccessor()
		if match != l.bestMatch || match == l.raft.log.last.Index {
			l.bestMatch, l.progressAt = match, l.clock.now
		}
		// Being ahead is not enough: all disks may have stalled, and the follower's stalled last or resumed first.
		if match <= l.raft.log.durable || l.clock.since(l.progressAt) >= slowDiskTicks/2 {
			l.keptUpAt = l.clock.now
		} else if min(writing, l.clock.since(l.keptUpAt)) >= l.patienceFor(id) {
			l.logger.Warn("handing over because the disk is slow", "to", id)
			l.transfer.request(id, func(error) {})
		}
	}
	return ""
}

// patienceFor is longer if the successor's disk is slow too. It may then be ahead by chance, and the election would take seconds.
func (l *leaderMonitor) patienceFor(successor uint64) (ticks int) {
	const clearlySlower = 8
	return slowDiskTicks + clearlySlower*int(l.slowness.standing(successor).Disk/TickInterval)
}

// checkReplay hands over to a voter that can take writes now. An election cannot see to that, since the longest log must win it.
func (l *leaderMonitor) checkReplay() {
	if !l.replaying() {
		return
	}
	id, _ := l.transfer.bestSuccessor()
	if !l.slowness.serves(id) || l.transfer.checkSuccessor(id) != nil {
		return
	}
	l.logger.Info("handing over because this replica is still replaying its log", "to", id)
	l.transfer.request(id, func(error) {})
}

func (l *leaderMonitor) checkWaits() {
	id := l.slowness.successor()
	if id == raft.None || l.transfer.checkSuccessor(id) != nil {
		return
	}
	l.logger.Warn("handing over because another voter is quicker", "to", id, "wait", l.slowness.mean().wait, "theirs", l.slowness.standing(id).Offer)
	l.slowness.observeHandover()
	l.transfer.request(id, func(error) {})
}

func (l *leaderMonitor) checkApplying() {
	term, index := l.raft.state.Term, l.raft.applied.Index
	if index >= l.raft.state.Commit || term != l.applied.term || index != l.applied.index {
		l.applied.term, l.applied.index, l.appliedAt = term, index, l.clock.now
	}
	if l.clock.since(l.appliedAt) < hungDiskTicks {
		return
	}
	l.appliedAt = l.clock.now
	if id := l.transfer.nextInTurn(); id != raft.None {
		l.logger.Warn("handing over because nothing is being applied", "to", id)
		l.transfer.request(id, func(error) {})
	}
}
