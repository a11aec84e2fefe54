package client

import "slices"

// reportMark finds a log position from before which no report of a client is still on its way. Whoever waits for a leader's
// next heartbeat can then tell it from one that was made long ago.
type reportMark struct {
	// passed is the last position found. The next is awaited, once each Reporter has had answers to the reports in given.
	passed, awaited uint64
	given           map[*Reporter]uint64
}

// advance returns the position, which is at least 1. It is 0 while the client has no Reporter, since another's may carry the reports.
func (m *reportMark) advance(c *Client) uint64 {
	if m.isAnswered() {
		m.passed = m.awaited
		m.awaitPresent(c)
	}
	if len(m.given) == 0 {
		return 0
	}
	if m.isAnswered() {
		m.passed = m.awaited
	}
	return max(m.passed, 1)
}

func (m *reportMark) awaitPresent(c *Client) {
	// The position comes first, so that any report which is left out was given later.
	m.awaited, m.given = c.pool.seen(), map[*Reporter]uint64{}
	for key := range c.reporters.Range {
		r := key.(*Reporter)
		r.mu.Lock()
		m.given[r] = r.backlog.numbered
		r.mu.Unlock()
	}
}

func (m *reportMark) isAnswered() bool {
	for r, given := range m.given {
		if r.awaitsAnyOf(given) {
			return false
		}
	}
	return true
}

// awaitsAnyOf says whether one of the first so many reports is unanswered.
func (r *Reporter) awaitsAnyOf(given uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	early := func(q queued) bool { return q.number <= given }
	inLine := func(l *line) bool {
		return slices.ContainsFunc(l.places, func(p *place) bool { return p.in == l && p.number <= given })
	}
	return r.lane.life.Err() == nil && (slices.ContainsFunc(r.frames, func(f *frame) bool { return slices.ContainsFunc(f.reports, early) }) ||
		slices.ContainsFunc(r.backlog.queue, early) || inLine(&r.backlog.urgent) || inLine(&r.backlog.routine))
}
