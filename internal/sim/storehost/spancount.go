package storehost

import (
	"math/rand/v2"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// maxCountDrift is the share by which a span's count of regions may change between two refreshes.
	maxCountDrift = 0.02
	// The bounds on the time between two refreshes.
	minRefreshInterval = 20 * time.Millisecond
	maxRefreshInterval = 10 * time.Second
)

// spanCount counts the regions of one span. A task that is uniform over the current regions is this
// host's with a probability of the local count over the total.
type spanCount struct {
	keys region.Range
	// total is the size index's count, on all hosts. It sets only the rate of work, never what is true.
	total int
	// The host's regions in the span had these ranks in its table, as of this many changes to it.
	first, end int
	changes    uint64
}

// local returns how many of the span's regions this host has.
func (c *spanCount) local(t *table.Table) int {
	switch {
	case c.keys.Equal(region.Range{}):
		c.end = t.Len()
	case c.changes != t.Changes():
		c.first, c.end = t.Ranks(c.keys)
		c.changes = t.Changes()
	}
	return c.end - c.first
}

// share returns local as a part of the total.
func (c *spanCount) share(t *table.Table) float64 {
	return float64(c.local(t)) / float64(max(c.total, 1))
}

// randomLocal returns one of the host's regions in the span, or nil.
func (c *spanCount) randomLocal(t *table.Table, rng *rand.Rand) *table.Row {
	if c.local(t) == 0 {
		return nil
	}
	if c.end-c.first == t.Len() {
		return t.Random(rng)
	}
	return t.Nth(c.first + rng.IntN(c.end-c.first))
}

// refreshLoop polls the size index. It is the only writer of total, so it reads that without the lock.
func (c *spanCount) refreshLoop(run *runner, cluster *client.Client, changesPerSecond float64) {
	for {
		seconds := min(maxCountDrift*float64(c.total)/changesPerSecond, maxRefreshInterval.Seconds())
		if !run.sleep(max(workload.Seconds(seconds).Duration(), minRefreshInterval)) {
			return
		}
		if size, err := cluster.Size(run.ctx, c.keys); err == nil {
			run.locked(func() { c.total = int(size.Regions) })
		}
	}
}
