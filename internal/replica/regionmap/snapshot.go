package regionmap

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/slab"
	"quarry.example/quarry/server/internal/serving/cores"
)

const (
	// writeBytes is how much of a snapshot is gathered for one write, and checkBytes for one check.
	writeBytes, checkBytes = 16 << 10, 256 << 10
	// coresForBoth leave half free while a snapshot is encoded on one and checked on another.
	coresForBoth = 4
)

// errSnapshotAbandoned ends a snapshot that was closed, or whose map was restored or closed,
// before it had been written.
var errSnapshotAbandoned = errors.New("the region map's snapshot was abandoned")

// Snapshot is the map as it was at one position. While it is open, the old state of each span
// that changes is kept until it has been written.
type Snapshot struct {
	m       *Map
	checker *regiontree.Checker

	// mu guards the snapshotter, and the state that it has reached. That is nil once the snapshot is closed.
	mu          sync.Mutex
	snapshotter *regiontree.Snapshotter
	reached     *slab.Epoch[state]
}

// Snapshot fixes the map's current state, without copying it. The last Snapshot must be closed.
func (m *Map) Snapshot() *Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	snapshotter := m.tree.NewSnapshotter()
	s := &Snapshot{m: m, snapshotter: snapshotter, checker: snapshotter.Checker(), reached: m.published.Pin()}
	m.snapshot.Store(s)
	return s
}

// WriteTo writes the snapshot, once, while entries go on being applied. They never wait for it,
// so w may be slow. Equal maps give equal bytes.
//
// What it writes is read back and checked meanwhile. If the map proves damaged, WriteTo fails before the
// last part, and the caller must keep its earlier snapshot and its log.
func (s *Snapshot) WriteTo(w io.Writer) (written int64, err error) {
	for s.awaitsSweep() {
		s.m.sweep()
	}
	var checking errgroup.Group
	defer func() { err = cmp.Or(err, checking.Wait()) }()
	var unchecked, spare []byte
	for more := true; more; {
		began, start := time.Now(), len(unchecked)
		if unchecked, more, err = s.step(unchecked); err != nil {
			return written, err
		}
		part := unchecked[start:]
		if len(unchecked) >= checkBytes || !more {
			if err := s.beginCheck(&checking, unchecked, more); err != nil {
				return written, err
			}
			unchecked, spare = spoil.Slice(spare), unchecked
		}
		// It takes at most half of the cores. Merely yielding a single one would leave the sockets unread.
		if cores.Count() == 1 {
			time.Sleep(time.Since(began))
		}
		n, err := w.Write(part)
		written += int64(n)
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// beginCheck waits for the last check, and also for this one if it is the final one or has no core to itself. Checking is a
// third of the work, and each second that a snapshot takes is one more for a restart to replay.
func (s *Snapshot) beginCheck(checking *errgroup.Group, parts []byte, more bool) error {
	if err := checking.Wait(); err != nil {
		return err
	}
	checking.Go(func() error {
		if err := s.checker.Check(parts, more); err != nil {
			return fmt.Errorf("the region map is damaged in memory: %w", err)
		}
		return nil
	})
	if more && cores.Count() >= coresForBoth {
		return nil
	}
	return checking.Wait()
}

func (s *Snapshot) awaitsSweep() bool {
	s.m.mu.Lock()
	defer s.m.mu.Unlock()
	return s.m.snapshot.Load() == s && s.snapshotter.AwaitsSweep()
}

func (s *Snapshot) step(buffer []byte) (_ []byte, more bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.follow(); s.reached == nil {
		return nil, false, errSnapshotAbandoned
	}
	more = true
	for end := len(buffer) + writeBytes; more && len(buffer) < end; {
		buffer, more = s.snapshotter.Step(buffer)
	}
	return buffer, more, nil
}

func (m *Map) followSnapshot() {
	if s := m.snapshot.Load(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.follow()
	}
}

func (s *Snapshot) follow() {
	if s.reached != nil {
		latest := s.m.published.Pin()
		s.snapshotter.Follow(&latest.State.State)
		s.reached.Unpin()
		s.reached = latest
	}
}

// Close releases the snapshot. It may be called at any time, and more than once.
func (s *Snapshot) Close() {
	s.mu.Lock()
	if s.reached != nil {
		s.reached.Unpin()
		s.reached = nil
		s.snapshotter.Free()
	}
	s.mu.Unlock()
	s.m.mu.Lock()
	defer s.m.mu.Unlock()
	if s.m.snapshot.CompareAndSwap(s, nil) {
		s.snapshotter.Detach()
		s.m.snapshotted = true
	}
}
