package storehost

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// minGenerateInterval is the least time between two looks at the streams.
	minGenerateInterval = time.Millisecond
	// One step of the event loop draws at most drawsPerStep tasks from a stream, and begins at most
	// tasksPerStep. With more, a host that is behind would open writes faster than it can finish them.
	drawsPerStep, tasksPerStep = 512, itemsPerYield / 2
	// overdue is how far behind the generator may be at a halt. Work due before that counts as not done.
	overdue = 100 * time.Millisecond
	// leastDrawRate is the rate down to which a host thins a uniform stream to its own share. The
	// draws stay close enough to notice at once when that share changes.
	leastDrawRate = 2000
)

// generator turns the workload's load entries into tasks, and offers the executor those that are
// this host's.
type generator struct {
	run      *runner
	clock    *clock
	rng      *rand.Rand
	client   *client.Client
	keys     *keyspace.Map
	regions  *regionSet
	executor *executor

	streams    []*stream
	scratchKey []byte
}

// stream is the Poisson process of one load entry.
type stream struct {
	*workload.Load
	index int
	span  region.Range
	// sharedRNG, picker and next are the same on every host, unless the stream is thinned.
	sharedRNG   *rand.Rand
	picker      *keyspace.Picker
	next, until time.Duration
	// drawn is the share of the stream's rate at which next was drawn.
	drawn float64
	// extraKeys picks a transaction's keys after the first.
	extraKeys *keyspace.Picker
	count     *spanCount
	// inFlight counts the tasks that wait for a retry, or are with the coordinator.
	inFlight uint64
}

func newStreams(w *workload.Workload, keys *keyspace.Map) (streams []*stream) {
	counts := map[workload.Span]*spanCount{}
	for i := range w.Load {
		entry := &w.Load[i]
		if entry.IsRead() {
			continue
		}
		s := &stream{
			Load: entry, index: i, drawn: 1, span: keys.SpanRange(entry.Span), sharedRNG: w.Rand("work", i),
			picker: keys.NewPicker(&entry.Where), extraKeys: keys.NewPicker(&entry.Where), until: entry.Until(w.Duration),
		}
		s.next = entry.From.Duration() + workload.PoissonGap(s.sharedRNG, entry.PerSecond)
		if counts[entry.Span] == nil {
			low, high := keys.Slots(entry.Span)
			counts[entry.Span] = &spanCount{keys: s.span, total: high - low}
		}
		s.count = counts[entry.Span]
		streams = append(streams, s)
	}
	return streams
}

// generate makes some of the tasks that are due, and returns when there will be more, or else limit.
// It advances the streams while halted too, to stay in step with the other hosts.
func (g *generator) generate(now, limit time.Time) time.Time {
	elapsed := now.Sub(g.clock.zero)
	for _, s := range g.streams {
		enough := g.executor.attempts + tasksPerStep
		for n := 0; n < drawsPerStep && g.executor.attempts < enough && s.next <= elapsed && s.next < s.until; n++ {
			g.offerNext(s)
			g.advance(s)
		}
		switch wake := g.clock.zero.Add(max(s.next, elapsed+minGenerateInterval)); {
		case s.next >= s.until:
		case s.next <= elapsed:
			limit = g.clock.zero
		case wake.Before(limit):
			limit = wake
		}
	}
	return limit
}

// advance draws when a stream's next task is due. Of a fast uniform stream a host draws only its own
// tasks, so that its cost does not grow with the number of hosts.
func (g *generator) advance(s *stream) {
	rng := s.sharedRNG
	if s.Pick == workload.PickUniform && s.PerSecond > leastDrawRate {
		rng, s.drawn = g.rng, min(max(s.count.share(g.regions.table), leastDrawRate/s.PerSecond), 1)
	}
	s.next += workload.PoissonGap(rng, s.PerSecond*s.drawn)
}

// isBehind reports whether tasks that were overdue at the last halt have yet to be counted.
func (g *generator) isBehind() bool {
	return slices.ContainsFunc(g.streams, func(s *stream) bool { return s.next < min(g.clock.haltedAt-overdue, s.until) })
}

// offer passes a task on. One that the host was too slow to begin before a halt is left undone.
func (g *generator) offer(t *task, row *table.Row) {
	if g.clock.running() {
		g.executor.offer(t, row)
	} else {
		g.executor.counts[t.index].Offered++
	}
}

// offerNext offers a stream's next task, if it is this host's.
func (g *generator) offerNext(s *stream) {
	regions := g.regions.table
	wanted := s.next >= g.clock.resumedAt && (g.clock.running() || s.next < g.clock.haltedAt-overdue)
	if s.Pick == workload.PickUniform {
		if wanted && g.rng.Float64()*s.drawn < s.count.share(regions) {
			g.offer(&task{stream: s, due: s.next}, s.count.randomLocal(regions, g.rng))
		}
		return
	}
	pick := s.picker.Next(s.sharedRNG, s.next)
	if s.Pick == workload.PickSweep && s.Kind == workload.Merge {
		// A merge takes two regions, so the region after it is two slots on.
		low, high := g.keys.Slots(s.Span)
		pick.Slot = low + (pick.Slot-low+(pick.Slot-s.picker.PointStart(pick.Point)+high-low))%(high-low)
	}
	if wanted && g.regions.everLed.Has(pick.Slot) {
		g.scratchKey = s.picker.AppendKey(g.scratchKey[:0], pick)
		row := regions.FindNear(g.scratchKey, g.regions.hint(pick.Slot))
		if row != nil {
			g.offer(&task{stream: s, due: s.next, key: bytes.Clone(g.scratchKey)}, row)
		}
	}
}

// Delegate takes the tasks that follow a region from another host, which has counted them as offered.
func (g *generator) Delegate(_ context.Context, request *simpb.DelegateRequest) (*simpb.DelegateResponse, error) {
	for _, work := range request.GetWork() {
		i := slices.IndexFunc(g.streams, func(s *stream) bool { return s.index == int(work.GetEntry()) })
		if i < 0 {
			return nil, refusal.Invalid.Because("stores have no load entry %d", work.GetEntry())
		}
		if err := region.ValidateKey(work.GetKey()); err != nil {
			return nil, refusal.Invalid.If(err)
		}
		g.run.locked(func() { g.executor.attempt(&task{stream: g.streams[i], key: append([]byte{}, work.GetKey()...)}) })
	}
	return &simpb.DelegateResponse{}, nil
}

// startCounting keeps the totals of the uniform streams' spans fresh, if splits or merges change them.
func (g *generator) startCounting() {
	var changesPerSecond float64
	for _, s := range g.streams {
		if s.Kind == workload.Split || s.Kind == workload.Merge {
			changesPerSecond += s.PerSecond * float64(s.Batch.IntAt(0.9))
		}
	}
	started := map[*spanCount]bool{}
	for _, s := range g.streams {
		if c := s.count; s.Pick == workload.PickUniform && changesPerSecond > 0 && !started[c] {
			started[c] = true
			g.run.spawn(func() { c.refreshLoop(g.run, g.client, changesPerSecond) })
		}
	}
}
