package client

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// oneRegion is a map that holds one region with one peer, whose store leads too much and is the only one.
type oneRegion struct{ counter, bytes uint64 }

func (m *oneRegion) judge(r *region.Report) region.Verdict {
	switch {
	case r.Counter < m.counter:
		return region.Outdated
	case r.ValidateNumbers() != nil, r.Range.End != nil, len(r.Peers) > 1, r.Roles != nil,
		!r.Unmeasured && r.Bytes >= region.LargeRegionSize && r.Bytes > m.bytes:
		return region.Invalid
	}
	if m.counter = r.Counter; !r.Unmeasured {
		m.bytes = r.Bytes
	}
	return region.Saved
}

func TestCoalescingLeavesTheMapAsSendingEveryReportWould(t *testing.T) {
	faults := []func(*queued){
		func(q *queued) { q.Range.End = []byte("b") },
		func(q *queued) { q.Peers = []uint64{1, 2} },
		func(q *queued) { q.Roles = &region.Roles{Learners: []uint64{2}} },
		func(q *queued) { q.Roles = &region.Roles{Lagging: []uint64{2}} },
		func(q *queued) { q.Counter += region.MaxSequence },
		func(q *queued) { q.Bytes += region.MaxRegionSize },
		func(q *queued) { q.Bytes += region.LargeRegionSize },
	}
	c, superseded := settledClient(t, 1), 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 2))
		r := c.NewReporter(ReporterConfig{})
		var want, got oneRegion
		fault, faulty := faults[random.IntN(len(faults))], random.Float64()
		for counter := range 1 + random.Uint64N(4*maxSuperseded) {
			q := heartbeatOf(1, counter+1)
			q.Peers, q.Bytes, q.Unmeasured, q.Short = []uint64{1}, 1+random.Uint64N(1000), random.IntN(4) == 0, random.IntN(4) > 0
			if random.Float64() < faulty {
				fault(q)
			}
			want.judge(&q.Report)
			if r.backlog.add(q); random.IntN(4) == 0 {
				r.backlog.coalesce()
			}
		}
		r.due = true
		for f := r.nextFrame(); f != nil; f = r.nextFrame() {
			f.call = &call{}
			r.deliver(f, func(i int, a *Answer) {
				if a.Verdict = got.judge(&f.reports[i].Report); f.reports[i].replaced != nil {
					superseded++
				}
			})
		}
		r.Close()
		require.Equal(t, want, got, "seed %d", seed)
	}
	require.Greater(t, superseded, 1000)
}
