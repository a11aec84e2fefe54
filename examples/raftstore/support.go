package main

import (
	"slices"

	"go.etcd.io/raft/v3"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// A store confirms all its leaderships at once, and by no clock.
//
// A follower's answer to its leader is a promise of support, which stands until it is withdrawn. The follower withdraws it, on
// the same link, before it votes in a later term. A link keeps its messages in order, and one that may have lost any voids all support.
//
// At each tick, a store takes a timestamp and sends it on every link, in a beat. So when the timestamp was taken, it had
// voted against no leader that it still supports, and no other process had its ID. If a majority of a region's peers have
// told its leader so, any later leader is elected after those timestamps, and commits only above them.

// noticeChange must follow each call that can change Raft's term or leader.
func (g *group) noticeChange() {
	status := g.raft.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if status.GetTerm() != g.term || g.leads && !leads {
		g.withdraw()
		g.delayCampaign()
	}
	g.term, g.leads = status.GetTerm(), leads
}

// withdraw ends this store's part in the term: as a supporter, and as a leader, whose followers would otherwise sleep on.
func (g *group) withdraw() {
	if g.withdrawFrom(g.supported); g.leads {
		g.withdrawFrom(g.members()...)
	}
	g.supported, g.transferring = 0, false
	clear(g.heard)
	g.release()
}

func (g *group) withdrawFrom(stores ...uint64) {
	for _, id := range stores {
		if id != 0 && id != g.s.id {
			g.s.link(id).send(&envelope{Kind: withdrawal, Group: g.ID})
		}
	}
}

// forget takes a store's withdrawal.
func (g *group) forget(store uint64) {
	delete(g.heard, store)
	g.touch()
}

// confirmed returns the latest timestamp before which no other leader can have been elected, or 0.
func (g *group) confirmed() region.Timestamp {
	if !g.leads {
		return 0
	}
	return min(g.confirmedBy(g.Conf.GetVoters()), g.confirmedBy(g.Conf.GetVotersOutgoing()))
}

func (g *group) confirmedBy(voters []uint64) region.Timestamp {
	if len(voters) == 0 {
		return g.s.now
	}
	times := make([]region.Timestamp, len(voters))
	for i, id := range voters {
		if id == g.s.id {
			times[i] = g.s.now
		} else if g.hears(id) {
			times[i] = g.s.links[id].told
		}
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

// serveOrRelease has the feed own the keys only while a majority supports this leader.
func (g *group) serveOrRelease() {
	switch confirmed := g.confirmed(); {
	case !g.isLeader() || g.Frozen != nil || confirmed == 0:
		g.release()
	case !g.serving && len(g.writes) == 0 && confirmed >= g.s.promised:
		// No write is in doubt: those of earlier terms have been applied or never will be, and none of this term is open.
		check(g.s.feed.Adopt(storefeed.Handover{Range: g.Range, Epoch: g.Epoch, Term: g.term}))
		g.serving = true
	}
}

func (g *group) release() {
	if g.serving {
		g.s.feed.Release(g.Range)
		g.serving = false
	}
}

// One link can wake every group. They take turns, so that their messages do not crowd out the beats and users' writes on the other links.
const groupsPerTick = 1024

// tick is called with a new timestamp in s.now. A store that gets none does not tick, so others take over its regions.
func (s *store) tick() {
	s.ticked = true
	s.ticks++
	for _, l := range s.links {
		l.tick()
	}
	s.resignIfLate()
	for range min(len(s.awake), groupsPerTick) {
		g := s.awake[0]
		s.awake = s.awake[1:]
		busy := g.tick(max(1, s.ticks-g.queuedAt))
		if g.queued = false; busy {
			g.wake()
		}
	}
}

// promise passes a tick on to the feeds. Every group that has lost its majority must have been released.
func (s *store) promise() {
	if s.ticked {
		s.ticked, s.promised = false, max(s.promised, s.confirmed())
		s.feed.Tick(s.promised)
	}
}

// confirmed is the least of all groups' that serve, or are about to. It usually looks at none, since each has its majority among the links that are up.
func (s *store) confirmed() region.Timestamp {
	least := s.now
	for _, l := range s.links {
		if l.up {
			least = min(least, l.told)
		}
	}
	if s.now.Time().Sub(least.Time()) < 2*storefeed.TickInterval {
		return least
	}
	// A slow store must not hold up feeds, unless some group needs it for its majority.
	least = s.now
	for _, g := range s.copies {
		if confirmed := g.confirmed(); g.serving || confirmed != 0 {
			least = min(least, confirmed)
		}
	}
	return least
}
