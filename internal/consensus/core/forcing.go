package core

import (
	"maps"
	"math/rand/v2"
	"slices"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// ForceRecoverTicks is how long the operator's force-recover stays in effect.
const ForceRecoverTicks = 500

// forcing is the operator's force-recover. For as long as recovery has no proof, or other lineages
// have left this replica without a leader, it surveys the members, and offers those who answer a new lineage.
type forcing struct {
	incarnation uint64

	random   *rand.Rand
	clock    *clock
	identity *identityStore
	raft     *raftNode
	members  *members
	recovery *recovery
	send     func(Message)
	enter    func(Offer)
	parted   func() uint64

	until int
	// nonce lasts for the command, so that on a slow network an answer counts in a later round.
	nonce uint64
	// began and answers are the present round's. offer is what the last one led to, or else refusal.
	began   int
	answers survey
	offer   *Offer
	refusal error
}

func (f *forcing) begin() {
	f.until, f.nonce, f.offer, f.refusal = f.clock.now+ForceRecoverTicks, f.random.Uint64()|1, nil, nil
	f.beginRound()
	if !f.recovery.finishing {
		f.recovery.beginAttempt()
	}
}

func (f *forcing) beginRound() { f.began, f.answers = f.clock.now, survey{} }

func (f *forcing) tick() {
	if f.recovery.finishing && f.raft.hasLeader() {
		f.until = 0
	}
	if f.clock.now >= f.until {
		return
	}
	if f.clock.since(f.began) >= responseTicks {
		stranded := f.recovery.finishing && f.parted() != 0
		if (stranded || f.recovery.stuck()) && f.answers.answered(f.raft.id) {
			f.offer, f.refusal = f.answers.offer(f.random.Uint64()|1, f.members.newest)
		}
		f.beginRound()
	}
	if f.clock.since(f.began)%resendTicks != 1 {
		return
	}
	if f.offer != nil {
		for _, id := range slices.Sorted(maps.Keys(f.offer.Founders)) {
			f.send(Message{To: id, RecoveryRequest: &RecoveryRequest{Offer: f.offer}})
		}
	}
	// The newest membership may be one that is lost, with a removal that is lost too.
	for id := uint64(1); id < f.members.newest.NextID; id++ {
		f.send(Message{To: id, RecoveryRequest: &RecoveryRequest{Nonce: f.nonce, Survey: true}})
	}
}

// receive takes the messages of a forced recovery, from any lineage, and reports whether m was one.
func (f *forcing) receive(m Message) bool {
	switch request, response := m.RecoveryRequest, m.RecoveryResponse; {
	case request != nil && request.Survey:
		f.send(Message{To: m.From, RecoveryResponse: &RecoveryResponse{Nonce: request.Nonce, History: f.history()}})
	case request != nil && request.Offer != nil:
		if request.Offer.Founders[f.raft.id] == f.standing() && !f.recovery.savingIdentity() {
			f.enter(*request.Offer)
		}
	case response != nil && f.nonce != 0 && response.Nonce == f.nonce:
		f.answers[m.From] = response.History
	default:
		// An earlier release would go on with the answer, and leave no mark of the fork.
		return request != nil && request.Force
	}
	return true
}

func (f *forcing) standing() Standing {
	f.raft.drainReady()
	state, log := f.raft.state, f.raft.log
	return Standing{
		Incarnation: f.incarnation, LineageID: f.identity.Lineage.ID(), Term: state.Term,
		Last: log.last, Commit: wal.Position{Term: log.terms.At(state.Commit), Index: state.Commit},
	}
}

func (f *forcing) history() *History {
	return &History{
		Standing: f.standing(), Lineage: f.identity.Lineage, Terms: slices.Clone(f.raft.log.terms), Led: f.raft.hasLeader(),
		Newest: f.members.newest, Memberships: append([]Membership{f.members.current}, f.raft.log.pendingMemberships()...),
	}
}
