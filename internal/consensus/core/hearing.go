package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// suspicion is a silence that this replica gave up on: a follower's leader's, or a leader's majority's.
type suspicion struct {
	term  uint64
	since int
}

// hear notes a sign of life, and how long it was waited for.
func (c *Core) hear(m *pb.Message) {
	if c.drainReady(); m.GetTerm() != c.state.Term {
		c.hearLate(m)
		return
	}
	e, from := &c.election, m.GetFrom()
	last, heard := e.heard[from]
	e.heard[from] = c.now
	if m.GetType() == pb.MsgVoteResp && c.leader == raft.None {
		c.timeVote()
	}
	if from == c.leader {
		if e.suspicion.term == c.state.Term {
			c.endSuspicion()
		} else if heard {
			e.timeout.observe(last, c.now)
		}
		e.campaignAt = c.now + c.electionTicks() + c.turn()
	}
}

// hearLate learns that a suspicion was false from a heartbeat, or an answer to one, of the
// term that it ended.
func (c *Core) hearLate(m *pb.Message) {
	beat := m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgHeartbeatResp
	if beat && m.GetTerm() == c.election.suspicion.term {
		c.endSuspicion()
	}
}

// endSuspicion takes the first word from a suspect.
func (c *Core) endSuspicion() {
	e := &c.election
	if c.now-e.suspicion.since < c.electionTicks() {
		e.timeout.observe(e.suspicion.since, c.now)
	} else {
		e.timeout.observeOutage(e.suspicion, c.now)
	}
	e.suspicion = suspicion{}
}

// timeRoundTrip takes the answer to a request for a read index. A quick one from a
// successor shows that the fault lay with the suspect, and not with the network.
func (c *Core) timeRoundTrip(askedAt int) {
	e := &c.election
	if e.suspicion.term == c.state.Term {
		c.endSuspicion() // the answer is the suspect's first word, and was held up by its outage
	}
	if e.timeout.observeRoundTrip(askedAt, c.now) {
		e.suspicion = suspicion{}
	}
}

// timeVote measures the network while there is no leader to ask for a read index.
func (c *Core) timeVote() {
	if e := &c.election; e.votedTerm == c.state.Term {
		e.timeout.observe(e.votedAt, c.now)
	}
}
