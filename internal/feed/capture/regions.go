package capture

import (
	"context"
	"time"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

const (
	// borrowedBytes is how much memory is borrowed at a time: about as much as is attached between two calls of Advance.
	borrowedBytes = 4 << 20
	// complainEvery is how often a shortage is reported.
	complainEvery = 5 * time.Second
)

// Lender gives regions memory at once, and takes it back from subscribers if it must: those cannot be served without them.
type Lender interface {
	Seize(bytes int64)
	Release(bytes int64)
}

// RegionMemory is what a capture may take for its regions. The zero value sets no limit.
type RegionMemory struct {
	// Own is always to be had. The rest, up to Most in all, is borrowed from Lender while it is needed.
	Own, Most int64
	Lender    Lender
	// Backlog is the room that frontier.LimitBacklog is given.
	Backlog int64
	// Short is called while keys stand still for want of memory, with about how many regions there are, and how many more bytes they need.
	Short func(regions, lacking int64)
}

// fit borrows memory ahead of the regions, and gives back what they have freed.
func (c *Capture) fit() {
	c.fitting.Lock()
	defer c.fitting.Unlock()
	memory := c.config.Regions
	if memory.Lender == nil {
		return
	}
	wanted := c.RegionBytes() + borrowedBytes
	for ; c.limit < wanted && c.limit+borrowedBytes <= memory.Most; c.limit += borrowedBytes {
		memory.Lender.Seize(borrowedBytes)
	}
	for ; c.limit-borrowedBytes >= max(wanted, memory.Own); c.limit -= borrowedBytes {
		memory.Lender.Release(borrowedBytes)
	}
	c.Limit(c.limit)
}

// complain goes by the map's count of the regions, and by the size of those attached so far.
func (c *Capture) complain(ctx context.Context) {
	for wake.Sleep(ctx, complainEvery) {
		if !c.Full() {
			continue
		}
		var regions int64
		_, captured := c.Captured()
		for _, keys := range captured {
			if size, err := c.config.Cluster.Size(ctx, keys); err == nil {
				regions += int64(size.Regions)
			}
		}
		attached, _ := c.Stretches(region.Range{}, 0)
		regions = max(regions, int64(attached))
		used := c.RegionBytes()
		c.config.Regions.Short(regions, regions*(used/int64(attached)+1)+2*borrowedBytes-min(used, c.config.Regions.Most))
	}
}
