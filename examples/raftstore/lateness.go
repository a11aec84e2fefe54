package main

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"quarry.example/quarry/region"
)

// A link is up while any bytes flow, so that a store behind a backlog gains ground. That does not make the store timely.
// A follower that is late is reported as lagging, and a leader that is late resigns.

// dueTicks is how long a follower has to acknowledge an entry, once its leader has applied that.
const dueTicks = 2 * silentTicks

func (s *store) isOld(at region.Timestamp) bool {
	return at != 0 && s.now.Time().Sub(at.Time()) > silentTicks*tickLength
}

// isLate says that a message would wait behind a backlog, one way or the other. One old beat may only follow a pause in timestamps.
func (l *link) isLate() bool { return l.slow >= silentTicks }

// judgeDelay is called at each tick. It wakes the groups whose reports it changes.
func (l *link) judgeDelay() {
	wasLate := l.isLate()
	if l.slow++; !l.s.isOld(l.echo) {
		l.slow = 0
	}
	if l.isLate() == wasLate {
		return
	}
	for _, g := range l.s.copies {
		if g.leads && g.hears(l.store) {
			g.wake()
		}
	}
}

// deadlines says how much of a log a timely follower has: all through index, and later what is coming.
type deadlines struct {
	index  uint64
	coming []deadline
}

type deadline struct {
	tick  int
	index uint64
}

func (d *deadlines) tick(now int, applied uint64) {
	for len(d.coming) > 0 && d.coming[0].tick <= now {
		d.index, d.coming = d.coming[0].index, d.coming[1:]
	}
	if applied > d.index {
		d.coming = append(d.coming, deadline{now + dueTicks, applied})
	}
}

// lagging returns the members that this leader does not know to be caught up and timely.
func (g *group) lagging() (stores []uint64) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		behind := p.State != tracker.StateReplicate || p.Match < max(g.Cut.Index, g.due.index) || p.Match+keptEntries+cutEntries < g.Applied.Index
		if id != g.s.id && (behind || !g.hears(id) || g.s.link(id).isLate()) {
			stores = append(stores, id)
		}
	})
	return stores
}

// excuseIfBusy is called before each turn. If events pile up, the backlog is this store's own work, to which elections would only add.
func (s *store) excuseIfBusy() {
	if len(s.events) > maxEvents/2 {
		s.late = 0
	}
}

// resignIfLate gives up the regions whose majorities this store keeps hearing late, as behind a backlog. Its links stay up, so that
// it still gains ground, but peers that hear each other in time would serve them better.
func (s *store) resignIfLate() {
	if s.late++; !s.isOld(s.promised) {
		s.late = 0
	}
	// If it is elected again while it is still late, no peer could do better, so it keeps those regions for a while.
	if s.late%(10*silentTicks) != silentTicks {
		return
	}
	for _, g := range slices.Clone(s.copies) {
		if !s.isOld(g.confirmed()) {
			continue
		}
		// Raft has no call to step down, so it starts again from what is saved.
		for g.raft.HasReady() {
			g.advance()
		}
		g.withdraw()
		g.startRaft()
	}
}
