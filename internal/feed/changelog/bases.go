package changelog

import (
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// Start says that the caller will append every change to keys that is later than base, for as long as it resolves them.
// It must come before those changes, and before any resolved timestamp that rests on them. A base never falls:
// what an earlier capture of the keys left here would be read first.
func (l *Log) Start(keys region.Range, base region.Timestamp) {
	l.rebase(keys, func(old region.Timestamp) region.Timestamp {
		if old == Never {
			return base
		}
		return max(old, base)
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
// have not been started.
func (l *Log) Base(keys region.Range) region.Timestamp {
	l.mu.RLock()
	defer l.mu.RUnlock()
	base := l.lost
	for _, piece := range l.bases.Pieces(keys) {
		base = max(base, piece)
	}
	return base
}

// Started returns the latest base of the cursor's keys that are not supplied, as of its last Read.
func (c *Cursor) Started() region.Timestamp { return c.started }

// rebase brings started up to date. The caller holds the log's mu.
func (c *Cursor) rebase() {
	c.started, c.rebased = 0, c.log.rebased
	for keys, base := range c.log.bases.Pieces(c.keys) {
		if c.supplied == nil || !keys.Overlaps(c.supplied.Keys) || !keymap.Clip(keys, c.supplied.Keys).Equal(keys) {
			c.started = max(c.started, base)
		}
	}
}

// lacking returns the Progress of a cursor some of whose keys were started later than after.
func (c *Cursor) lacking(after region.Timestamp) (p Progress) {
	c.log.mu.RLock()
	defer c.log.mu.RUnlock()
	for keys, base := range c.log.bases.Pieces(c.keys) {
		if base <= after {
			continue
		}
		if p.Base == 0 {
			p.Lacking.Start = keys.Start
		}
		p.Base, p.Lacking.End = max(p.Base, base), keys.End
	}
	// Keys may have been started since the cursor looked.
	if p.Base == 0 {
		return Progress{Base: c.started, Lacking: c.keys}
	}
	p.Lacking = p.Lacking.Clone()
	return p
}
