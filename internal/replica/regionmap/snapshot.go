package regionmap

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/slab"
	"quarry.example/quarry/server/internal/serving/cores"
)

// writeBytes is how much of a snapshot is gathered for one write.
const writeBytes = 16 << 10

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
// Each part is checked first. If the map proves damaged, WriteTo fails before the
// last part, and the caller must keep its earlier snapshot and its log.
func (s *Snapshot) WriteTo(w io.Writer) (written int64, err error) {
	for s.awaitsSweep() {
		s.m.sweep()
	}
	var buffer []byte
	for more := true; more; {
		began := time.Now()
		if buffer, more, err = s.step(buffer); err != nil {
			return written, err
		}
		if err := s.checker.Check(buffer, more); err != nil {
			return written, fmt.Errorf("the region map is damaged in memory: %w", err)
		}
		// It takes at most half of the cores. Merely yielding a single one would leave the sockets unread.
		if cores.Count() == 1 {
			time.Sleep(time.Since(began))
		}
		n, err := w.Write(buffer)
		written += int64(n)
		if err != nil {
			return written, err
		}
		buffer = spoil.Slice(buffer)
	}
	return written, nil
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
	for more = true; more && len(buffer) < writeBytes; {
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
