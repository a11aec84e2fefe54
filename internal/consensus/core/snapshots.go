package core

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
)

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
	// damaged says that current has failed its checksum.
	damaged bool
	pins    []pin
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
	s.current, s.damaged = file, false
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
	grown := s.logBytes >= s.dueAt && c.dispatched.Index > s.current.Index && c.recovery.recovered
	if due := grown || len(s.pins) > 0 || s.damaged; !due || s.writing || s.restoring > 0 || c.dispatched.Index == 0 {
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
	c.abandonOvertakenTransfers()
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
		s.damaged = true
	}
}

func (c *Core) restore(file SnapshotFile) {
	c.dispatched = file.Position
	c.setMembership(file.Membership)
	c.snapshots.restoring++
	c.Host.Run(ApplyLane, func() error { return file.restoreInto(c.Machine, c.Folder) }, func() {
		c.snapshots.restoring--
		c.noteApplied(file.Position)
	})
}
