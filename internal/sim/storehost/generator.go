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
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// minGenerateInterval is the least time between two looks at the streams.
	minGenerateInterval = time.Millisecond
	// tasksPerStep is the most tasks generated from one stream in one step of the event loop.
	tasksPerStep = 512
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
	// sharedRNG, picker and next are the same on every host.
	sharedRNG   *rand.Rand
	picker      *keyspace.Picker
	next, until time.Duration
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
			Load: entry, index: i, span: keys.SpanRange(entry.Span), sharedRNG: w.Rand("work", i),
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
		for n := 0; n < tasksPerStep && s.next <= elapsed && s.next < s.until; n++ {
			g.offerNext(s)
			s.next += workload.PoissonGap(s.sharedRNG, s.PerSecond)
		}
		switch wake := g.clock.zero.Add(max(s.next, elapsed+minGenerateInterval)); {
		case s.next >= s.until:
		case s.next <= elapsed:
			limit = time.Time{}
		case wake.Before(limit):
			limit = wake
		}
	}
	return limit
}

// offerNext offers a stream's next task, if it is this host's.
func (g *generator) offerNext(s *stream) {
	regions := g.regions.table
	wanted := g.clock.running() && s.next >= g.clock.resumedAt
	if s.Pick == workload.PickUniform {
		if wanted && g.rng.IntN(max(s.count.total, 1)) < s.count.local(regions) {
			g.executor.offer(&task{stream: s, due: s.next}, s.count.randomLocal(regions, g.rng))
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
			g.executor.offer(&task{stream: s, due: s.next, key: bytes.Clone(g.scratchKey)}, row)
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
