package sim

import (
	"context"
	"slices"
	"time"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/worker"
)

const (
	// firstPings and laterPings are how many readings of a clock are taken to find a quick one.
	firstPings, laterPings = 32, 6
	// pingedAtOnce keeps readings from queueing behind each other, which would widen their error.
	pingedAtOnce = 16
	// A fleet's clocks are set every clockPeriod, and may drift by clockDrift in between.
	clockPeriod = 4 * time.Second
	clockDrift  = clockPeriod / 20_000
)

// comparison is another process's clocks against the coordinator's, to within margin.
type comparison struct {
	behind, wallAhead, margin time.Duration
}

// compareClocks reads a process's clocks a few times. The quickest reading bounds the error, since
// it was made at some time during its round trip.
func (r *run) compareClocks(ctx context.Context, call func(context.Context, string, any, any) error, pings int) (comparison, error) {
	r.pinging <- struct{}{}
	defer func() { <-r.pinging }()
	best := comparison{margin: measure.Never}
	for range pings {
		var reading worker.Reading
		sent := time.Now()
		if err := call(ctx, "ReadClock", none, &reading); err != nil {
			return best, err
		}
		if half := time.Since(sent) / 2; half < best.margin {
			best = comparison{behind: r.clock.Of(sent) + half - reading.Run, wallAhead: reading.Wall.Sub(sent.Add(half)), margin: half}
		}
	}
	if best.wallAhead.Abs() <= best.margin {
		best.wallAhead = 0
	}
	return best, nil
}

// setClock corrects a worker's run clock, if it is provably wrong.
func (r *run) setClock(ctx context.Context, p *process, pings int) error {
	c, err := r.compareClocks(ctx, p.call, pings)
	if err != nil {
		return err
	}
	p.wallAhead.Store(int64(c.wallAhead))
	if c.behind.Abs() <= c.margin && pings == laterPings {
		p.clockError.Store(int64(min(time.Duration(p.clockError.Load())+clockDrift, c.margin+c.behind.Abs())))
		return nil
	}
	p.clockError.Store(int64(c.margin))
	return p.call(ctx, "AdvanceClock", c.behind, nil)
}

// measureWallClocks notes how far the machines' dates differ. Timestamps follow the leader's date,
// so resolved lag is uncertain by that much.
func (r *run) measureWallClocks() error {
	if err := each(r.crew.replicas, func(p *process) error {
		c, err := r.compareClocks(r.ctx, p.tell, firstPings)
		p.wallAhead.Store(int64(c.wallAhead))
		return err
	}); err != nil {
		return err
	}
	var earliest, latest int64
	for _, p := range r.crew.all {
		earliest, latest = min(earliest, p.wallAhead.Load()), max(latest, p.wallAhead.Load())
	}
	r.result.WallClockSpread = time.Duration(latest - earliest)
	return nil
}

// setClocks keeps a fleet's clocks together. Those on one machine cannot drift apart.
func (c *checker) setClocks(ctx context.Context) (err error) {
	workers, drift := slices.Concat(c.hosts, c.loads()), time.Duration(0)
	if c.Listen != "" {
		drift = clockDrift
		if now := c.clock.Now(); now > c.clocksSet+clockPeriod {
			c.clocksSet = now
			err = c.crew.tolerate(workers, func(p *process) error { return c.setClock(ctx, p, laterPings) })
		}
	}
	if c.started {
		workers = slices.Concat(c.hosts, c.crew.loads)
	}
	for _, p := range workers {
		c.clockError = max(c.clockError, time.Duration(p.clockError.Load())+drift)
	}
	return err
}

// slack is how far any two workers' clocks may differ.
func (c *checker) slack() time.Duration { return 2 * c.clockError }
