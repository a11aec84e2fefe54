package capture

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const (
	// Keys that are started within listingPause share a listing, and so one scan of each store.
	listingPause = 5 * time.Millisecond
	// A range of more than manyRegions is listed in listedParts, side by side.
	manyRegions, listedParts = 32 << 10, 16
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
	var listers errgroup.Group
	listers.SetLimit(min(cap(c.turns[frontier.Backlog]), 4))
	for _, keys := range listing.Keys {
		for _, part := range c.cut(ctx, keys) {
			listers.Go(func() error { c.listPart(ctx, listing, part); return nil })
		}
	}
	_ = listers.Wait() // None fails.
}

// cut returns keys as they are if they are few, or while the replicas cannot tell.
func (c *Capture) cut(ctx context.Context, keys region.Range) (ranges []region.Range) {
	ctx, cancel := context.WithTimeout(ctx, slowestRetry)
	defer cancel()
	parts, _, _ := c.config.Cluster.Cut(ctx, keys, listedParts)
	var regions uint64
	for _, part := range parts {
		if regions += part.Regions; regions > manyRegions && keys.Contains(part.Range.End) && len(part.Range.End) > 0 && part.Range.EndsAfter(keys.Start) {
			ranges, keys.Start, regions = append(ranges, keymap.Clip(keys, region.Range{End: part.Range.End})), part.Range.End, 0
		}
	}
	return append(ranges, keys)
}

func (c *Capture) listPart(ctx context.Context, listing *frontier.Listing, keys region.Range) {
	for tries := 1; ; tries++ {
		lister := listing.NewLister(keys)
		flush := func() bool {
			c.fit()
			c.attachedAt.Store(time.Now().UnixNano())
			return lister.Flush()
		}
		for span, err := range c.config.Cluster.Scan(ctx, askable(keys), region.Filter{}) {
			if err != nil || lister.Add(&span.Region) && !flush() {
				break
			}
		}
		flush()
		rest, some := lister.Rest()
		if !rest.Equal(keys) {
			keys, tries = rest, 0
		}
		if !some || ctx.Err() != nil {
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
