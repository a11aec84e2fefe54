package routers

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

// router is one client, and its notes of the answers that it got.
type router struct {
	group  *Group
	entry  *entry
	client *client.Client

	mu          sync.Mutex
	fresh       pages
	lastRegions uint64 // of the last size answer
	// unchecked holds the calls that have been timed, and wait for the news to catch up with them.
	unchecked pages
}

// note records that a call has just ended. Unless it failed, describe adds what it returned.
func (r *router) note(c call, err error, describe func(c *call, n *notes)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c.ended, c.failed = r.group.Clock.Now(), err != nil
	n := r.fresh.open()
	before := len(n.sightings)
	if err != nil {
		n.failure = err
	} else if describe != nil {
		describe(&c, n)
	}
	c.sightings = int32(len(n.sightings) - before)
	n.calls = append(n.calls, c)
}

func (r *router) lookup(queries []region.Query, due time.Duration, ended func(error)) {
	c := call{due: due, sent: r.group.Clock.Now(), weight: int32(len(queries))}
	r.client.LookupFunc(r.group.ctx, queries, func(spans []region.Span, err error) {
		r.note(c, err, func(c *call, n *notes) {
			for i := range spans {
				switch span, key := &spans[i], queries[i].Key; {
				case !span.Range.Contains(key):
					n.wrong = append(n.wrong, fmt.Sprintf("a lookup of %.64q returned %.64q", key, span.Range))
				case span.IsGap():
					n.gaps = append(n.gaps, truth.Gap{Key: key, Floor: span.Epoch.Version, Sent: c.sent, Answered: c.ended})
				default:
					n.sightings = append(n.sightings, truth.Sight(r.group.Keys, &span.Region))
				}
			}
		})
		ended(err)
	})
}

func (r *router) size(keys region.Range, due time.Duration, ended func(error)) {
	c := call{due: due, sent: r.group.Clock.Now(), weight: 1}
	r.client.SizeFunc(r.group.ctx, keys, func(size region.Size, err error) {
		r.note(c, err, func(c *call, n *notes) {
			c.position = size.Position
			if size.InsideBytes > size.Bytes || size.Regions == 0 && !size.HasGaps {
				n.wrong = append(n.wrong, fmt.Sprintf("the size of %.64q contradicts itself: %+v", keys, size))
			}
			if r.surprising(c, size) && r.entry.surprises.take(c.ended) || r.entry.sampler.take(c.ended) {
				n.samples = append(n.samples, ledger.Sample{Range: keys, Answer: size, Sent: c.sent, Answered: c.ended})
			}
		})
		ended(err)
	})
}

func (r *router) timestamps(count int, due time.Duration) error {
	c := call{due: due, sent: r.group.Clock.Now(), weight: int32(count)}
	first, err := r.client.Timestamps(r.group.ctx, uint64(count))
	r.note(c, err, func(c *call, n *notes) {
		n.grants = append(n.grants, truth.Grant{First: uint64(first), Last: uint64(first) + uint64(count) - 1, Sent: c.sent, Answered: c.ended})
	})
	return err
}

// surprising picks out the size answers most likely to be wrong, which chance would seldom sample:
// the first after an outage, and one that jumps.
func (r *router) surprising(c *call, size region.Size) bool {
	const outage = 100 * time.Millisecond
	last := r.lastRegions
	r.lastRegions = size.Regions
	return c.ended-c.sent > outage || r.entry.Width == nil && max(last, size.Regions)-min(last, size.Regions) > last/100
}

// scanStretch is how many spans of a scan are noted together.
const scanStretch = 1024

