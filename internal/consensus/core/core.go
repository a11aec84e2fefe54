// Package core is one replica's share of consensus as a deterministic state
// machine: Raft, the log, snapshots, reads, membership and recovery from old
// disks. It has no goroutine, clock or socket, and all its chance comes from a
// seed, so a simulation runs the same code as a server.
//
// The caller's obligations: make every call from within Core.Do, one at a time,
// except where a method says otherwise; call Tick every TickInterval; and
// provide a Host that keeps the promises of its interface.
package core

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

// TickInterval is the unit of every timeout. Time is counted in ticks, not read
// from a clock, so a replica that was frozen does not blame the others.
const TickInterval = 10 * time.Millisecond

const (
	heartbeatTicks = 2
	// probeTicks is the least time between probes of a follower's place in the log.
	probeTicks = 4
	// maxMessageBytes bounds an append, unless one entry is larger.
	maxMessageBytes = 96 << 10
	// maxInflightBytes and maxInflightMessages bound what a follower has been
	// sent and has not acknowledged.
	maxInflightBytes    = 4 << 20
	maxInflightMessages = 1024
	// maxApplyingBytes bounds the entries queued on ApplyLane.
	maxApplyingBytes = 4 << 20
)

// Config configures a Core. Every field must be set.
type Config struct {
	Folder  disk.Folder
	Host    Host
	Machine StateMachine
	Logger  *slog.Logger
	// Seed must be random, and new at each start.
	Seed uint64
	// ElectionTicks is how long a leader may at first be silent before it is replaced.
	// That falls on a healthy network and rises on a slow one, within the bounds in timeout.go.
	ElectionTicks int
	// PipelineDepth is how many proposals may await their commit.
	PipelineDepth int
	// SegmentBytes is the size of a log file.
	SegmentBytes int64
	// CacheBytes is how much of the log's end stays in memory.
	CacheBytes int
	// SnapshotBytes is the least log worth replacing with a snapshot.
	SnapshotBytes int64
}

// Core is one replica.
type Core struct {
	Config
	random *rand.Rand
	// life tells this run of the replica from all earlier and later ones.
	life    uint64
	now     int // ticks since the start
	stopped error

	identity identity
	seeded   bool          // the folder holds state to found a cluster on
	raft     *raft.RawNode // nil until the replica has an identity
	log      *storage
	state    wal.State
	role     raft.StateType
	leader   uint64
	// dispatched is the last entry queued on ApplyLane, applied the last one done.
	dispatched, applied wal.Position
	// nextProbe is when each follower may be probed again.
	nextProbe map[uint64]int

	writer    writer
	election  election
	proposals proposals
	reads     reads
	snapshots snapshots
	members   members
	handover  *handover
	recovery  recovery
}

// Open reads the folder and starts the replica. It is called outside Do.
func Open(config Config) (*Core, error) {
	config.Machine = &haltingMachine{StateMachine: config.Machine}
	c := &Core{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0))}
	c.life, c.election.timeout = c.random.Uint64(), newTimeout(config.ElectionTicks)
	if err := c.loadIdentity(); err != nil {
		return nil, err
	}
	if c.identity.ID != 0 {
		if err := c.boot(); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// boot starts Raft on what the folder holds.
func (c *Core) boot() error {
	stored, err := openStored(c.Folder, c.SegmentBytes, c.random.Uint64(), c.noteDamage)
	if err != nil {
		return err
	}
	c.log = newStorage(stored, c.CacheBytes, c.offerSnapshot)
	c.state = stored.State
	if term := stored.snapshot.Term; term > c.state.Term {
		c.state.Term, c.state.Vote = term, raft.None
	}
	c.log.initial = c.state
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID: c.identity.ID, Storage: c.log, Logger: raftLogger{c.Logger},
		// The library's own timeout only backs up the one in election.go.
		ElectionTick: 2 * maxTimeoutGrowth * c.ElectionTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		return err
	}
	c.nextProbe, c.election.heard, c.snapshots.pinned = map[uint64]int{}, map[uint64]int{}, map[string]int{}
	c.adoptSnapshot(stored.snapshot)
	// Each start leaves a segment part empty, which only a snapshot reclaims.
	c.snapshots.logBytes = max(int64(stored.Segments)*c.SegmentBytes-stored.log.Bytes(), 0)
	if stored.snapshot.Index != 0 {
		c.restore(stored.snapshot)
	}
	c.beginAttempt()
	return nil
}

// Do runs event, then acts on all that follows from it. Once the replica has
// stopped it runs nothing and returns the cause.
func (c *Core) Do(event func()) (stopped error) {
	if c.stopped != nil {
		return c.stopped
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case readError:
			c.Stop(cause.error)
		default:
			panic(cause)
		}
	}()
	event()
	for c.raft != nil && c.stopped == nil {
		c.drainReady()
		c.settleProposals()
		c.settleHandover()
		c.settleReads()
		if !c.raft.HasReady() {
			c.startWrite()
			break
		}
	}
	return nil
}

