package core

import (
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// changeTicks is how long a change of membership may take.
const changeTicks = 500

// The only voter asks nobody when it starts, so a copy of its machine would serve beside the voters that came later.
var (
	errGrowsFromOne = Refused("a cluster of one voter takes no other, since an old copy of its machine could then serve alone. To grow it, stop it cleanly, run %s, "+
		"start a replica on that folder and the others on empty ones, and run `quarry init` with all their addresses. "+
		"To change its machine, use `quarry member move`. `quarry member add --learner` adds a replica that does not vote", recoverCommand)
	errShrinksToOne = Refused("that would leave one voter, which could never take another: add a voter first, or use `quarry member replace`. "+
		"For a cluster of one, stop both voters cleanly, run %s on either, start a replica on that folder, and run `quarry init` with its address", recoverCommand)
)

// reconfiguration changes the membership, one replica at a time: at the operator's
// request, or to promote a learner that has caught up.
type reconfiguration struct {
	logger        *slog.Logger
	clock         *clock
	raft          *raftNode
	members       *members
	timeout       *electionTimeout
	detector      *failureDetector
	transfer      *leaderTransfer
	inGracePeriod func() bool
	send          func(Message)

	// change is the operator's request that is under way.
	change *change
	// promotion is the check that precedes giving a learner its vote.
	promotion *livenessCheck
	// pendingIndex must be applied before the next change.
	pendingIndex uint64
	// servedIn is the last term in which each replica said that it serves. A restart would have ended that term.
	servedIn map[uint64]uint64
	// nextRemoval leaves the operator room for other changes, between tries at removing a member that has been replaced.
	nextRemoval int
}

// plan returns the membership wanted in place of the current one, and the replica that differs in it.
type plan func(current Membership) (Membership, uint64, error)

type change struct {
	plan     plan
	done     func(id uint64, err error)
	id       uint64
	entry    wal.Position // once proposed
	deadline int
	// liveness must be passed by a majority, both before and after the change.
	liveness *livenessCheck
	// followed says that an entry follows the committed change. Commit indexes are
	// saved only with entries, and a restart must not need a removed replica.
	committed, followed bool
}

func (r *reconfiguration) add(address string, learner bool, done func(id uint64, err error)) {
	r.begin(done, func(m Membership) (Membership, uint64, error) {
		wanted := Member{ID: m.NextID, Address: address, Learner: true, Joining: !learner}
		i := slices.IndexFunc(m.Members, func(member Member) bool { return member.Address == address })
		switch {
		case !learner && m.hasOneVoter() && (i < 0 || m.Members[i].Learner):
			return m, 0, errGrowsFromOne
		case i < 0 && len(m.Members) >= MaxMembers:
			return m, 0, Refused("a cluster has at most %d members", MaxMembers)
		case i < 0:
		case m.Members[i].Learner && m.Members[i].Joining == wanted.Joining:
			// A new version would start the check for its promotion over.
			return m, m.Members[i].ID, nil
		case m.Members[i].Learner:
			wanted.ID = m.Members[i].ID
		case learner:
			return m, 0, Refused("%s is already the voting replica %d", address, m.Members[i].ID)
		default:
			return m, m.Members[i].ID, nil
		}
		return m.with(wanted), wanted.ID, nil
	})
}

func (r *reconfiguration) move(id uint64, address string, done func(error)) {
	r.begin(func(_ uint64, err error) { done(err) }, func(m Membership) (Membership, uint64, error) {
		member, found := m.Member(id)
		switch {
		case !found:
			return m, id, Refused("there is no replica %d", id)
		case member.Address == address:
			return m, id, nil
		case slices.ContainsFunc(m.Members, func(other Member) bool { return other.Address == address }):
			return m, id, Refused("%s is another replica's address", address)
		}
		member.Address = address
		return m.with(member), id, nil
	})
}

func (r *reconfiguration) remove(id uint64, done func(error)) {
	if id == r.raft.id && r.raft.isLeader() && !r.members.current.leavesOneVoter(id) {
		r.transfer.request(raft.None, func(err error) {
			if err == nil {
				err = ErrNotLeader
			}
			done(err)
		})
		return
	}
	r.begin(func(_ uint64, err error) { done(err) }, func(m Membership) (Membership, uint64, error) {
		switch {
		case id == raft.None || id >= m.NextID:
			return m, id, Refused("there is no replica %d", id)
		case m.Removed(id):
			return m, id, nil
		case m.leavesOneVoter(id):
			return m, id, errShrinksToOne
		case id == r.raft.id:
			return m, id, ErrNotLeader
		}
		return m.without(id), id, nil
	})
}

func (r *reconfiguration) begin(done func(uint64, error), plan plan) {
	switch {
	case !r.raft.isLeader():
		done(0, ErrNotLeader)
	case r.change != nil:
		done(0, Refused("another change of membership is under way"))
	default:
		r.change = &change{plan: plan, done: done, deadline: r.clock.now + changeTicks, liveness: r.detector.beginLivenessCheck()}
	}
}

func (r *reconfiguration) finish(result error) {
	if ch := r.change; ch != nil {
		r.change = nil
		ch.done(ch.id, result)
	}
}

func (r *reconfiguration) tick() {
	r.raft.drainReady()
	r.commitFromGossip()
	r.askLearners()
	switch ch := r.change; {
	case ch != nil && r.raft.leader != r.raft.id && !r.inGracePeriod():
		r.finish(ErrNotLeader)
	case ch != nil && r.clock.now >= ch.deadline:
		r.finish(ErrUnavailable)
	case !r.mayPropose():
	case ch == nil:
		r.promoteLearner()
		r.removeReplaced()
		r.confirmVoters()
	case ch.followed:
		r.finish(nil)
	case ch.committed:
		ch.followed = r.raft.raw.Propose(nil) == nil
		r.raft.drainReady()
		r.pendingIndex = r.raft.log.last.Index
	default:
		r.proposeChange(ch)
		if r.change == nil { // Requests that change nothing could take every tick.
			r.promoteLearner()
		}
	}
}

// commitFromGossip commits a change that is in this log and that another replica
// knows to be committed. With no leader to say so, an election might otherwise
// wait for the vote of a replica that has been removed.
func (r *reconfiguration) commitFromGossip() {
	entry := r.members.newest.Entry
	if r.raft.log.holds(entry) && entry.Index > r.raft.state.Commit && !r.raft.hasLeader() {
		r.raft.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(r.raft.state.Term), Commit: new(entry.Index)})
		r.raft.drainReady()
	}
}

