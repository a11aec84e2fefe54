package regionmap

import (
	"context"

	"quarry.example/quarry/server/internal/replica/regiontree"
)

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
// there was anything. It looks as a reader first, which lets waiting entries go ahead.
func (m *Map) sweep() (swept bool) {
	if m.hold(func(t *regiontree.Tree) { swept = t.Sweeping() }); !swept {
		return false
	}
	m.lock()
	news := m.logChanges(m.tree.Sweep())
	backlog := m.tree.Backlog()
	m.unlock()
	m.index.Applied(backlog)
	if news {
		m.changed.raise()
	}
	return true
}
