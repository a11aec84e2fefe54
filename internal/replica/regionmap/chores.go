package regionmap

import (
	"context"
	"runtime"
	"time"
)

const (
	// followBytes is how much may be kept for an open snapshot before it is made to follow the tree.
	followBytes = 1 << 20
	// maxKeptBytes is the most that is kept for readers of earlier positions, after an entry. It is about three million reports.
	maxKeptBytes = 256 << 20
	// readerPoll is how often the map looks for a reader or an entry to finish, in the rare cases that it must.
	readerPoll = 100 * time.Microsecond
	// keptForNext is the least time for which a snapshot's memory waits for the next. Under load that comes sooner.
	keptForNext = time.Minute
)

// runChores sweeps, and keeps a snapshot that waits for its writer from holding on to an old state.
func (m *Map) runChores(ctx context.Context) {
	ticker := time.NewTicker(keptForNext)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if m.followSnapshot(); m.sweep() {
			continue
		}
		select {
		case <-m.chores:
		case <-ticker.C:
			m.freeSnapshotMemory()
		case <-ctx.Done():
		}
	}
}

// freeSnapshotMemory does so if no snapshot has been open since its last call.
func (m *Map) freeSnapshotMemory() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.snapshotted && m.snapshot.Load() == nil {
		// That takes milliseconds.
		go m.tree.TakeSnapshotMemory().Free()
	}
	m.snapshotted = false
}

// sweep takes one short hold to clear away what wide reports have detached, and reports whether there was anything.
//
// It never queues for the lock, or entries would take turns with it one by one, and each wait for a thread to wake. They sweep
// by themselves what they must.
func (m *Map) sweep() (sweeping bool) {
	m.Read(func(r *Reader) { sweeping = r.state.Sweeping })
	switch {
	case !sweeping:
	case m.mu.TryLock():
		m.publishAndUnlock(m.tree.Sweep())
		// An entry that is waiting goes next.
		runtime.Gosched()
	default:
		time.Sleep(readerPoll)
	}
	return sweeping
}

// boundKept waits for the readers of old states, if one has had no processor for so long that too much is kept for it.
func (m *Map) boundKept(kept uint64) {
	for kept > m.maxKept {
		m.index.Step()
		m.followSnapshot()
		time.Sleep(readerPoll)
		m.mu.Lock()
		kept = m.publishAndUnlock(nil)
	}
}