// mayPropose is stricter than the library, which would silently turn
// a change that came too early into an empty entry.
func (r *reconfiguration) mayPropose() bool {
	applied := r.raft.applied
	return r.raft.isLeader() && !r.transfer.requested() && applied.Term == r.raft.state.Term && applied.Index >= r.pendingIndex
}

func (r *reconfiguration) proposeChange(ch *change) {
	next, id, err := ch.plan(r.members.current)
	ch.id = id
	if err != nil || next.Version == r.members.current.Version {
		r.finish(err)
		return
	}
	alive := ch.liveness.poll()
	if !next.hasMajority(alive) || !r.members.current.hasMajority(alive) {
		// A voter that answers heartbeats has until the deadline to save the entry.
		silent := r.clock.since(ch.liveness.began) >= r.timeout.quorumTicks() && !next.hasMajority(r.detector.responsive)
		if silent || r.clock.now+1 >= ch.deadline {
			failed := r.members.current.voters(func(id uint64) bool { return !alive(id) })
			r.finish(Refused("too few voters are answering to form a majority after this change: replicas %v did not save a new entry", failed))
		}
		return
	}
	if err := r.propose(next, id); err != nil {
		r.finish(err)
		return
	}
	ch.entry = wal.Position{Term: r.raft.state.Term, Index: r.pendingIndex}
}

// askLearners has the joining learners and the replacements describe themselves, until they serve. The request changes nothing.
func (r *reconfiguration) askLearners() {
	if !r.raft.isLeader() || r.clock.now%resendTicks != 0 {
		return
	}
	for _, m := range r.members.current.Members {
		if (m.Joining || r.replaced(m) != 0) && r.detector.responsive(m.ID) && r.servedIn[m.ID] != r.raft.state.Term {
			r.send(Message{To: m.ID, RecoveryRequest: &RecoveryRequest{}})
		}
	}
}

func (r *reconfiguration) observe(from uint64, response RecoveryResponse) {
	if response.Recovered && response.whole() && !response.Unready {
		r.servedIn[from] = response.Term
	}
}

// promoteLearner gives a vote to a joining learner that serves. That can raise the size of a
// majority, so the learner and a majority of the present voters must first prove alive.
func (r *reconfiguration) promoteLearner() {
	if r.members.current.hasOneVoter() {
		return // An earlier release may have left a learner joining.
	}
	ready := func(m Member) bool {
		return m.Joining && r.detector.responsive(m.ID) && r.servedIn[m.ID] == r.raft.state.Term
	}
	if r.promotion != nil && r.clock.since(r.promotion.began) >= changeTicks {
		r.promotion = nil
	}
	if r.promotion == nil {
		if !slices.ContainsFunc(r.members.current.Members, ready) {
			return
		}
		r.promotion = r.detector.beginLivenessCheck()
	}
	alive := r.promotion.poll()
	current := r.members.current
	i := slices.IndexFunc(current.Members, func(m Member) bool { return ready(m) && alive(m.ID) })
	if i < 0 || !current.hasMajority(alive) {
		return
	}
	m := current.Members[i]
	if err := r.propose(current.with(Member{ID: m.ID, Address: m.Address, Replaces: m.Replaces}), m.ID); err != nil {
		r.logger.Warn("cannot promote a learner", "replica", m.ID, "error", err)
	}
}

// confirmVoters follows a change to an even number of voters with a version that changes nothing. Half of them are then enough for a recovery.
func (r *reconfiguration) confirmVoters() {
	m := r.members.current
	self, isMember := m.Member(r.raft.id)
	if !m.votersAreNew() || !isMember || r.change != nil || !r.mayPropose() {
		return
	}
	if n := len(m.Voters()); n < 4 || n%2 == 1 {
		return
	}
	if err := r.propose(m.with(self), self.ID); err != nil {
		r.logger.Warn("cannot confirm the voters", "error", err)
	}
}

func (r *reconfiguration) propose(next Membership, changed uint64) error {
	confChange, err := next.confChange(changed)
	if err != nil {
		return err
	}
	if err := r.raft.raw.ProposeConfChange(confChange); err != nil {
		return fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	r.raft.drainReady()
	r.pendingIndex, r.promotion = r.raft.log.last.Index, nil
	return nil
}

// applyCommitted puts a committed change of membership into effect.
func (r *reconfiguration) applyCommitted(e *pb.Entry, isNews bool) {
	confChange, m := decodeConfChange(e)
	r.raft.raw.ApplyConfChange(confChange)
	before := r.members.current
	r.members.set(m)
	r.raft.log.confChangeCommitted(e.GetIndex())
	if isNews && !slices.Equal(before.Members, m.Members) {
		r.logger.Info("membership changed", "change", confChange.GetType().String(), "replica", confChange.GetNodeId())
	}
	if ch := r.change; ch != nil && ch.entry == m.Entry {
		ch.committed = true
	}
}
