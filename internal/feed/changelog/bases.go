package changelog

import "quarry.example/quarry/region"

// Start says that the caller will append every change to keys that is later than base. It must come
// before those changes, and before any resolved timestamp that rests on them. The base of keys that
// are already started never falls.
func (l *Log) Start(keys region.Range, base region.Timestamp) {
	l.rebase(keys, func(old region.Timestamp) region.Timestamp {
		if old == Never {
			// What an earlier capture of the keys left here may begin later, and would be read first.
			old = l.stoppedBase
		}
		return max(old, base)
	})
}

// Stop says that the caller no longer appends the changes to keys.
func (l *Log) Stop(keys region.Range) {
	l.rebase(keys, func(old region.Timestamp) region.Timestamp {
		if old != Never {
			l.stoppedBase = max(l.stoppedBase, old)
		}
		return Never
	})
}

// Skip says that the caller has lost changes to keys, and goes on after base. It must come before
// the keys are resolved past the loss. Only cursors that overlap keys and are before base notice.
func (l *Log) Skip(keys region.Range, base region.Timestamp) {
	l.rebase(keys, func(old region.Timestamp) region.Timestamp { return max(old, base) })
}

func (l *Log) rebase(keys region.Range, change func(region.Timestamp) region.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bases.Update(keys, change)
	l.rebased++
}

// Base returns the timestamp after which the log has every change to keys, or Never if some of them
// are stopped.
func (l *Log) Base(keys region.Range) region.Timestamp {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return max(l.dropped, l.startedAfter(keys))
}

// startedAfter is Base, had no block been dropped. The caller holds mu.
func (l *Log) startedAfter(keys region.Range) (base region.Timestamp) {
	for _, piece := range l.bases.Pieces(keys) {
		if base = max(base, piece); base == Never {
			break
		}
	}
	return base
}
