package core

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

// maxRestores lets a snapshot arrive while another is loading, as one is after a start.
const maxRestores = 2

// leastApplying is the least time spent applying that is worth replacing with a snapshot.
const leastApplying = 4 * time.Second

// snapshots writes, receives, restores and removes the folder's snapshots, and compacts the log.
type snapshots struct {
	host        Host
	folder      disk.Folder
	machine     StateMachine
	logger      *slog.Logger
	random      *rand.Rand
	elapsed     func() time.Duration
	minLogBytes int64 // Config.SnapshotBytes
	identity    *identityStore
	raft        *raftNode
	members     *members
	guard       *voteGuard
	onRestored  func(wal.Position)
	onCompacted func()

	current SnapshotFile
	// damaged says that current has failed its checksum, or cannot be read.
	damaged bool
	// roomNeeded is 0 unless the last snapshot found no room, and then about its size.
	roomNeeded int64
	// received is the leader's snapshot, while Raft decides whether to install it.
	received  *SnapshotFile
	writing   bool
	restoring int
	// replaying lasts from a restore until the replica has recovered, and all that is committed is on ApplyQueue.
	replaying bool
	// logBytes counts what was applied since the last snapshot, dueAt the count
	// at which the next one is taken.
	logBytes, dueAt int64
	// applying is the time that this took, and took that of the last snapshot that was written or restored.
	applying, took time.Duration
	// jitter, from 1 to 1.5, is the factor by which the next is put off.
	jitter      float64
	pinRequests []pinRequest
	// pinned counts the readers of each file, which stays until they are done.
	pinned map[string]int
}

// pinRequest waits for a snapshot that reaches index.
type pinRequest struct {
	index uint64
	done  func(file string, err error)
}

// start restores the snapshot found in the folder, if any. logBytes count towards the next.
func (s *snapshots) start(found SnapshotFile, logBytes int64) {
	s.setCurrent(found)
	s.logBytes = logBytes
	if found.Index != 0 {
		s.restore(found)
	}
}

// setCurrent makes file the current snapshot, and discards the last.
func (s *snapshots) setCurrent(file SnapshotFile) {
	s.discard(s.current.name)
	s.current, s.damaged, s.roomNeeded = file, false, 0
	// This weighs the cores that snapshots take against the time to restart: see journal/map/rarer-snapshots.md.
	// The jitter keeps replicas that share a disk from writing together.
	least := max(s.minLogBytes, file.bytes*2/3)
	s.dueAt = least + s.random.Int64N(least/2+1)
	s.jitter = float64(s.dueAt) / float64(max(least, 1))
}

// maxLagBytes is how much log is kept for a replica that is behind.
func (s *snapshots) maxLagBytes() int64 { return 2 * max(s.minLogBytes, s.current.bytes) }

func (s *snapshots) countEntry(e *pb.Entry) {
	s.logBytes += int64(len(e.GetData()) + wal.RecordOverhead)
}

// dearToReplay reports whether the log since the last snapshot has taken long to apply, however short it is. Snapshots
// for that reason take at most half as long as applying does.
func (s *snapshots) dearToReplay() bool {
	return !s.replaying && s.applying.Seconds() >= s.jitter*max(leastApplying, 2*s.took).Seconds()
}

// discard removes a snapshot that nobody has pinned, after any restore from it that is queued.
func (s *snapshots) discard(name string) {
	if name == "" || s.pinned[name] > 0 {
		return
	}
	s.host.Run(ApplyQueue, func() error {
		s.remove(name)
		return nil
	}, nil)
}

func (s *snapshots) remove(name string) {
	s.host.Run(FileQueue, func() error { return blockfile.Retire(s.folder, name, s.host.Pace) }, nil)
}

// tick starts writing a snapshot, if one is due.
func (s *snapshots) tick() {
	at := s.raft.dispatched
	// A snapshot would slow a replay down, so it waits for as long as the disk can afford.
	dueAt := s.dueAt
	if s.replaying {
		dueAt += s.maxLagBytes()
	}
	grown := (s.logBytes >= dueAt || s.dearToReplay()) && at.Index > s.current.Index && s.guard.recovered
	due := grown || len(s.pinRequests) > 0 || s.damaged
	if !due || s.writing || s.restoring > 0 || at.Index == 0 {
		return
	}
	onlyForPins, logBytes := !grown && !s.damaged, s.logBytes
	s.writing, s.logBytes, s.applying = true, 0, 0
	header := snapshotHeader{Position: at, Cluster: s.identity.Cluster, Membership: s.members.current}
	file := SnapshotFile{snapshotHeader: header, name: snapshotName(header.Index, s.random.Uint64())}
	s.host.Run(ApplyQueue, func() error {
		captured := s.machine.Snapshot()
		vanished, noRoom, began := false, false, s.elapsed()
		s.host.Run(FileQueue, func() (err error) {
			defer captured.Close()
			file.bytes, err = blockfile.SaveLarge(s.folder, file.name, s.host.Pace, func(w io.Writer) error {
				return blockfile.Write(w, header, captured)
			})
			noRoom = onlyForPins && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
			if vanished = errors.Is(err, blockfile.ErrVanished); err != nil && !vanished && !noRoom {
				return fmt.Errorf("write a snapshot: %w", err)
			}
			return nil
		}, func() {
			switch {
			case noRoom:
				s.writing, s.logBytes = false, s.logBytes+logBytes
				s.roomNeeded = s.current.bytes + s.logBytes
				s.answerPins(Refused("replica %d has no room on its disk for the snapshot that a backup is made from: make room soon, since it will need one of its own", s.raft.id))
			case vanished:
				s.writeAgain()
			default:
				s.took = s.elapsed() - began
				s.finishWrite(file)
			}
		})
		return nil
	}, nil)
}

