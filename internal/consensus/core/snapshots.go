package core

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/internal/blockfile"
	"quarry.example/quarry/internal/disk"
	"quarry.example/quarry/internal/wal"
)

type snapshots struct {
	current SnapshotFile
	// offered is the received snapshot that Raft is deciding about.
	offered *SnapshotFile
	// writing and sending exclude each other, so that the log which follows a
	// snapshot is still there when its recipient needs it.
	writing   bool
	sending   int
	restoring int
	// logBytes counts what was applied since the last snapshot, dueAt the count
	// at which the next one is taken.
	logBytes, dueAt int64
	pins            []pin
	// pinned counts the readers of each file, which stays until they are done.
	pinned map[string]int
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
	// Replaying a log costs about as much as loading a snapshot of its size.
	// The random part keeps replicas that share a disk from writing together.
	due := max(c.SnapshotBytes, file.bytes)
	s.dueAt = due + c.random.Int64N(due/2+1)
}

// discard retires a snapshot, after any restore from it that is queued.
func (c *Core) discard(name string) {
	if name == "" || c.snapshots.pinned[name] > 0 {
		return
	}
	c.Host.Run(ApplyLane, func() error {
		c.Host.Run(FileLane, func() error { return blockfile.Retire(c.Folder, name, c.Host.Pace) }, nil)
		return nil
	}, nil)
}

func (c *Core) maybeSnapshot() {
	s := &c.snapshots
	due := s.logBytes >= s.dueAt && c.dispatched.Index > s.current.Index && c.recovery.recovered || len(s.pins) > 0 || s.dueAt == 0
	if !due || s.writing || s.sending > 0 || s.restoring > 0 || c.dispatched.Index == 0 {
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
	// A leader keeps what its followers still need, back to the last snapshot.
	keepAfter := file.Index
	if c.role == raft.StateLeader {
		for _, match := range c.matches() {
			keepAfter = min(keepAfter, match)
		}
	}
	c.log.compact(max(keepAfter, c.snapshots.current.Index))
	c.adoptSnapshot(file)
	c.snapshots.writing = false
	c.Logger.Info("snapshot written", "index", file.Index, "bytes", file.bytes)
	c.answerPins(nil)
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
func (c *Core) offerSnapshot() (*pb.Snapshot, error) {
	s := &c.snapshots
	if s.writing || s.dueAt == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(s.current.Index), Term: new(s.current.Term)}}, nil
}

func (c *Core) sendSnapshot(m *pb.Message) {
	c.snapshots.sending++
	c.snapshots.pinned[c.snapshots.current.name]++
	c.Logger.Info("sending a snapshot", "to", m.GetTo(), "index", c.snapshots.current.Index)
	c.Host.SendSnapshot(m, c.snapshots.current.name)
}

// SnapshotSent reports the result of Host.SendSnapshot.
func (c *Core) SnapshotSent(m *pb.Message, file string, result error) {
	c.snapshots.sending--
	c.Unpin(file, result)
	status := raft.SnapshotFinish
	if result != nil {
		c.Logger.Warn("a snapshot was not delivered", "to", m.GetTo(), "error", result)
		status = raft.SnapshotFailure
	}
	if m.GetTerm() == c.state.Term {
		c.raft.ReportSnapshot(m.GetTo(), status)
	}
}

// ReceiveSnapshot takes a file from SaveSnapshot, sent by the leader of a term.
func (c *Core) ReceiveSnapshot(leader, term uint64, file SnapshotFile) error {
	s := &c.snapshots
	c.drainReady()
	if file.Cluster != c.identity.Cluster || term == 0 || !c.recovery.admitted || s.writing {
		c.discard(file.name)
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
		c.discard(file.name)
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
