package regionmap

import "context"

func (m *Map) runSweeper(ctx context.Context) {
	for ctx.Err() == nil {
		if m.sweep() {
			continue
		}
		select {
		case <-m.detached:
		case <-ctx.Done():
		}
	}
}

// sweep takes one short hold to clear away what wide reports have detached, and reports whether
// there was anything. It looks as a reader first, which lets waiting entries and waiting readers go ahead.
func (m *Map) sweep() (swept bool) {
	if m.Read(func(*Reader) { swept = m.tree.Sweeping() }); !swept {
		return false
	}
	m.mu.Lock()
	news := m.logChanges(m.tree.Sweep())
	backlog := m.tree.Backlog()
	m.mu.Unlock()
	m.index.Applied(backlog)
	if news {
		m.changed.raise()
	}
	return true
}
