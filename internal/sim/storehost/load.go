package storehost

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// loadGrain is the least time between two looks at the streams of work.
	loadGrain = time.Millisecond
	// stepDraws is the most draws from one stream in one hold of the lock.
	stepDraws = 512
	maxHints  = 1 << 21
)

// Work counts one load entry's splits, merges, moves or transactions since the host was opened.
// Work may be offered on one host and done on another, so only the sums over all hosts compare.
type Work struct {
	// Offered leaves out what fell due while halted, and what a stopped store made impossible.
	Offered, Done uint64
}

// load is the state of the workload's streams.
type load struct {
	streams []*stream
	// counts has an element for each of the workload's entries.
	counts []Work
	// everLed holds the slots in which the host has led a key. Most of the other hosts' work is
	// passed over on this alone.
	everLed keyspace.SlotSet
	// hints holds, by slot, the row in which such a key was last found. Slots may share a hint.
	hints    []table.Slot
	ids      idPool
	attempts uint64
	key      []byte
}

func (l *load) hint(slot int) *table.Slot { return &l.hints[slot%len(l.hints)] }

// stream is one load entry that stores carry out.
type stream struct {
	*workload.Load
	index int
	span  region.Range
	// shared, picker and next are the same on every host.
	shared      *rand.Rand
	picker      *keyspace.Picker
	next, until time.Duration
	// extra picks a transaction's further keys.
	extra  *keyspace.Picker
	census *census
	// unplaced counts the tasks that wait to be drawn again, or are in a round of transactions.
	unplaced uint64
}

func (h *Host) openLoad() {
	w, keys := h.cfg.Workload, h.cfg.Keys
	h.load = load{counts: make([]Work, len(w.Load)), everLed: keys.NewSlotSet(), hints: make([]table.Slot, min(keys.Regions(), maxHints))}
	censuses := map[workload.Span]*census{}
	for i := range w.Load {
		entry := &w.Load[i]
		if entry.IsRead() {
			continue
		}
		s := &stream{
			Load: entry, index: i, span: keys.SpanRange(entry.Span), shared: w.Rand("work", i),
			picker: keys.NewPicker(&entry.Where), extra: keys.NewPicker(&entry.Where), until: entry.Until(w.Duration),
		}
		s.next = entry.From.Duration() + workload.PoissonGap(s.shared, entry.PerSecond)
		if censuses[entry.Span] == nil {
			low, high := keys.Slots(entry.Span)
			censuses[entry.Span] = &census{keys: s.span, total: high - low}
		}
		s.census = censuses[entry.Span]
		h.load.streams = append(h.load.streams, s)
	}
}

// Work returns the counts of each of the workload's load entries.
func (h *Host) Work() []Work {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.load.counts)
}

// LastWork is Work for a host that is about to be killed: what it has yet to finish was not offered.
func (h *Host) LastWork() []Work {
	h.mu.Lock()
	defer h.mu.Unlock()
	work := slices.Clone(h.load.counts)
	for _, s := range h.load.streams {
		work[s.index].Offered -= s.unplaced
	}
	waiting := slices.Clone(h.load.ids.waiting)
	for _, d := range h.handovers.leaving {
		if waiting = append(waiting, d.waiting...); d.cause != nil {
			waiting = append(waiting, d.cause)
		}
	}
	for _, t := range waiting {
		work[t.index].Offered--
	}
	inRound := map[*write]bool{}
	for _, w := range h.writes.spanning.tickets {
		inRound[w] = true
	}
	for q := range h.queuesIn(region.Range{}) {
		for _, w := range q.writes {
			if entry, ok := h.creditOf(w); ok && !inRound[w] {
				work[entry].Offered--
			}
		}
	}
	return work
}

// drawWork draws some of the work that is due, and returns when there will be more, or else limit.
// It draws while halted too, to stay in step with the other hosts.
func (h *Host) drawWork(now, limit time.Time) time.Time {
	elapsed := now.Sub(h.clock.zero)
	for _, s := range h.load.streams {
		for n := 0; n < stepDraws && s.next <= elapsed && s.next < s.until; n++ {
			h.draw(s)
			s.next += workload.PoissonGap(s.shared, s.PerSecond)
		}
		switch {
		case s.next >= s.until:
		case s.next <= elapsed:
			limit = time.Time{}
		case h.clock.zero.Add(max(s.next, elapsed+loadGrain)).Before(limit):
			limit = h.clock.zero.Add(max(s.next, elapsed+loadGrain))
		}
	}
	return limit
}

// draw takes a stream's next piece of work, if it is this host's.
func (h *Host) draw(s *stream) {
	wanted := h.clock.ticking() && s.next >= h.clock.since
	if s.Pick == workload.PickUniform {
		if wanted && h.rng.IntN(max(s.census.total, 1)) < s.census.own(h.table) {
			h.offer(&task{stream: s, due: s.next}, s.census.random(h.table, h.rng))
		}
		return
	}
	pick := s.picker.Next(s.shared, s.next)
	if s.Pick == workload.PickSweep && s.Kind == workload.Merge {
		// A merge takes two regions, so the region after it is two slots on.
		low, high := h.cfg.Keys.Slots(s.Span)
		pick.Slot = low + (pick.Slot-low+(pick.Slot-s.picker.PointStart(pick.Point)+high-low))%(high-low)
	}
	if wanted && h.load.everLed.Has(pick.Slot) {
		h.load.key = s.picker.AppendKey(h.load.key[:0], pick)
		if row := h.table.FindNear(h.load.key, h.load.hint(pick.Slot)); row != nil {
			h.offer(&task{stream: s, due: s.next, key: bytes.Clone(h.load.key)}, row)
		}
	}
}

func (h *Host) offer(t *task, row *table.Row) {
	if h.leaderOf(row).stop == nil {
		h.load.counts[t.index].Offered++
		h.perform(t, row)
	}
}

func (h *Host) noteLed(keys region.Range) {
	first, last := h.cfg.Keys.Touched(keys)
	for slot := first; slot <= last; slot++ {
		h.load.everLed.Add(slot)
	}
}
