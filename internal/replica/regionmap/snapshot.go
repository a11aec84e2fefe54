package regionmap

import (
	"errors"
	"fmt"
	"io"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// writeBytes is how much of a snapshot is gathered for one write.
const writeBytes = 64 << 10

// errSnapshotAbandoned ends a snapshot that was closed, or whose map was restored or closed,
// before it had been written.
var errSnapshotAbandoned = errors.New("the region map's snapshot was abandoned")

// Snapshot is the map as it was at one position. While it is open, the old state of each span
// that changes is kept until it has been written.
type Snapshot struct {
	m       *Map
	tree    *regiontree.Tree
	checker *regiontree.Checker
	// snapshotter is nil once the snapshot is closed. The map's lock guards it.
	snapshotter *regiontree.Snapshotter
}

// Snapshot fixes the map's current state, without copying it. The last Snapshot must be closed.
func (m *Map) Snapshot() *Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	snapshotter := m.tree.NewSnapshotter()
	return &Snapshot{m: m, tree: m.tree, snapshotter: snapshotter, checker: snapshotter.Checker()}
}

// WriteTo writes the snapshot, once, while entries go on being applied. It holds the tree's lock
// only briefly and never while it writes, so w may be slow. Equal maps give equal bytes.
//
// Each part is checked first, outside the lock. If the map proves damaged, WriteTo fails before the
// last part, and the caller must keep its earlier snapshot and its log.
func (s *Snapshot) WriteTo(w io.Writer) (written int64, err error) {
	var buffer []byte
	for more := true; more; {
		if buffer, more, err = s.step(buffer); err != nil {
			return written, err
		}
		if len(buffer) < writeBytes && more {
			continue
		}
		if err := s.checker.Check(buffer, more); err != nil {
			return written, fmt.Errorf("the region map is damaged in memory: %w", err)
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

func (s *Snapshot) step(buffer []byte) (_ []byte, more bool, err error) {
	for s.m.mu.RLock(); s.m.tree.Sweeping(); s.m.mu.RLock() {
		s.m.mu.RUnlock()
		s.m.sweep()
	}
	defer s.m.mu.RUnlock()
	if s.snapshotter == nil || s.m.tree != s.tree {
		return nil, false, errSnapshotAbandoned
	}
	buffer, more = s.snapshotter.Step(buffer)
	return buffer, more, nil
}

// Close releases the snapshot. It may be called at any time, and more than once.
func (s *Snapshot) Close() {
	s.m.mu.Lock()
	snapshotter := s.snapshotter
	s.snapshotter = nil
	if snapshotter != nil {
		snapshotter.Detach()
	}
	s.m.mu.Unlock()
	if snapshotter != nil {
		snapshotter.Free()
	}
}
