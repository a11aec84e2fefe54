package core

// gossipTicks is how often the membership is sent to the others, since it may be lost.
const gossipTicks = 50

// members is what this replica knows of the membership, from its log and from gossip.
// Without gossip, a replica that knows only members which have since been removed
// would have nobody to ask, and no address to answer to.
type members struct {
	clock      *clock
	raft       *raftNode
	addPeer    func(Member)
	dropPeers  func()
	send       func(Message)
	prevailing func() Lineage

	// current is the membership as of the last dispatched entry.
	current Membership
	// newest is the latest committed membership known from any source.
	newest   Membership
	gossipAt int
	// borrowed says that it has peers which no membership of its lineage has named.
	borrowed bool
	// expelled says that another lineage serves, and has removed this replica.
	expelled bool
}

func (ms *members) selfVotes() bool   { return ms.current.votes(ms.raft.id) }
func (ms *members) selfRemoved() bool { return ms.expelled || ms.newest.Removed(ms.raft.id) }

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
	if ms.borrowed {
		ms.dropPeers()
	}
	ms.newest, ms.gossipAt, ms.borrowed = m, ms.clock.now, false
	for _, member := range m.Members {
		ms.addPeer(member)
	}
}

// borrow lets a replica that knows no members answer one of another lineage, which may be all that it ever hears from.
func (ms *members) borrow(foreign Member) {
	if ms.newest.Version == 0 {
		ms.borrowed = true
		ms.addPeer(foreign)
	}
}

// startOver forgets what gossip said in the last lineage, which may be lost, and has every peer added anew.
func (ms *members) startOver(offered Membership) {
	ms.dropPeers()
	ms.newest, ms.borrowed, ms.expelled = Membership{}, false, false
	if offered.Version < ms.current.Version {
		offered = ms.current
	}
	ms.learn(offered)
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
	ms.send(Message{To: id, RecoveryResponse: &RecoveryResponse{Membership: ms.newest, Prevailing: ms.prevailing()}})
}