// Stop ends the replica's work for the given cause and answers all who wait.
func (c *Core) Stop(cause error) {
	if c.stopped != nil {
		return
	}
	c.stopped = cause
	c.loseProposals(ErrStopped)
	c.failReads(ErrStopped)
	c.endHandover(ErrStopped)
	c.endChange(ErrStopped)
	c.answerPins(ErrStopped)
}

// Stopped returns what was given to Stop. It may be called outside Do.
func (c *Core) Stopped() error { return c.stopped }

// Close closes the files, once every lane is idle. It is called outside Do.
func (c *Core) Close() error {
	if c.log == nil {
		return nil
	}
	return c.log.wal.Close()
}

// Tick advances time.
func (c *Core) Tick() {
	c.now++
	if c.raft == nil {
		return
	}
	c.tickRecovery()
	c.tickElection()
	c.tickHandover()
	c.tickMembers()
	c.spreadMembership()
	c.tickReads()
	c.maybeSnapshot()
	c.maybePrepareSegment()
}

// Receive takes a message from another replica of this cluster.
func (c *Core) Receive(m Message) {
	switch {
	case c.raft == nil || m.To != c.identity.ID:
	case c.members.newest.Removed(m.From):
		if m.Answer == nil {
			c.tellMembership(m.From)
		}
	case m.Ask != nil:
		c.receiveAsk(m.From, *m.Ask)
	case m.Answer != nil:
		c.receiveAnswer(m.From, *m.Answer)
	case m.Raft.GetFrom() == m.From && m.Raft.GetType() != pb.MsgSnap:
		c.receiveRaft(m.Raft)
	}
}

func (c *Core) receiveRaft(m *pb.Message) {
	if !c.recovery.admits(m, c.log.last) {
		return
	}
	switch m.GetType() {
	case pb.MsgPreVote:
		// Recovery counts on no term beginning until a majority has saved the
		// one before it, so a pre-vote is granted only from that term.
		c.raiseTerm(max(m.GetTerm(), 1) - 1)
		c.skipHopelessTurn(m)
	case pb.MsgApp:
		if c.writer.full() {
			c.hear(m)
			return
		}
	case pb.MsgHeartbeat:
		// Only after force-recover can a leader count on entries that are gone.
		if c.drainReady(); m.GetCommit() > c.log.last.Index {
			c.raiseTerm(m.GetTerm() + 1)
		}
	case pb.MsgHeartbeatResp:
		if c.probedLately(m.GetFrom()) {
			c.hear(m)
			return
		}
	case pb.MsgTimeoutNow:
		c.election.urged, c.election.urgedUntil = m, c.now+retryTicks
	case pb.MsgReadIndex:
		if !c.canConfirmReads() {
			return
		}
	default:
	}
	c.step(m)
	c.hear(m)
}

// probedLately paces the probing of a follower whose place in the log is not
// known. The library sends it a whole batch for each heartbeat that it answers,
// and reads cause thousands of heartbeats a second.
func (c *Core) probedLately(id uint64) (lately bool) {
	c.raft.WithProgress(func(member uint64, _ raft.ProgressType, p tracker.Progress) {
		if member == id && p.State == tracker.StateProbe && c.role == raft.StateLeader {
			if lately = c.now < c.nextProbe[id]; !lately {
				c.nextProbe[id] = c.now + probeTicks
			}
		}
	})
	return lately
}

// step ignores what the library refuses: messages from strangers.
func (c *Core) step(m *pb.Message) {
	if err := c.raft.Step(m); err != nil && !errors.Is(err, raft.ErrStepPeerNotFound) {
		c.Logger.Debug("message dropped", "type", m.GetType(), "from", m.GetFrom(), "error", err)
	}
}

// raiseTerm makes the replica a leaderless follower in term, if that is news.
func (c *Core) raiseTerm(term uint64) {
	if c.drainReady(); term > c.state.Term {
		c.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(term)})
		c.drainReady()
	}
}

func (c *Core) send(m Message) {
	m.From = c.identity.ID
	if m.To == m.From {
		c.Receive(m)
		return
	}
	c.Host.Send(m)
}

// drainReady carries out what the library wants done, and brings the Core's
// copy of its state up to date.
func (c *Core) drainReady() {
	for c.raft.HasReady() {
		ready := c.raft.Ready()
		before := c.state
		if hard := ready.HardState; hard != nil {
			c.state = wal.State{Term: hard.GetTerm(), Vote: hard.GetVote(), Commit: hard.GetCommit()}
		}
		voted := c.state.Term != before.Term || c.state.Vote != before.Vote
		if voted || ready.SoftState != nil {
			c.noteRole(ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				c.save(m, voted)
			case pb.MsgStorageApply:
				c.dispatch(m)
			case pb.MsgSnap:
				c.sendSnapshot(m)
			default:
				c.send(Message{To: m.GetTo(), Raft: m})
			}
		}
		c.confirmReads(ready.ReadStates)
	}
}
