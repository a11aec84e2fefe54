package main

import (
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

// A peer with no leader campaigns after one to three times electionTicks. That doubles with each election that
// it gives up, up to maxUndecided times, since the votes may only have been slow.
const electionTicks, maxUndecided = 5, 4

var quietRaft = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// record is what a store saves of a group.
type record struct {
	state
	Hard *pb.HardState
	// The log has the entries after Cut, through Last.
	Cut, Last position
	// Unsure says that since a restore, the log has not been shown to have all that any peer has committed.
	Unsure bool    `json:",omitempty"`
	Ceded  cession `json:",omitempty"`
}

// group is this store's part in one region's Raft group. Its ID there is the store's.
type group struct {
	record
	s    *store
	raft *raft.RawNode
	// term and leads are Raft's, as last seen by noticeChange.
	term  uint64
	leads bool

	// heard has the stores that have spoken in this term and have not withdrawn: a leader's supporters, or a follower's leader.
	// For a supporter, it has the index at which its copy is frozen, or 0.
	heard map[uint64]uint64
	// supported is the leader that may be counting on this store.
	supported uint64
	// backers have granted it a pre-vote while it was Unsure.
	backers []uint64
	// serving says that the kit has been told of this leader.
	serving bool
	// writes have been proposed here, and are kept by their timestamps until their outcome is known.
	writes map[region.Timestamp]storekit.Write
	// restore saves a snapshot that has arrived, if Raft wants it.
	restore func()

	// refills has the last snapshot to each follower, unless that failed.
	refills map[uint64]refill
	// prompted has when Raft last took each follower's answer to a heartbeat.
	prompted map[uint64]region.Timestamp
	due      deadlines
	// logBytes is an estimate, which leaves out what the log had when the process started.
	logBytes uint64

	// These count ticks.
	leaderless, untilCampaign, frozenFor, queuedAt int
	undecided                                      int
	transferring, queued                           bool
}

// group returns the group of a region, whether or not the store has a copy.
func (s *store) group(id uint64) *group {
	g := s.groups[id]
	if g == nil {
		g = &group{s: s, heard: map[uint64]uint64{}, refills: map[uint64]refill{}, writes: map[region.Timestamp]storekit.Write{}}
		g.prompted = map[uint64]region.Timestamp{}
		g.ID, s.groups[id] = id, g
		s.load(groupKey(id), &g.record)
		g.startRaft()
	}
	return g
}

func (g *group) startRaft() {
	g.raft = must(raft.NewRawNode(&raft.Config{
		ID: g.s.id, Storage: raftLog{g}, Applied: g.Applied.Index, Logger: quietRaft,
		// Only leaders are ticked, so ElectionTick is just how long a transfer may take.
		HeartbeatTick: 1, ElectionTick: 3 * silentTicks, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256, MaxInflightBytes: 16 << 20, MaxUncommittedEntriesSize: 64 << 20,
		// A leader must apply a split in the turn in which it lets others know of it, since they may then elect the pieces' leaders.
		MaxCommittedSizePerReady: math.MaxUint64,
	}))
	g.term, g.leads = g.Hard.GetTerm(), false
	g.delayCampaign()
	g.touch()
}

func (g *group) touch() {
	g.s.touched[g] = true
	g.wake()
}

func (g *group) wake() {
	if !g.queued {
		g.queued, g.queuedAt, g.s.awake = true, g.s.ticks, append(g.s.awake, g)
	}
}

func (g *group) delayCampaign() {
	g.untilCampaign = (electionTicks + rand.N(2*electionTicks)) << g.undecided
}

func (g *group) hears(store uint64) bool {
	_, heard := g.heard[store]
	return heard
}

// isLeader says that this store has won an election, and has applied all that earlier leaders committed.
func (g *group) isLeader() bool { return g.leads && g.Applied.Term == g.term }

func (g *group) hasLeader() bool { return g.confirmed() != 0 || g.hears(g.raft.BasicStatus().Lead) }

// step takes a message from another store.
func (g *group) step(e *envelope, m *pb.Message) {
	kind := m.GetType()
	switch {
	case !g.s.wasIn(e.JoinedIn), kind == pb.MsgPreVote && g.hasLeader():
		return
	case !g.holdsKeys() && e.ConfVer <= g.Epoch.ConfVer:
		if kind == pb.MsgPreVote {
			// The refusal tells the candidate that this store's removal is committed, so that it stops counting on this vote.
			g.send(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: m.To, To: m.From, Term: new(g.term), Reject: new(true)})
		}
		return
	case !g.holdsKeys():
		// The leader may be going by what an earlier copy acknowledged.
		m.Commit = nil
	case kind == pb.MsgPreVote || kind == pb.MsgPreVoteResp:
		g.commitThrough(e.PeersChanged)
	}
	if kind == pb.MsgPreVoteResp && !m.GetReject() && !g.noteBacker(m.GetFrom()) {
		return
	}
	if kind != pb.MsgHeartbeatResp || m.GetTerm() != g.term || g.prompt(m.GetFrom(), e.Echo) {
		// Raft refuses only messages that it is safe to drop.
		_ = g.raft.Step(m)
	}
	g.noticeChange()
	if m.GetTerm() == g.term && (e.Supports && g.leads || kind == pb.MsgApp || kind == pb.MsgHeartbeat) {
		g.heard[m.GetFrom()] = e.FrozenAt
	}
	g.touch()
}

