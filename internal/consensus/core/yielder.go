package core

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
)

// ErrSetAside stops a replica whose history the cluster has given up. The caller must open it again,
// with a fresh state machine. Its log then moves to a subfolder, and it is refilled as an empty disk is.
var ErrSetAside = errors.New("the cluster has given up this replica's history in a forced recovery")

// yielder moves a replica that has no leader to another lineage, once that has proved to be the one
// that serves. The proof is a linearizable read which began after this replica last had a leader.
type yielder struct {
	logger   *slog.Logger
	random   *rand.Rand
	clock    *clock
	identity *identityStore
	raft     *raftNode
	members  *members
	recovery *recovery
	reads    *reads
	send     func(Message)
	stop     func(cause error)

	// nonce is that of its challenges, or 0 if it has sent none since it had a leader.
	nonce uint64
	// foreign is the last replica of another lineage that it has heard from since, at heardAt.
	foreign uint64
	heardAt int
	// rival is one of those that serves, and that it outranks.
	rival uint64
}

func (y *yielder) reset() { y.nonce, y.foreign, y.rival = 0, 0, 0 }

// parted names a running replica of another lineage, if this one has no leader, or is 0.
func (y *yielder) parted() uint64 {
	if y.clock.since(y.heardAt) >= attemptTicks {
		return 0
	}
	return y.foreign
}

// observe answers the gossip of another lineage with a challenge.
func (y *yielder) observe(m Message) {
	if gossip := m.RecoveryResponse; gossip == nil || gossip.Nonce != 0 || y.raft.hasLeader() {
		return
	}
	y.foreign, y.heardAt = m.From, y.clock.now
	if y.nonce == 0 {
		y.nonce = y.random.Uint64() | 1
	}
	y.send(Message{To: m.From, RecoveryRequest: &RecoveryRequest{Nonce: y.nonce, Challenge: true}})
}

// receive takes challenges and their answers, and reports whether m was one.
func (y *yielder) receive(m Message) bool {
	switch request, response := m.RecoveryRequest, m.RecoveryResponse; {
	case request != nil && request.Challenge:
		if m.Lineage.ID() != y.identity.Lineage.ID() && !y.raft.hasLeader() {
			y.foreign, y.heardAt = m.From, y.clock.now
		}
		y.reads.add(func(_ uint64, err error) {
			if err == nil {
				y.send(Message{To: m.From, RecoveryResponse: &RecoveryResponse{Nonce: request.Nonce, Serves: true, Membership: y.members.newest}})
			}
		})
	case response == nil || !response.Serves:
		return false
	case response.Nonce != y.nonce || m.Lineage.ID() == y.identity.Lineage.ID() || y.recovery.savingIdentity():
	case y.outranks(m.Lineage):
		y.rival = m.From
	case y.identity.GivenUpFor.descendsFrom(m.Lineage):
	case response.Membership.Removed(y.raft.id):
		y.members.expelled = true
	default:
		y.yield(m.Lineage)
	}
	return true
}

// outranks reports whether this log has entries from a forced recovery that another lineage knows nothing
// of. They may be acknowledged writes whose loss nobody has accepted, so only an operator gives them up.
func (y *yielder) outranks(other Lineage) bool {
	return !other.includes(y.identity.Lineage.at(y.raft.log.last.Term))
}

func (y *yielder) yield(to Lineage) {
	yielded := y.identity.identity
	yielded.Aside = &aside{Folder: fmt.Sprintf("%s%016x", asidePrefix, y.nonce), Successor: to}
	if err := y.identity.save(yielded); err != nil {
		y.stop(err)
		return
	}
	y.logger.Warn("a forced recovery has given up this replica's history; setting it aside, to be refilled by the others", "subfolder", yielded.Aside.Folder)
	y.stop(ErrSetAside)
}
