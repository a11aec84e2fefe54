package capture

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const (
	// askedParts are being looked up at once, which is about what a client's window holds. A call has up to lookupKeys.
	// The bound is not on calls, since in a takeover hundreds of stores each have a few parts.
	askedParts, lookupKeys = 4096, wire.SmallLookupQueries
	// pageRegions is how many regions are listed at a time.
	pageRegions = 1024
)

// unmapped is some keys of a part that have yet to be looked up, and the one to ask about.
type unmapped struct {
	part  *storewire.Part
	keys  region.Range
	query region.Query
}

// findLeaders tells a scan what the map has for the parts of its answer that are in doubt. It asks about a short key of each, since most
// have one region, and then about the middle of whatever is left. A listing would be a large read, which busy replicas ration.
func (c *Capture) findLeaders(ctx context.Context, scan *frontier.Scan, parts []storewire.Part) error {
	var left []unmapped
	for i := range parts {
		if part := &parts[i]; scan.Doubts(part) {
			left = append(left, unmapped{part, part.Keys, shortKey(part.Keys)})
		}
	}
	for len(left) > 0 {
		asked := left[max(len(left)-askedParts, 0):]
		left = slices.Clip(left[:len(left)-len(asked)])
		spans, err := c.lookUp(ctx, asked)
		for i := 0; i < len(asked) && err == nil; i++ {
			left, err = c.pass(ctx, scan, &asked[i], &spans[i], left)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Capture) lookUp(ctx context.Context, asked []unmapped) ([]region.Span, error) {
	spans := make([]region.Span, len(asked))
	var calls errgroup.Group
	for next := 0; next < len(asked); {
		from, queries := next, smallLookup(asked[next:])
		next += len(queries)
		if err := c.askingMap.Acquire(ctx, int64(len(queries))); err != nil {
			return nil, cmp.Or(calls.Wait(), err)
		}
		calls.Go(func() error {
			defer c.askingMap.Release(int64(len(queries)))
			found, err := c.config.Cluster.Lookup(ctx, queries)
			// To fail would throw the store's answer away, and the next would need the same lookups.
			for errors.Is(err, refusal.Overloaded) && wake.Sleep(ctx, firstRetry) {
				found, err = c.config.Cluster.Lookup(ctx, queries)
			}
			copy(spans[from:], found)
			return err
		})
	}
	return spans, calls.Wait()
}

// smallLookup returns the first queries: as many as the replicas count as a small read, and at least one.
func smallLookup(asked []unmapped) []region.Query {
	const mostOverhead = 5
	queries, length := make([]region.Query, 0, min(len(asked), lookupKeys)), 0
	for i := range asked {
		if length += len(asked[i].query.Key) + mostOverhead; i > 0 && !wire.SmallLookup(i+1, length) {
			break
		}
		queries = append(queries, asked[i].query)
	}
	return queries
}

// shortKey asks about one of the shortest of some keys. A client's window is of bytes, so each round trip then answers as many.
func shortKey(keys region.Range) region.Query {
	first := FirstKey(keys)
	for i := keymap.SharedBytes(first.Key, keys.End); i < len(first.Key)-1; i++ {
		if first.Key[i] == math.MaxUint8 {
			continue
		}
		if key := slices.Concat(first.Key[:i], []byte{first.Key[i] + 1}); keys.EndsAfter(key) {
			return region.Query{By: region.ByKey, Key: key}
		}
	}
	return first
}

// pass gives a scan the span that was found, and adds the keys on either side of it to left. It lists a gap with a floor, which
// may hide the store that a backup names: the keys of a true gap go to a store that claims them alone.
func (c *Capture) pass(ctx context.Context, scan *frontier.Scan, u *unmapped, found *region.Span, left []unmapped) (_ []unmapped, err error) {
	spans := []region.Span{*found}
	if found.IsGap() && found.Epoch.Version > 0 {
		spans, err = firstRegions(ctx, c.config.Cluster, keymap.Clip(u.keys, found.Range))
	}
	if err != nil || len(spans) == 0 || !spans[0].Range.Overlaps(u.keys) {
		return nil, cmp.Or(err, wire.ErrMalformed)
	}
	for i := range spans {
		if spans[i].Range.Overlaps(u.keys) {
			scan.Mapped(u.part, &spans[i])
		}
	}
	if start := spans[0].Range.Start; bytes.Compare(u.keys.Start, start) < 0 {
		left = append(left, u.within(region.Range{Start: u.keys.Start, End: start}))
	}
	if end := spans[len(spans)-1].Range.End; len(end) > 0 && u.keys.EndsAfter(end) {
		left = append(left, u.within(region.Range{Start: end, End: u.keys.End}))
	}
	return left, nil
}

// within asks about a key halfway through some keys, by the eight bytes that follow those which their ends share.
func (u *unmapped) within(keys region.Range) unmapped {
	var from, to [8]byte
	shared := keymap.SharedBytes(keys.Start, keys.End)
	copy(from[:], keys.Start[shared:])
	copy(to[:], keys.End[shared:])
	low, high := binary.BigEndian.Uint64(from[:]), binary.BigEndian.Uint64(to[:])
	if len(keys.End) == 0 {
		high = math.MaxUint64
	}
	middle := binary.BigEndian.AppendUint64(slices.Clip(keys.Start[:shared]), low+(high-low)/2)
	if len(middle) > region.MaxKeyBytes || !keys.Contains(middle) {
		return unmapped{u.part, keys, FirstKey(keys)}
	}
	return unmapped{u.part, keys, region.Query{By: region.ByKey, Key: middle}}
}

// FirstKey returns the query for the region that keys begin in. The key after one of the longest finds the region of that one.
func FirstKey(keys region.Range) region.Query {
	return region.Query{By: region.ByKey, Key: keys.Start[:min(len(keys.Start), region.MaxKeyBytes)]}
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
