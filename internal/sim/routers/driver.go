package routers

import (
	"errors"
	"math/rand/v2"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// failurePause keeps a back-to-back client from spinning on refusals.
	failurePause = 10 * time.Millisecond
	// maxOpenScans is the most scans that one driver has running. Any more fail at once.
	maxOpenScans = 256
)

var errTooManyScans = errors.New("too many scans are still running")

// driver issues the calls of an entry's routers, or of one of them if they call back to back.
type driver struct {
	*Group
	entry   *entry
	routers []*router
	period  measure.Period
	rng     *rand.Rand
	picker  *keyspace.Picker
	sweep   sweep
	queries []region.Query
	keys    []byte
	scans   chan struct{}
}

func (g *Group) startDrivers(e *entry) {
	start := g.schedule.Load.From
	period := measure.Period{From: start + e.From.Duration(), To: start + min(e.Until(g.Workload.Duration), measure.Never-start)}
	perRouter, drivers := e.PerSecond/float64(e.Clients), len(e.routers)
	if e.PerSecond != workload.BackToBack {
		drivers = 1
	}
	for i := range drivers {
		d := &driver{
			Group: g, entry: e, routers: e.routers[i*len(e.routers)/drivers : (i+1)*len(e.routers)/drivers], period: period,
			rng: g.Workload.Rand("routers", e.index, e.share.Index, i), picker: g.Keys.NewPicker(&e.Where), scans: make(chan struct{}, maxOpenScans),
		}
		// Drivers take turns along a sweep, so that together they go region after region.
		d.sweep.stride = max(e.Clients/len(d.routers), 1)
		d.sweep.skip = (i*e.share.Of + e.share.Index) % d.sweep.stride
		if e.PerSecond == workload.BackToBack {
			g.running.Go(d.runBackToBack)
		} else {
			d.startOpenLoop(perRouter * float64(len(d.routers)))
		}
	}
}

func (d *driver) startOpenLoop(perSecond float64) {
	ended := func(error) { d.running.Done() }
	due := d.period.From + workload.PoissonGap(d.rng, perSecond)
	d.running.Add(1)
	alarm.Pulse(d.ctx, func(now time.Time) time.Time {
		if due < d.period.To && due <= d.Clock.Of(now) {
			d.running.Add(1)
			d.issue(d.routers[d.rng.IntN(len(d.routers))], due, ended)
			due += workload.PoissonGap(d.rng, perSecond)
		}
		if due >= d.period.To {
			return time.Time{}
		}
		return d.Clock.Local(due)
	}, d.running.Done)
}

func (d *driver) runBackToBack() {
	outcome := make(chan error, 1)
	ended := func(err error) { outcome <- err }
	for more := d.period.From < d.period.To && d.sleep(d.period.From-d.Clock.Now()); more; {
		d.issue(d.routers[0], d.Clock.Now(), ended)
		if <-outcome != nil && !d.sleep(failurePause) {
			return
		}
		more = d.Clock.Now() < d.period.To && d.ctx.Err() == nil
	}
}

// sleep reports whether the group is still running afterwards.
func (d *driver) sleep(length time.Duration) bool {
	select {
	case <-time.After(length):
	case <-d.ctx.Done():
	}
	return d.ctx.Err() == nil
}

// issue starts one call, and calls ended when it is over.
func (d *driver) issue(r *router, due time.Duration, ended func(error)) {
	elapsed := due - d.schedule.Load.From
	switch d.entry.Kind {
	case workload.Lookup:
		r.lookup(d.pickQueries(elapsed), due, ended)
	case workload.Size:
		r.size(d.picker.NextRange(d.rng, elapsed), due, ended)
	case workload.Timestamp:
		count := d.pickBatch()
		go func() { ended(r.timestamps(count, due)) }() // The client bounds how many wait.
	default:
		keys := d.picker.NextRange(d.rng, elapsed)
		select {
		case d.scans <- struct{}{}:
			go func() {
				err := r.scan(keys, due)
				<-d.scans
				ended(err)
			}()
		default:
			r.note(call{due: due, sent: d.Clock.Now(), weight: 1}, errTooManyScans, nil)
			ended(errTooManyScans)
		}
	}
}

func (d *driver) pickBatch() int { return min(max(d.entry.Batch.Int(d.rng), 1), region.MaxBatch) }

// pickQueries returns a lookup's keys, in memory of their own, since the answer is held against them.
func (d *driver) pickQueries(elapsed time.Duration) []region.Query {
	d.queries, d.keys = d.queries[:0], d.keys[:0]
	for range d.pickBatch() {
		start := len(d.keys)
		switch d.entry.Pick {
		case workload.PickUniform:
			d.keys = d.current.appendUniform(d.keys, d.rng, d.entry.index)
		case workload.PickSweep:
			d.keys = d.current.appendSwept(d.keys, d.rng, d.entry, d.picker, &d.sweep)
		default:
			d.keys = d.picker.AppendKey(d.keys, d.picker.Next(d.rng, elapsed))
		}
		d.queries = append(d.queries, region.Query{By: region.ByKey, Key: d.keys[start:]})
	}
	queries, keys := make([]region.Query, len(d.queries)), append([]byte(nil), d.keys...)
	for i, q := range d.queries {
		queries[i], keys = region.Query{By: region.ByKey, Key: keys[:len(q.Key)]}, keys[len(q.Key):]
	}
	return queries
}
