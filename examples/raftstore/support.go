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
	g.resign()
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

// question asks whether the store led a region, in a term, when a timestamp was taken.
type question struct {
	region, term uint64
	at           region.Timestamp
	done         chan error
}

func (s *store) askSupporters(q *question) {
	s.now, s.questions = max(s.now, q.at), append(s.questions, q)
	if g := s.groups[q.region]; g != nil && g.serving {
		for id := range g.heard {
			s.links[id].askForBeat()
		}
	}
}

func (s *store) answerQuestions() {
	s.questions = slices.DeleteFunc(s.questions, func(q *question) bool {
		switch g := s.groups[q.region]; {
		case g == nil || !g.serving || g.term != q.term:
			q.done <- errNotLeader
		case g.confirmed() >= q.at:
			q.done <- nil
		default:
			return false
		}
		return true
	})
}

// beatOnRequest takes one timestamp for all the stores that want a beat.
func (s *store) beatOnRequest() {
	var wanting []*link
	select {
	case l := <-s.beatsWanted:
		wanting = append(wanting, l)
	case <-s.life.Done():
		return
	}
	for range len(s.beatsWanted) {
		wanting = append(wanting, <-s.beatsWanted)
	}
	if now, err := s.kit.Timestamp(s.life); err == nil {
		s.post(func() {
			s.now = max(s.now, now)
			for _, l := range wanting {
				l.beat()
			}
		})
	}
}

const tickLength = storefeed.TickInterval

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

// promise answers the tick, if the turn had one. Every group that has lost its majority must have been resigned.
func (s *store) promise() {
	if !s.ticked {
		return
	}
	confirmed := s.confirmed()
	if s.ticked, s.promised = false, max(s.promised, confirmed); s.confirming != nil {
		s.confirming <- confirmed
		s.confirming = nil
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
	if s.now.Time().Sub(least.Time()) < 2*tickLength {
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
