package sim

import (
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/sim/mapwatch"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
)

// staleForGood is how long after the map's last change a watch or a route cache may still be behind.
const staleForGood = 15 * time.Second

// startWatches has the coordinator itself run the map watches and route caches: it has the history
// that they are held against, and no deadlines for them to disturb.
func (r *run) startWatches() error {
	watches, err := mapwatch.Start(r.ctx, mapwatch.Config{
		Workload: r.Workload, Keys: r.keys, Clock: r.clock, Client: client.Config{Endpoints: r.assignment.Endpoints, TLS: r.TLS},
	}, readyWait)
	r.checker.locked(func() { r.checker.watches = watches })
	return err
}

// startCheckingWatches has the watches checked beside the rest of a round. Were all its steps taken in turn, they could
// take longer than the load that they check, and each round would be longer than the last.
func (c *checker) startCheckingWatches(news []truth.News) (wait func()) {
	var checking sync.WaitGroup
	sheet, complete, slack := measure.NewSheet(), c.complete, c.slack()
	if c.watches != nil && c.crew.whole() {
		checking.Go(func() { c.watches.Check(news, complete, slack, sheet) })
	}
	return func() {
		checking.Wait()
		c.sheet.Merge(sheet)
	}
}

// checkWatches waits for the watches and route caches to catch up with the drained stores, and
// counts those that do not.
func (c *checker) checkWatches() {
	if !c.crew.whole() {
		c.skip(errIncomplete, string(measure.StaleWatches), string(measure.StaleRoutes))
		return
	}
	c.rounds(1)
	var position uint64
	c.locked(func() {
		position = c.lastMark.Position
		for _, mark := range c.marks {
			position = max(position, mark.Position)
		}
	})
	since := c.clock.Now()
	for settled := false; !settled && c.clock.Now() < since+staleForGood && c.sleepUntil(c.ctx, c.clock.Now()+roundPeriod); {
		c.locked(func() { settled = c.watches.Settled(position, since) })
	}
	c.locked(func() { c.watches.Finish(position, since, c.slack(), c.sheet) })
}
