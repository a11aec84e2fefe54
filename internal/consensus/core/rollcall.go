package core

import (
	"cmp"
	"slices"
)

// partingTicks separates stops that must come in order. A replica's connections close before it writes its seal.
const partingTicks = 10

// rollCall chooses a seal's witnesses. A bare majority can start again only if its members name each other,
// so voters that stop together do so in the order of their IDs, and each names those that stop last.
// No choice of witnesses is unsafe.
type rollCall struct {
	clock   *clock
	raft    *raftNode
	members *members
	send    func(Message)

	nonce uint64 // 0 until this replica is stopping
	peers map[uint64]attendance
}

type attendance struct {
	lastHeard int
	// present says that it has answered the roll call, stopping that it has begun its own, and left that it has since gone.
	present, stopping, left bool
	// lost says that its connection has ended with no roll call, and that it has not been heard from since.
	lost bool
}

func (r *rollCall) begin(nonce uint64) {
	r.nonce = nonce | 1
	for _, id := range r.others() {
		r.send(Message{To: id, RecoveryRequest: &RecoveryRequest{Nonce: r.nonce, Stopping: true}})
	}
}

func (r *rollCall) others() []uint64 {
	return r.members.newest.voters(func(id uint64) bool { return id != r.raft.id })
}

func (r *rollCall) observe(m Message) {
	peer := r.peers[m.From]
	switch request, answer := m.RecoveryRequest, m.RecoveryResponse; {
	case request != nil && request.Stopping:
		peer.stopping = true
	case request != nil && request.Incarnation != 0: // It has started again.
		peer = attendance{}
	case answer != nil && answer.Fenced && r.nonce != 0 && answer.Nonce == r.nonce:
		peer.present = !peer.left
	}
	peer.lastHeard, peer.lost = r.clock.now, false
	r.peers[m.From] = peer
}

func (r *rollCall) disconnected(id uint64) {
	peer := r.peers[id]
	if peer.stopping {
		peer = attendance{lastHeard: r.clock.now, left: true}
	}
	peer.lost = !peer.left
	r.peers[id] = peer
}

// witnesses are the voters most likely to be there at the next start: those that
// stay, then those that stop last, then those last heard from.
func (r *rollCall) witnesses() []uint64 {
	rank := func(id uint64) (kind, order int) {
		switch peer := r.peers[id]; {
		case !peer.present:
			return 0, peer.lastHeard
		case peer.stopping:
			return 1, int(id)
		}
		return 2, 0
	}
	others := r.others()
	slices.SortStableFunc(others, func(a, b uint64) int {
		kindA, orderA := rank(a)
		kindB, orderB := rank(b)
		return cmp.Or(cmp.Compare(kindB, kindA), cmp.Compare(orderB, orderA))
	})
	return others[:(len(others)+1)/2]
}

// prefersNeither reports whether there are two other voters, and both have answered that they stay, or the better witness has crashed.
// With just that one named, a replica whose memo lasts could not go on with the other.
func (r *rollCall) prefersNeither() bool {
	others := r.others()
	stays := func(id uint64) bool { return r.peers[id].present && !r.peers[id].stopping }
	return len(others) == 2 && (stays(others[0]) && stays(others[1]) || r.peers[r.witnesses()[0]].lost)
}

// awaitsEither reports whether one of two other voters, which was heard from lately, has yet to answer.
func (r *rollCall) awaitsEither() bool {
	others := r.others()
	return len(others) == 2 && slices.ContainsFunc(others, func(id uint64) bool {
		peer := r.peers[id]
		return !peer.present && !peer.left && r.clock.since(peer.lastHeard) <= gossipTicks+responseTicks
	})
}

// done reports whether the witnesses have answered, and it is this replica's turn.
func (r *rollCall) done() bool {
	witnesses := r.witnesses()
	return !slices.ContainsFunc(r.others(), func(id uint64) bool {
		switch peer := r.peers[id]; {
		case slices.Contains(witnesses, id):
			return !peer.present
		case peer.stopping:
			// Until it has answered, it may count on this replica to stay.
			return id < r.raft.id || !peer.present
		default:
			return peer.left && r.clock.since(peer.lastHeard) < partingTicks
		}
	})
}
