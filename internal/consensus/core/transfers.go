package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// maxRestores lets a snapshot arrive while another is loading, as one is after a start.
const maxRestores = 2

// transfer is a snapshot on its way to a follower.
type transfer struct {
	m       *pb.Message
	abandon func()
}

// offerSnapshot is what the library sends a follower that the log cannot serve.
// While one is being written it waits for that, whose log will be kept for longer.
func (c *Core) offerSnapshot() (*pb.Snapshot, error) {
	s := &c.snapshots
	if s.writing || s.damaged {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(s.current.Index), Term: new(s.current.Term)}}, nil
}

func (c *Core) sendSnapshot(m *pb.Message) {
	s := &c.snapshots
	c.endTransfer(func(t transfer) bool { return t.m.GetTo() == m.GetTo() })
	s.pinned[s.current.name]++
	c.Logger.Info("sending a snapshot", "to", m.GetTo(), "index", s.current.Index)
	s.transfers = append(s.transfers, transfer{m, c.Host.SendSnapshot(m, s.current.name)})
}

// endTransfer stops and forgets the transfer that matches, and reports whether there was one.
func (c *Core) endTransfer(matches func(transfer) bool) bool {
	s := &c.snapshots
	i := slices.IndexFunc(s.transfers, matches)
	if i >= 0 {
		s.transfers[i].abandon()
		s.transfers = slices.Delete(s.transfers, i, i+1)
	}
	return i >= 0
}

// abandonOvertakenTransfers stops those whose recipients would need another snapshot straight away.
func (c *Core) abandonOvertakenTransfers() {
	for _, t := range c.snapshots.transfers {
		if _, err := c.log.Term(t.m.GetSnapshot().GetMetadata().GetIndex()); err != nil {
			t.abandon()
		}
	}
}

// SnapshotSent reports the result of Host.SendSnapshot.
func (c *Core) SnapshotSent(m *pb.Message, file string, result error) {
	c.Unpin(file, result)
	if !c.endTransfer(func(t transfer) bool { return t.m == m }) {
		return // a later one took its place
	}
	status := raft.SnapshotFinish
	if result != nil {
		c.Logger.Warn("a snapshot was not delivered", "to", m.GetTo(), "error", result)
		status = raft.SnapshotFailure
	}
	if m.GetTerm() == c.state.Term {
		c.raft.ReportSnapshot(m.GetTo(), status)
	}
}

// HasRoomForSnapshot reports whether ReceiveSnapshot would take one now. Waiting for that
// before SaveSnapshot spares the leader sending the file again and again.
func (c *Core) HasRoomForSnapshot() bool {
	return c.recovery.admitted && !c.snapshots.writing && c.snapshots.restoring < maxRestores
}

// ReceiveSnapshot takes a file from SaveSnapshot, sent by the leader of a term.
func (c *Core) ReceiveSnapshot(leader, term uint64, file SnapshotFile) error {
	s := &c.snapshots
	c.drainReady()
	if file.Cluster != c.identity.Cluster || term == 0 || !c.HasRoomForSnapshot() {
		c.retire(file.name)
		return ErrNotReady
	}
	// The library takes only a snapshot that names its recipient, which one
	// from before this replica joined does not.
	voters := file.Membership.confState()
	if _, ok := file.Membership.Member(c.identity.ID); !ok {
		voters.Learners = append(voters.Learners, c.identity.ID)
	}
	s.offered = &file
	c.receiveRaft(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(leader), To: new(c.identity.ID), Term: new(term),
		Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(file.Index), Term: new(file.Term), ConfState: voters}},
	})
	if s.offered != nil {
		s.offered = nil
		c.retire(file.name)
	}
	return nil
}

// installSnapshot replaces the log and the state with the offered snapshot.
func (c *Core) installSnapshot() wal.Position {
	file := *c.snapshots.offered
	c.snapshots.offered, c.snapshots.logBytes = nil, 0
	c.loseProposals(ErrNotLeader)
	c.log.reset(file.Position)
	c.log.compact(file.Index)
	c.adoptSnapshot(file)
	c.restore(file)
	return file.Position
}
