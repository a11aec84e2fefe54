package core

// gossipTicks is how often the membership is sent to the others, since it may be lost.
const gossipTicks = 50

// GossipInterval is therefore the longest that a running member sends another nothing.
const GossipInterval = gossipTicks * TickInterval

// members is what this replica knows of the membership, from its log and from gossip.
// Without gossip, a replica that knows only members which have since been removed
// would have nobody to ask, and no address to answer to.
type members struct {
	clock   *clock
	raft    *raftNode
	addPeer func(Member)
	send    func(Message)

	// current is the membership as of the last dispatched entry.
	current Membership
	// newest is the latest committed membership known from any source.
	newest   Membership
	gossipAt int
}

func (ms *members) selfVotes() bool   { return ms.current.votes(ms.raft.id) }
func (ms *members) selfRemoved() bool { return ms.newest.Removed(ms.raft.id) }

// set records the membership of the log or of a snapshot.
func (ms *members) set(m Membership) {
	ms.current = m
	ms.learn(m)
}

// learn records a membership that is known to be committed.
func (ms *members) learn(m Membership) {
	if m.Version <= ms.newest.Version {
		return
	}
	ms.newest, ms.gossipAt = m, ms.clock.now
	for _, member := range m.Members {
		ms.addPeer(member)
	}
}

// learnFromLog records the changes that the log holds as committed. Dispatching them may be seconds away.
func (ms *members) learnFromLog() {
	for _, e := range ms.raft.log.confChanges {
		if e.GetIndex() <= ms.raft.state.Commit && e.GetIndex() > ms.newest.Entry.Index {
			_, m := decodeConfChange(e)
			ms.learn(m)
		}
	}
}

func (ms *members) tick() {
	if ms.clock.now < ms.gossipAt {
		return
	}
	ms.gossipAt = ms.clock.now + gossipTicks
	for _, m := range ms.newest.Members {
		if m.ID != ms.raft.id {
			ms.gossipTo(m.ID)
		}
	}
}

// gossipTo sends a response with no nonce, which recovery therefore does not count.
func (ms *members) gossipTo(id uint64) {
	ms.send(Message{To: id, RecoveryResponse: &RecoveryResponse{Membership: ms.newest}})
}
