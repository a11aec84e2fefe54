package capture

import (
	"context"
	"slices"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const (
	// askedParts are being looked up at once, lookupKeys to a call, which the replicas count as a small read.
	// The bound is not on calls, since in a takeover hundreds of stores each have a few parts.
	askedParts, lookupKeys = 2048, 128
	// pageRegions is how many more regions of one part are asked for at a time.
	pageRegions = 1024
	// listingCalls is how many lookups a listing is worth. It is a large read, and waits behind others' scans of the map.
	listingCalls = 8
)

// unmapped is the keys of a part that have yet to be looked up.
type unmapped struct {
	part *storewire.Part
	keys region.Range
}

// findLeaders tells a scan what the map has for the parts of its answer that are in doubt.
func (c *Capture) findLeaders(ctx context.Context, scan *frontier.Scan, parts []storewire.Part) error {
	var doubted []unmapped
	for i := range parts {
		if scan.Doubts(&parts[i]) {
			doubted = append(doubted, unmapped{&parts[i], parts[i].Keys})
		}
	}
	for some := range slices.Chunk(doubted, lookupKeys) {
		if err := c.askingMap.Acquire(ctx, int64(len(some))); err != nil {
			return err
		}
		err := c.lookUp(ctx, scan, some)
		if c.askingMap.Release(int64(len(some))); err != nil {
			return err
		}
	}
	return nil
}

// lookUp finds the next region of every part in one call, round after round, since most parts have few.
// Once that has cost as much as listing the rest of each would, it does that. It also lists at a gap with a floor, which
// may hide the store that a backup names: the keys of a true gap go to a store that claims them alone.
func (c *Capture) lookUp(ctx context.Context, scan *frontier.Scan, left []unmapped) error {
	var atGaps []unmapped
	queries := make([]region.Query, len(left))
	for calls := 0; len(left) > calls/listingCalls; calls++ {
		for i := range left {
			queries[i] = FirstKey(left[i].keys)
		}
		spans, err := c.config.Cluster.Lookup(ctx, queries[:len(left)])
		if err != nil {
			return err
		}
		asked := left
		left = left[:0]
		for i, rest := range asked {
			if spans[i].IsGap() && spans[i].Epoch.Version > 0 {
				atGaps = append(atGaps, rest)
			} else if rest.pass(scan, spans[i:i+1]) {
				left = append(left, rest)
			}
		}
	}
	for _, rest := range append(atGaps, left...) {
		for some := true; some; {
			spans, err := firstRegions(ctx, c.config.Cluster, rest.keys)
			if err != nil {
				return err
			}
			some = rest.pass(scan, spans)
		}
	}
	return nil
}

// FirstKey returns the query for the region that keys begin in. The key after one of the longest finds the region of that one.
func FirstKey(keys region.Range) region.Query {
	return region.Query{By: region.ByKey, Key: keys.Start[:min(len(keys.Start), region.MaxKeyBytes)]}
}

// pass gives a scan the spans that the keys begin with, and reports whether any keys follow those.
func (u *unmapped) pass(scan *frontier.Scan, spans []region.Span) (some bool) {
	for i := range spans {
		if span := &spans[i]; span.Range.Overlaps(u.keys) {
			scan.Mapped(u.part, span)
			if u.keys.Start = span.Range.End; len(u.keys.Start) == 0 || !u.keys.EndsAfter(u.keys.Start) {
				return false
			}
		}
	}
	return true
}

// firstRegions asks the map for the regions that keys begin with.
func firstRegions(ctx context.Context, cluster Cluster, keys region.Range) ([]region.Span, error) {
	page, err := cluster.ScanPage(ctx, askable(keys), region.Filter{}, pageRegions)
	if len(keys.Start) > region.MaxKeyBytes && len(page.Spans) > 0 && !page.Spans[0].Range.EndsAfter(keys.Start) {
		return page.Spans[1:], err
	}
	return page.Spans, err
}

// askable returns a range around keys. The key after one of the longest is too long to ask the map about.
func askable(keys region.Range) region.Range {
	if keys.Start = keys.Start[:min(len(keys.Start), region.MaxKeyBytes)]; len(keys.End) > region.MaxKeyBytes {
		keys.End = nil
	}
	return keys
}