func (r *router) scan(keys region.Range, due time.Duration) error {
	g := r.group
	whole := call{due: due, sent: g.Clock.Now(), weight: 1}
	var stretch notes
	// The client hides its pages. But a span cannot have been asked for before the one two whole
	// batches ahead of it was read, so that moment stands in for its sending.
	var read [2 * region.MaxBatch / scanStretch]time.Duration
	stretches := 0
	flush := func() {
		slot := &read[stretches%len(read)]
		r.note(call{sent: max(*slot, whole.sent)}, nil, func(c *call, n *notes) {
			for _, gap := range stretch.gaps {
				gap.Sent, gap.Answered = c.sent, c.ended
				n.gaps = append(n.gaps, gap)
			}
			n.sightings, n.wrong, *slot = append(n.sightings, stretch.sightings...), append(n.wrong, stretch.wrong...), c.ended
		})
		stretch = notes{sightings: stretch.sightings[:0]}
		stretches++
	}
	next, finished := bytes.Clone(keys.Start), false
	for span, err := range r.client.Scan(g.ctx, keys, region.Filter{}) {
		if err != nil {
			r.note(whole, err, nil)
			return err
		}
		switch {
		case finished || !span.Range.Contains(next):
			stretch.wrong = append(stretch.wrong, fmt.Sprintf("a scan that had reached %.64q went on with %.64q", next, span.Range))
		case span.IsGap():
			stretch.gaps = append(stretch.gaps, truth.Gap{Key: bytes.Clone(next), Floor: span.Epoch.Version})
		default:
			stretch.sightings = append(stretch.sightings, truth.Sight(g.Keys, &span.Region))
		}
		alarm.Yield(len(stretch.sightings))
		next = append(next[:0], span.Range.End...)
		finished = len(next) == 0 || !keys.EndsAfter(next)
		if len(stretch.sightings)+len(stretch.gaps) == scanStretch {
			flush()
		}
	}
	if !finished {
		stretch.wrong = append(stretch.wrong, fmt.Sprintf("a scan of %.64q stopped at %.64q", keys, next))
	}
	flush()
	r.note(whole, nil, nil)
	return nil
}

// sampler chooses the size answers whose sums are checked.
type sampler struct {
	period time.Duration
	next   atomic.Int64
}

// samplePeriod shares out a budget: each sample makes the store hosts read all their regions.
func samplePeriod(w *workload.Workload, e *entry) time.Duration {
	const regionsPerSecond, fewest, most = 16e6, 1, 40
	perSecond := min(max(regionsPerSecond/float64(w.Cluster.Regions), fewest), most)
	entries := 0
	for i := range w.Load {
		if w.Load[i].Kind == workload.Size {
			entries++
		}
	}
	return time.Duration(float64(entries*e.Clients) / float64(len(e.routers)) / perSecond * 1e9)
}

func (s *sampler) take(now time.Duration) bool {
	next := s.next.Load()
	return int64(now) >= next && s.next.CompareAndSwap(next, int64(now+s.period))
}

// tally gathers one load entry's part of the findings.
type tally struct {
	*Findings
	waits, lateness        measure.Series
	offered, done, checked uint64
}

// collect times the fresh notes, and moves them to unchecked.
func (r *router) collect(t *tally) {
	r.mu.Lock()
	fresh := r.fresh
	r.fresh = nil
	r.mu.Unlock()
	for _, n := range fresh {
		r.time(n, t)
	}
	r.unchecked = append(r.unchecked, fresh...)
}

func (r *router) time(n *notes, t *tally) {
	schedule := r.group.schedule
	for _, c := range n.calls {
		if c.weight == 0 {
			continue
		}
		alarm.Yield(int(t.offered))
		t.offered++
		if r.entry.PerSecond != workload.BackToBack {
			t.lateness.Record(schedule, c.due, c.sent, 1)
		}
		if c.failed {
			t.waits.RecordFailure(schedule, c.due, c.ended, uint64(c.weight))
			t.Sheet.Fault(measure.FailedCalls, "a %s due %v into the load: %v", r.entry.Kind, c.due-schedule.Load.From, n.failure)
		} else {
			t.waits.Record(schedule, c.due, c.ended, uint64(c.weight))
			t.done++
		}
	}
	for _, wrong := range n.wrong {
		t.Sheet.Fault(measure.WrongAnswers, "%s", wrong)
	}
	t.Gaps, t.Samples = append(t.Gaps, n.gaps...), append(t.Samples, n.samples...)
	t.Grants = append(t.Grants, n.grants...)
	t.checked += uint64(len(n.gaps))
}

// check holds the answers that arrived before a time against the view.
func (r *router) check(t *tally, before time.Duration) {
	for len(r.unchecked) > 0 && r.checkPage(r.unchecked[0], t, before) {
		r.unchecked[0].recycle()
		r.unchecked[0], r.unchecked = nil, r.unchecked[1:]
	}
}

func (r *router) checkPage(n *notes, t *tally, before time.Duration) (finished bool) {
	view := r.group.view
	for ; n.checkedCalls < len(n.calls) && n.calls[n.checkedCalls].ended < before; n.checkedCalls++ {
		c := &n.calls[n.checkedCalls]
		for _, s := range n.sightings[n.checkedSightings:][:c.sightings] {
			alarm.Yield(int(t.checked))
			view.CheckRegion(s, c.sent, c.ended, t.Sheet)
			t.checked++
		}
		n.checkedSightings += int(c.sightings)
		if r.entry.Kind == workload.Size && !c.failed {
			view.CheckPosition(c.position, c.sent, t.Sheet)
			t.checked++
		}
	}
	return n.checkedCalls == len(n.calls)
}
