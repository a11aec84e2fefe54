package client

import (
	"slices"
	"sync"
)

// reportMark finds a log position from before which no report of a client is still on its way. Whoever waits for a leader's
// next heartbeat can then tell it from one that was made long ago. Each store has its own.
type reportMark struct {
	// seen is how many passes had begun at its last advance.
	seen uint64
}

// reporterPasses are a client's visits to all its Reporters. Its stores share them, or their cost would be the square of their number.
type reporterPasses struct {
	mu    sync.Mutex
	begun uint64
	// passed is the last position found. The next is awaited, once each Reporter has had answers to the reports in given.
	passed, awaited uint64
	given           []givenReports
	// some says that the last pass found a Reporter.
	some bool
}

// givenReports is how many a Reporter had been given.
type givenReports struct {
	to    *Reporter
	count uint64
}

// advance returns the position, which is at least 1. It is 0 while the client has no Reporter, since another's may carry the reports.
func (m *reportMark) advance(c *Client) uint64 {
	p := &c.reporterPasses
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dropAnswered()
	if len(p.given) == 0 && (m.seen == p.begun || !p.some) {
		p.begin(c)
		p.dropAnswered()
	}
	if m.seen = p.begun; !p.some {
		return 0
	}
	return max(p.passed, 1)
}

func (p *reporterPasses) begin(c *Client) {
	// The position comes first, so that any report which is left out was given later.
	p.awaited, p.given = c.pool.seen(), nil
	for key := range c.reporters.Range {
		r := key.(*Reporter)
		r.mu.Lock()
		p.given = append(p.given, givenReports{r, r.backlog.numbered})
		r.mu.Unlock()
	}
	p.begun, p.some = p.begun+1, len(p.given) > 0
}

func (p *reporterPasses) dropAnswered() {
	for len(p.given) > 0 && !p.given[0].to.awaitsAnyOf(p.given[0].count) {
		p.given = p.given[1:]
	}
	if len(p.given) == 0 {
		p.passed = p.awaited
	}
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
