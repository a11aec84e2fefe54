package core

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/internal/blockfile"
	"quarry.example/quarry/internal/disk"
	"quarry.example/quarry/internal/wal"
)

// maxRestores lets a snapshot arrive while another is loading, as one is after a start.
const maxRestores = 2

type snapshots struct {
	current SnapshotFile
	// offered is the received snapshot that Raft is deciding about.
	offered   *SnapshotFile
	writing   bool
	restoring int
	// transfers are the snapshots on their way, one for each recipient at most.
	transfers []transfer
	// logBytes counts what was applied since the last snapshot, dueAt the count
	// at which the next one is taken.
	logBytes, dueAt int64
	pins            []pin
	// pinned counts the readers of each file, which stays until they are done.
	pinned map[string]int
}

type transfer struct {
	m       *pb.Message
	abandon func()
}

// pin waits for a snapshot that reaches index.
type pin struct {
	index uint64
	done  func(file string, err error)
}

// adoptSnapshot makes file the current snapshot, and disposes of the last.
func (c *Core) adoptSnapshot(file SnapshotFile) {
	s := &c.snapshots
	c.discard(s.current.name)
	s.current = file
	// The random part keeps replicas that share a disk from writing together.
	s.dueAt = c.snapshotWorth() + c.random.Int64N(c.snapshotWorth()/2+1)
}

// snapshotWorth is how much log is worth replacing with a snapshot: replaying a
// log costs about as much as loading a snapshot of its size.
func (c *Core) snapshotWorth() int64 { return max(c.SnapshotBytes, c.snapshots.current.bytes) }

// maxLagBytes is how much log is kept for a replica that is behind.
func (c *Core) maxLagBytes() int64 { return 2 * c.snapshotWorth() }

// discard retires a snapshot, after any restore from it that is queued.
func (c *Core) discard(name string) {
	if name == "" || c.snapshots.pinned[name] > 0 {
		return
	}
	c.Host.Run(ApplyLane, func() error {
		c.retire(name)
		return nil
	}, nil)
}

func (c *Core) retire(name string) {
	c.Host.Run(FileLane, func() error { return blockfile.Retire(c.Folder, name, c.Host.Pace) }, nil)
}

func (c *Core) maybeSnapshot() {
	s := &c.snapshots
	due := s.logBytes >= s.dueAt && c.dispatched.Index > s.current.Index && c.recovery.recovered || len(s.pins) > 0 || s.dueAt == 0
	if !due || s.writing || s.restoring > 0 || c.dispatched.Index == 0 {
		return
	}
	s.writing, s.logBytes = true, 0
	header := snapshotHeader{Position: c.dispatched, Cluster: c.identity.Cluster, Membership: c.members.current}
	file := SnapshotFile{snapshotHeader: header, name: snapshotName(header.Index, c.random.Uint64())}
	c.Host.Run(ApplyLane, func() error {
		captured := c.Machine.Snapshot()
		c.Host.Run(FileLane, func() (err error) {
			defer captured.Close()
			file.bytes, err = blockfile.SaveLarge(c.Folder, file.name, c.Host.Pace, func(w io.Writer) error {
				return blockfile.Write(w, header, captured)
			})
			if err != nil {
				return fmt.Errorf("write a snapshot: %w", err)
			}
			return nil
		}, func() { c.finishSnapshot(file) })
		return nil
	}, nil)
}

func (c *Core) finishSnapshot(file SnapshotFile) {
	c.drainReady()
	c.log.compact(min(file.Index, c.neededAfter()))
	for _, t := range c.snapshots.transfers {
		// Its recipient would need another snapshot straight away.
		if _, err := c.log.Term(t.m.GetSnapshot().GetMetadata().GetIndex()); err != nil {
			t.abandon()
		}
	}
	c.adoptSnapshot(file)
	c.snapshots.writing = false
	c.Logger.Info("snapshot written", "index", file.Index, "bytes", file.bytes)
	c.answerPins(nil)
}

// neededAfter is where the log that a leader keeps for its followers starts. Past
// maxLagBytes it reaches back only to the current snapshot, which is about to be replaced.
func (c *Core) neededAfter() uint64 {
	if c.role != raft.StateLeader {
		return c.log.last.Index
	}
	slowest := slices.Min(slices.Collect(maps.Values(c.matches())))
	if c.log.wal.Bytes() < c.maxLagBytes() {
		return slowest
	}
	return max(slowest, c.snapshots.current.Index)
}

// Pin calls done with the name of a snapshot that holds all that has been
// applied. Unless done gets an error, the caller must call Unpin.
func (c *Core) Pin(done func(file string, err error)) {
	c.snapshots.pins = append(c.snapshots.pins, pin{index: c.applied.Index, done: done})
}

func (c *Core) answerPins(failure error) {
	s := &c.snapshots
	s.pins = slices.DeleteFunc(s.pins, func(p pin) bool {
		switch {
		case failure != nil:
			p.done("", failure)
		case p.index <= s.current.Index:
			s.pinned[s.current.name]++
			p.done(s.current.name, nil)
		default:
			return false
		}
		return true
	})
}

// Unpin ends a reading of a snapshot, which had the given result. A snapshot
// that was found damaged is replaced.
func (c *Core) Unpin(file string, result error) {
	s := &c.snapshots
	if s.pinned[file]--; s.pinned[file] == 0 {
		delete(s.pinned, file)
	}
	if file != s.current.name {
		c.discard(file)
	} else if errors.Is(result, disk.ErrDamaged) {
		c.Logger.Error("the snapshot is damaged; writing another", "error", result)
		s.dueAt = 0
	}
}

// offerSnapshot is what the library sends a follower that the log cannot serve.
// While one is being written it waits for that, whose log will be kept for longer.
func (c *Core) offerSnapshot() (*pb.Snapshot, error) {
	s := &c.snapshots
	if s.writing || s.dueAt == 0 {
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

func (c *Core) restore(file SnapshotFile) {
	c.dispatched = file.Position
	c.setMembership(file.Membership)
	c.snapshots.restoring++
	c.Host.Run(ApplyLane, func() error {
		_, err := blockfile.Load(c.Folder, file.name, func(r io.Reader) error {
			_, err := RestoreFrom(r, c.Machine)
			return err
		})
		return err
	}, func() {
		c.snapshots.restoring--
		c.noteApplied(file.Position)
	})
}