func (s *snapshots) writeAgain() {
	s.logger.Warn("the snapshot was deleted while it was being written; starting it again")
	s.writing, s.logBytes = false, s.logBytes+s.dueAt
}

func (s *snapshots) finishWrite(file SnapshotFile) {
	s.raft.drainReady()
	s.raft.log.compact(min(file.Index, s.compactionLimit()))
	s.onCompacted()
	s.setCurrent(file)
	s.writing = false
	s.logger.Info("snapshot written", "index", file.Index, "bytes", file.bytes, "took", s.took.Round(time.Millisecond))
	s.answerPins(nil)
}

// compactionLimit is the last index that may be dropped. A leader keeps what its slowest follower
// needs, but past maxLagBytes only what follows the current snapshot, which is about to be replaced.
// A follower keeps that much, so that once it leads it can go on from a snapshot that its predecessor sent.
func (s *snapshots) compactionLimit() uint64 {
	if !s.raft.isLeader() {
		return s.current.Index
	}
	slowest := slices.Min(slices.Collect(maps.Values(s.raft.matches())))
	if s.raft.log.wal.Bytes() < s.maxLagBytes() {
		return slowest
	}
	return max(slowest, s.current.Index)
}

// describe is what the library sends a follower that the log cannot serve. It does not
// wait for a snapshot that is being written, which may hang: compactionLimit keeps the log for this one.
func (s *snapshots) describe() (*pb.Snapshot, error) {
	if s.damaged {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(s.current.Index), Term: new(s.current.Term)}}, nil
}

func (s *snapshots) pinCurrent() (name string) {
	s.pinned[s.current.name]++
	return s.current.name
}

func (s *snapshots) requestPin(done func(file string, err error)) {
	s.pinRequests = append(s.pinRequests, pinRequest{index: s.raft.applied.Index, done: done})
}

func (s *snapshots) answerPins(failure error) {
	s.pinRequests = slices.DeleteFunc(s.pinRequests, func(p pinRequest) bool {
		switch {
		case failure != nil:
			p.done("", failure)
		case p.index <= s.current.Index:
			p.done(s.pinCurrent(), nil)
		default:
			return false
		}
		return true
	})
}

func (s *snapshots) unpin(file string, result error) {
	s.pinned[file]--
	if s.pinned[file] == 0 {
		delete(s.pinned, file)
	}
	if file != s.current.name {
		s.discard(file)
	} else if errors.Is(result, disk.ErrDamaged) {
		s.logger.Error("the snapshot is damaged; writing another", "error", result)
		s.damaged = true
	}
}

func (s *snapshots) hasRoom() bool { return s.guard.fenced && !s.writing && s.restoring < maxRestores }

// receive offers a leader's snapshot to Raft through deliver. If Raft takes it,
// installReceived is called meanwhile.
func (s *snapshots) receive(leader, term uint64, file SnapshotFile, deliver func(*pb.Message)) error {
	s.raft.drainReady()
	if file.Cluster != s.identity.Cluster || term == 0 || !s.hasRoom() {
		s.remove(file.name)
		return ErrNotReady
	}
	// The library takes only a snapshot that names its recipient, which one
	// from before this replica joined does not.
	voters := file.Membership.confState()
	if _, ok := file.Membership.Member(s.raft.id); !ok {
		voters.Learners = append(voters.Learners, s.raft.id)
	}
	if term < s.raft.state.Term {
		// It is committed, so every later leader holds it too. It is no sign of that one's life, if there is one.
		leader, term, deliver = s.raft.leader, s.raft.state.Term, s.raft.step
	}
	s.received = &file
	deliver(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(leader), To: new(s.raft.id), Term: new(term),
		Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(file.Index), Term: new(file.Term), ConfState: voters}},
	})
	s.raft.drainReady()
	if s.received != nil {
		s.received = nil
		s.remove(file.name)
	}
	return nil
}

// installReceived replaces the log and the state with the received snapshot.
func (s *snapshots) installReceived() wal.Position {
	file := *s.received
	s.received, s.logBytes, s.applying = nil, 0, 0
	s.raft.log.reset(file.Position)
	s.raft.log.compact(file.Index)
	s.setCurrent(file)
	s.restore(file)
	return file.Position
}

func (s *snapshots) maybeEndReplay() {
	if s.replaying && s.restoring == 0 && s.guard.recovered && !s.raft.backlogged() {
		s.replaying = false
		s.logger.Info("serving", "replica", s.raft.id, "applied", s.raft.applied.Index)
	}
}

func (s *snapshots) restore(file SnapshotFile) {
	s.raft.dispatched = file.Position
	s.members.set(file.Membership)
	s.restoring, s.replaying = s.restoring+1, true
	began := s.elapsed()
	s.host.Run(ApplyQueue, func() error { return file.restoreInto(s.machine, s.folder) }, func() {
		s.restoring, s.took = s.restoring-1, s.elapsed()-began
		s.onRestored(file.Position)
	})
}
