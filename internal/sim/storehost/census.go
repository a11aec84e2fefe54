package storehost

import (
	"math/rand/v2"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// censusDrift is the share by which a span's count of regions may change between two counts.
	censusDrift = 0.02
	// The bounds on the time between two counts.
	quickestCensus = 20 * time.Millisecond
	slowestCensus  = 10 * time.Second
)

// census counts the regions of one span. Work that is uniform over current regions is this host's
// with a chance of its own count over the total.
type census struct {
	keys region.Range
	// total is the size index's count. It sets only the rate of work, never what is true.
	total    int
	followed bool
	// The host's own regions had these ranks after this many changes of its table.
	first, end int
	changes    uint64
}

func (c *census) own(t *table.Table) int {
	switch {
	case c.keys.Equal(region.Range{}):
		c.end = t.Len()
	case c.changes != t.Changes():
		c.first, c.end = t.Ranks(c.keys)
		c.changes = t.Changes()
	}
	return c.end - c.first
}

// random returns one of the host's regions in the span, or nil.
func (c *census) random(t *table.Table, rng *rand.Rand) *table.Row {
	if c.own(t) == 0 {
		return nil
	}
	return t.Nth(c.first + rng.IntN(c.end-c.first))
}

func (h *Host) startCensus() {
	var changesPerSecond float64
	for _, s := range h.load.streams {
		if s.Kind == workload.Split || s.Kind == workload.Merge {
			changesPerSecond += s.PerSecond * float64(s.Batch.IntAt(0.9))
		}
	}
	for _, s := range h.load.streams {
		if c := s.census; s.Pick == workload.PickUniform && changesPerSecond > 0 && !c.followed {
			c.followed = true
			total := c.total
			h.running.Go(func() { h.keepCounting(c, total, changesPerSecond) })
		}
	}
}

func (h *Host) keepCounting(c *census, total int, changesPerSecond float64) {
	for {
		seconds := min(censusDrift*float64(total)/changesPerSecond, slowestCensus.Seconds())
		if !h.pause(max(workload.Seconds(seconds).Duration(), quickestCensus)) {
			return
		}
		if size, err := h.cfg.Client.Size(h.ctx, c.keys); err == nil {
			total = int(size.Regions)
			h.locked(func() { c.total = total })
		}
	}
}
