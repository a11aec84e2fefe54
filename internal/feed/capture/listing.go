package capture

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const (
	// Keys that are started within listingPause share a listing, and so one scan of each store.
	listingPause = 5 * time.Millisecond
	// A range of more than manyRegions is listed in listedParts, side by side.
	manyRegions, listedParts = 32 << 10, 16
	// Scans of the map are large reads, which busy replicas ration, and attaching by name mostly needs none. So a listing
	// is given up once it has taken longer than that would: leastByName, and so much for each store and region.
	leastByName, storeByName, regionByName = 500 * time.Millisecond, time.Millisecond, 25 * time.Microsecond
	// listingTries is how many scans of the map in a row may get nowhere.
	listingTries = 4
	// So many stores are asked for newly started keys at once, each for longestTurn at most. Asked all
	// together, they take every core that they and this server have, and live events wait.
	startingStores, longestTurn = 16, 100 * time.Millisecond
)

// Start captures the changes later than after, to those of keys that are not captured already. It costs a listing of the map.
func (c *Capture) Start(keys region.Range, after region.Timestamp) {
	c.StartListed(keys, after)
	c.started.Raise()
}

// AttachedAt returns when any keys were last listed, or got their first store.
func (c *Capture) AttachedAt() time.Time { return time.Unix(0, c.attachedAt.Load()) }

// listStarted lists the keys that are started, until ctx ends. The stores must have their streams.
func (c *Capture) listStarted(ctx context.Context) {
	for wake.Sleep(ctx, listingPause) {
		if listing := c.NextListing(); listing != nil {
			c.announce()
			c.list(ctx, listing)
		}
		select {
		case <-c.started:
		case <-ctx.Done():
		}
	}
}

func (c *Capture) list(ctx context.Context, listing *frontier.Listing) {
	defer listing.End()
	parts, counted := c.cut(ctx, listing.Keys)
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var listed atomic.Uint64
	var listers errgroup.Group
	listers.SetLimit(min(cap(c.turns[frontier.Backlog]), 4))
	go func(began time.Time) {
		defer giveUp()
		// The replicas may not have counted the regions, so each that is listed earns its time too.
		for left := leastByName; left > 0 && wake.Sleep(ctx, left); {
			left = leastByName + time.Duration(listing.Stores())*storeByName + time.Duration(max(counted, listed.Load()))*regionByName - time.Since(began)
		}
	}(time.Now())
	for _, part := range parts {
		listers.Go(func() error { c.listPart(ctx, listing, part, &listed); return nil })
	}
	_ = listers.Wait() // None fails.
}

// cut also counts the regions. It leaves a range as it is if those are few, or while the replicas cannot tell.
func (c *Capture) cut(ctx context.Context, whole []region.Range) (ranges []region.Range, total uint64) {
	ctx, cancel := context.WithTimeout(ctx, slowestRetry)
	defer cancel()
	for _, keys := range whole {
		parts, _, _ := c.config.Cluster.Cut(ctx, keys, listedParts)
		var regions uint64
		for _, part := range parts {
			regions, total = regions+part.Regions, total+part.Regions
			if end := part.Range.End; regions > manyRegions && len(end) > 0 && keys.Contains(end) && part.Range.EndsAfter(keys.Start) {
				ranges, keys.Start, regions = append(ranges, region.Range{Start: keys.Start, End: end}), end, 0
			}
		}
		ranges = append(ranges, keys)
	}
	return ranges, total
}

func (c *Capture) listPart(ctx context.Context, listing *frontier.Listing, keys region.Range, listed *atomic.Uint64) {
	for tries := 1; ; tries++ {
		lister, added := listing.NewLister(keys), uint64(0)
		flush := func() bool {
			listed.Add(added)
			added = 0
			c.fit()
			c.attachedAt.Store(time.Now().UnixNano())
			return lister.Flush()
		}
		for span, err := range c.config.Cluster.Scan(ctx, askable(keys), region.Filter{}) {
			if added++; err != nil || lister.Add(&span.Region) && !flush() {
				break
			}
		}
		flush()
		rest, some := lister.Rest()
		if !rest.Equal(keys) {
			keys, tries = rest, 0
		}
		if !some {
			return
		}
		if tries == listingTries || c.Full() || !wake.Sleep(ctx, time.Duration(tries)*firstRetry) {
			listing.GiveUp(keys)
			return
		}
	}
}

// takeTurn returns once a store may be asked for newly started keys. Call done when it has answered.
func (c *Capture) takeTurn(ctx context.Context) (done func()) {
	if c.starting.Acquire(ctx, 1) != nil {
		return func() {}
	}
	done = sync.OnceFunc(func() { c.starting.Release(1) })
	time.AfterFunc(longestTurn, done)
	return done
}

// askForSum makes the scan only once it has its turn, since it leaves out the keys that have moved by then.
func (l *link) askForSum(p *path) {
	endTurn := l.capture.takeTurn(p.ctx)
	defer endTurn()
	l.mu.Lock()
	var scan *frontier.Scan
	if p.summing = false; p.ctx.Err() == nil {
		scan = l.stream.NextSum()
	}
	if l.unlock(); scan != nil {
		l.scan(p, frontier.Backlog, scan, endTurn)
	}
}
