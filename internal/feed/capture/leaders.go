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
	// mapQuestions are under way at once, each about lookupKeys parts, which the replicas count as a small read.
	mapQuestions, lookupKeys = 16, 128
	// pageRegions is how many more regions of one part are asked for at a time.
	pageRegions = 1024
)

// findLeaders tells a scan who leads the keys of its answer, as the map has it now.
func (c *Capture) findLeaders(ctx context.Context, scan *frontier.Scan, parts []storewire.Part) error {
	for some := range slices.Chunk(parts, lookupKeys) {
		if err := c.askingMap.Acquire(ctx, 1); err != nil {
			return err
		}
		err := c.lookUp(ctx, scan, some)
		if c.askingMap.Release(1); err != nil {
			return err
		}
	}
	return nil
}

// lookUp finds each part's first region in one call, since most parts have no other.
func (c *Capture) lookUp(ctx context.Context, scan *frontier.Scan, parts []storewire.Part) error {
	queries := make([]region.Query, len(parts))
	for i := range parts {
		start := parts[i].Keys.Start
		queries[i] = region.Query{By: region.ByKey, Key: start[:min(len(start), region.MaxKeyBytes)]}
	}
	firsts, err := c.config.Cluster.Lookup(ctx, queries)
	for i := 0; i < len(parts) && err == nil; i++ {
		rest, some := noteLeaders(scan, parts[i].Keys, firsts[i:i+1])
		for some && err == nil {
			var spans []region.Span
			spans, err = firstRegions(ctx, c.config.Cluster, rest, pageRegions)
			rest, some = noteLeaders(scan, rest, spans)
		}
	}
	return err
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