// prompt lets Raft see one answer to a heartbeat in each round trip. It would send entries for every one, though the same are on their way.
func (g *group) prompt(follower uint64, echo region.Timestamp) bool {
	if echo != 0 && echo <= g.prompted[follower] {
		return false
	}
	g.prompted[follower] = g.s.now
	return true
}

// commitThrough takes a peer's word that an entry is committed, which Raft would take only from a leader. If that has died
// in the middle of a change of peers, the longest log may be with a store that believes it has no vote, and nobody could be elected.
func (g *group) commitThrough(entry position) {
	if g.leads || entry.Index <= g.Applied.Index || g.raft.HasReady() {
		return
	}
	if term, err := (raftLog{g}).Term(entry.Index); err == nil && term == entry.Term {
		g.Hard.Commit = &entry.Index
		g.startRaft()
	}
}

// advance puts what Raft has ready in the turn's batch.
func (g *group) advance() {
	if !g.raft.HasReady() {
		return
	}
	s, ready := g.s, g.raft.Ready()
	changesPeers := slices.ContainsFunc(ready.CommittedEntries, func(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal })
	for _, m := range ready.Messages {
		// Followers sync while their leader does. But a peer must not learn of its removal before the leader has saved that.
		if m.GetType() == pb.MsgApp && !changesPeers {
			g.send(m)
		} else {
			s.whenSaved(func() { g.send(m) })
		}
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		g.Hard = ready.HardState
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		g.restore()
	}
	raftLog{g}.add(ready.Entries)
	for _, e := range ready.CommittedEntries {
		// An entry can leave work for the next tick, as a freeze does.
		g.apply(e)
		g.wake()
	}
	if g.Unsure && g.Applied.Term == g.Hard.GetTerm() && g.raft.BasicStatus().Lead != raft.None {
		g.setUnsure(false)
	}
	if cut := (raftLog{g}).trim(); cut || !raft.IsEmptyHardState(ready.HardState) || len(ready.Entries)+len(ready.CommittedEntries) > 0 {
		s.put(groupKey(g.ID), &g.record)
	}
	s.mustSync = s.mustSync || ready.MustSync
	// Raft now takes the batch for saved. Nothing comes of that before the next turn.
	g.raft.Advance(ready)
	if g.noticeChange(); g.raft.HasReady() {
		g.touch()
	}
}

func (g *group) send(m *pb.Message) {
	kind := m.GetType()
	if kind == pb.MsgSnap {
		g.sendSnapshot(m.GetTo())
		return
	}
	e := &envelope{
		Kind: raftMessage, Time: g.s.now,
		Group: g.ID, ConfVer: g.Epoch.ConfVer, PeersChanged: g.PeersChanged, JoinedIn: g.JoinedIn[m.GetTo()],
	}
	if (kind == pb.MsgAppResp || kind == pb.MsgHeartbeatResp) && g.holdsKeys() && m.GetTerm() == g.term && m.GetTo() == g.raft.BasicStatus().Lead {
		if e.Supports, g.supported = true, m.GetTo(); g.Frozen != nil {
			e.FrozenAt = g.Frozen.Index
		}
	}
	if l := g.s.link(m.GetTo()); l.takes(m) {
		e.Raft = must(proto.Marshal(m))
		l.send(e)
	}
	if (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && !g.leads {
		// It was made before this store stepped down, and would put the follower back to sleep.
		g.withdrawFrom(m.GetTo())
	}
}

// tick is given the store's ticks since its last, and says whether the group must stay awake.
// One that sleeps sends nothing and has no timer: its links watch for it.
func (g *group) tick(elapsed int) (busy bool) {
	if !g.holdsKeys() {
		if !g.s.touched[g] {
			delete(g.s.groups, g.ID)
		}
		return g.s.touched[g]
	}
	g.s.touched[g] = true
	if g.leaderless += elapsed; g.hasLeader() {
		g.leaderless, g.undecided = 0, 0
		g.delayCampaign()
	}
	if g.Frozen != nil {
		g.tickFrozen()
	}
	if g.leads {
		busy = g.tickLeader()
	} else if g.leaderless > 0 {
		g.seekLeader(elapsed)
	}
	return busy || g.leaderless > 0 || g.Frozen != nil
}

func (g *group) seekLeader(elapsed int) {
	if l := g.s.links[g.supported]; l != nil && l.up && !l.isBacklogged() {
		// A leader that has only lost touch answers this with a heartbeat.
		g.withdrawFrom(g.supported)
	}
	if g.untilCampaign -= elapsed; g.untilCampaign > 0 {
		return
	}
	if g.raft.BasicStatus().RaftState == raft.StateCandidate {
		g.undecided = min(g.undecided+1, maxUndecided)
	}
	g.delayCampaign()
	_ = g.raft.Campaign()
}

func (g *group) tickLeader() (busy bool) {
	g.due.tick(g.s.ticks, g.Applied.Index)
	busy = !g.serving || g.transferring || g.isJoint()
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		busy = busy || id != g.s.id && g.s.link(id).up && (!g.hears(id) || p.Match < g.Last.Index)
	})
	if busy {
		g.raft.Tick()
		g.finishStep()
	}
	return busy
}
