package capture

import (
	"context"
	"slices"

	"quarry.example/quarry/internal/feed/keymap"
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

// findLeaders tells a scan who leads the keys of its answer, as the map has it now.
func (c *Capture) findLeaders(ctx context.Context, scan *frontier.Scan, parts []storewire.Part) error {
	for some := range slices.Chunk(parts, lookupKeys) {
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
// Once that has cost as much as listing the rest of each would, it does that.
func (c *Capture) lookUp(ctx context.Context, scan *frontier.Scan, parts []storewire.Part) error {
	left, queries := make([]region.Range, 0, len(parts)), make([]region.Query, len(parts))
	for i := range parts {
		left = append(left, parts[i].Keys)
	}
	for calls := 0; len(left) > calls/listingCalls; calls++ {
		for i, keys := range left {
			queries[i] = firstKey(keys)
		}
		spans, err := c.config.Cluster.Lookup(ctx, queries[:len(left)])
		if err != nil {
			return err
		}
		asked := left
		left = left[:0]
		for i, keys := range asked {
			if rest, some := noteLeaders(scan, keys, spans[i:i+1]); some {
				left = append(left, rest)
			}
		}
	}
	for _, rest := range left {
		for some := true; some; {
			spans, err := firstRegions(ctx, c.config.Cluster, rest, pageRegions)
			if err != nil {
				return err
			}
			rest, some = noteLeaders(scan, rest, spans)
		}
	}
	return nil
}

func firstKey(keys region.Range) region.Query {
	return region.Query{By: region.ByKey, Key: keys.Start[:min(len(keys.Start), region.MaxKeyBytes)]}
}

// noteLeaders returns the keys that follow spans, if there are any.
func noteLeaders(scan *frontier.Scan, keys region.Range, spans []region.Span) (rest region.Range, some bool) {
	for i := range spans {
		if span := &spans[i]; span.Range.Overlaps(keys) {
			scan.LedBy(keymap.Clip(keys, span.Range), span.Leader)
			if keys.Start = span.Range.End; len(keys.Start) == 0 || !keys.EndsAfter(keys.Start) {
				return keys, false
			}
		}
	}
	return keys, true
}
