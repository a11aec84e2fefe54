package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// failureDetector knows when each replica was last heard from, and feeds the delays
// that it measures to the election timeout.
type failureDetector struct {
	clock   *clock
	raft    *raftNode
	timeout *electionTimeout

	// lastHeard covers the present leader's term. A leader's own entry is when it was elected.
	lastHeard map[uint64]int
	// timedOut is the last silence that was taken for a failure. If it ends, the timeout was too short.
	timedOut silence
	// votedAt is when this replica voted, for itself or another, in votedTerm.
	votedAt   int
	votedTerm uint64
}

// silence is a time in which a follower heard nothing from its leader, or a leader from a majority.
type silence struct {
	term  uint64
	since int
	// led says that this replica was the leader.
	led bool
}

// responsive reports whether a replica has lately answered this leader. See also livenessCheck.
func (d *failureDetector) responsive(id uint64) bool {
	at, ok := d.lastHeard[id]
	return id == d.raft.id || ok && d.clock.since(at) <= d.timeout.quorumTicks()
}

// checkLeader reports whether a follower should still wait for its leader. Followers
// time out at three quarters of the timeout, so that they can vote when the first campaigns.
func (d *failureDetector) checkLeader() (alive bool) {
	last := d.lastHeard[d.raft.leader]
	if d.clock.since(last) < d.timeout.ticks()*3/4 {
		return true
	}
	d.timedOut = silence{term: d.raft.state.Term, since: last}
	return false
}

// checkQuorum reports whether this leader has lately heard from a majority, or was only just elected.
func (d *failureDetector) checkQuorum(m Membership) (alive bool) {
	limit := d.timeout.quorumTicks()
	if d.clock.since(d.lastHeard[d.raft.id]) <= limit || m.hasMajority(d.responsive) {
		return true
	}
	d.timedOut = silence{term: d.raft.state.Term, since: d.clock.now - limit, led: true}
	return false
}

// observe records a message that Raft has seen.
func (d *failureDetector) observe(m *pb.Message) {
	if m.GetTerm() != d.raft.state.Term {
		// A late heartbeat of the term that timed out shows that its sender was only slow.
		heartbeat := m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgHeartbeatResp
		if heartbeat && m.GetTerm() == d.timedOut.term {
			d.endSilence()
		}
		return
	}
	from := m.GetFrom()
	last, heardBefore := d.lastHeard[from]
	d.lastHeard[from] = d.clock.now
	if m.GetType() == pb.MsgVoteResp && !d.raft.hasLeader() {
		d.measureVote()
	}
	switch {
	case from != d.raft.leader:
	case d.timedOut.term == d.raft.state.Term:
		d.endSilence()
	case heardBefore:
		d.timeout.observeDelay(last)
	}
}

// endSilence records the length of the silence that timed out, now that it is over.
func (d *failureDetector) endSilence() {
	if d.clock.since(d.timedOut.since) < d.timeout.ticks() {
		d.timeout.observeDelay(d.timedOut.since)
	} else {
		d.timeout.observeOutage(d.timedOut)
	}
	d.timedOut = silence{}
}

// observeRTT records the answer to a ReadIndex request. A quick one from a new leader shows
// that the old one failed, not the network, so its silence will not raise the timeout.
func (d *failureDetector) observeRTT(sentAt int) {
	if d.timedOut.term == d.raft.state.Term {
		d.endSilence() // the same leader is back, and its silence held up this answer
	}
	quick := d.timeout.observeRTT(sentAt)
	if quick {
		d.timedOut = silence{}
	}
}

// observeOwnVote starts timing an election, if this replica has just voted in it.
func (d *failureDetector) observeOwnVote() {
	if state := d.raft.state; state.Vote != raft.None && state.Term != d.votedTerm && !d.raft.hasLeader() {
		d.votedAt, d.votedTerm = d.clock.now, state.Term
	}
}

// measureVote stands in for an RTT while there is no leader to send ReadIndex to.
func (d *failureDetector) measureVote() {
	if d.votedTerm == d.raft.state.Term {
		d.timeout.observeDelay(d.votedAt)
	}
}

func (d *failureDetector) observeNewLeader() {
	d.measureVote()
	if d.raft.isLeader() && d.timedOut.led {
		d.endSilence() // Its pre-votes may have overtaken the heartbeats whose late answers would have shown that.
	}
	clear(d.lastHeard)
	if d.raft.isLeader() {
		d.lastHeard[d.raft.id] = d.clock.now
	}
}
