package routers

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// driverRate is the most keys a second for one goroutine, so that it is rarely busy when a call falls due.
	driverRate = 16_000
	// shortestSleep saves wake-ups at high rates. It is counted in the latencies and the lateness.
	shortestSleep = 300 * time.Microsecond
	// failurePause keeps a back-to-back client from spinning on refusals.
	failurePause = 10 * time.Millisecond
	// maxOpenScans is the most scans that one driver has running. Any more fail at once.
	maxOpenScans = 256
)

var errTooManyScans = errors.New("too many scans are still running")

// driver is a goroutine that issues calls on some of an entry's routers.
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

func (g *Group) startDrivers(e *entry) error {
	start := g.schedule.Load.From
	period := measure.Period{From: start + e.From.Duration(), To: start + min(e.Until(g.Workload.Duration), measure.Never-start)}
	perRouter, drivers := e.PerSecond/float64(e.Clients), len(e.routers)
	if e.PerSecond != workload.BackToBack {
		keys := perRouter * float64(len(e.routers)) * math.Sqrt(float64(e.Batch.IntAt(0.5)))
		drivers = min(drivers, int(math.Ceil(keys/driverRate)))
	}
	for i := range drivers {
		d := &driver{
			Group: g, entry: e, routers: e.routers[i*len(e.routers)/drivers : (i+1)*len(e.routers)/drivers], period: period,
			rng: g.Workload.Rand("routers", e.index, e.share.Index, i), picker: g.Keys.NewPicker(&e.Where), scans: make(chan struct{}, maxOpenScans),
		}
		// Drivers take turns along a sweep, so that together they go region after region.
		d.sweep.stride = max(e.Clients/len(d.routers), 1)
		d.sweep.skip = (i*e.share.Of + e.share.Index) % d.sweep.stride
		timer, err := alarm.New()
		if err != nil {
			return err
		}
		context.AfterFunc(g.ctx, timer.Close)
		if e.PerSecond == workload.BackToBack {
			g.running.Go(func() { d.runBackToBack(timer) })
		} else {
			g.running.Go(func() { d.runOpenLoop(timer, perRouter*float64(len(d.routers))) })
		}
	}
	return nil
}

func (d *driver) runOpenLoop(timer *alarm.Alarm, perSecond float64) {
	var woke time.Duration
	ended := func(error) { d.running.Done() }
	for due := d.period.From + workload.PoissonGap(d.rng, perSecond); due < d.period.To && d.ctx.Err() == nil; {
		if due > d.Clock.Now() {
			if !timer.WaitUntil(d.Clock.Local(max(due, woke+shortestSleep))) {
				return
			}
			woke = d.Clock.Now()
		}
		d.running.Add(1)
		d.issue(d.routers[d.rng.IntN(len(d.routers))], due, ended)
		due += workload.PoissonGap(d.rng, perSecond)
	}
}

func (d *driver) runBackToBack(timer *alarm.Alarm) {
	outcome := make(chan error, 1)
	ended := func(err error) { outcome <- err }
	for more := d.period.From < d.period.To && timer.WaitUntil(d.Clock.Local(d.period.From)); more; {
		d.issue(d.routers[0], d.Clock.Now(), ended)
		if <-outcome != nil && !timer.WaitUntil(time.Now().Add(failurePause)) {
			return
		}
		more = d.Clock.Now() < d.period.To && d.ctx.Err() == nil
	}
}

// issue starts one call, and calls ended when it is over.
func (d *driver) issue(r *router, due time.Duration, ended func(error)) {
	elapsed := due - d.schedule.Load.From
	switch d.entry.Kind {
	case workload.Lookup:
		r.lookup(d.pickQueries(elapsed), due, ended)
	case workload.Size:
		r.size(d.picker.NextRange(d.rng, elapsed), due, ended)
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

// pickQueries returns a lookup's keys, in memory of their own, since the answer is held against them.
func (d *driver) pickQueries(elapsed time.Duration) []region.Query {
	d.queries, d.keys = d.queries[:0], d.keys[:0]
	for range min(max(d.entry.Batch.Int(d.rng), 1), region.MaxBatch) {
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
