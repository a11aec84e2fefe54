package cli

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

type largestCmd struct {
	clusterFlags
	rangeFlags
	Store uint64 `placeholder:"ID" positive:"" help:"Only the regions that this store holds a copy of."`
	Limit uint16 `default:"20" positive:"" help:"How many to list."`
}

func (cmd *largestCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	return cmd.withClock(ctx, env, func(c *client.Client, agreed clusterClock) error {
		largest, err := findLargest(ctx, c, keys, region.Filter{Store: cmd.Store}, int(cmd.Limit))
		if err == nil && len(largest) == 0 {
			err = checkStoreFilter(ctx, c, cmd.Store)
		}
		if err != nil {
			return err
		}
		return printSpans(env, agreed, largest)
	})
}

// findLargest raises the filter's least size as it goes, so that of millions of regions only a few
// pages cross the network.
func findLargest(ctx context.Context, c *client.Client, keys region.Range, filter region.Filter, n int) ([]region.Span, error) {
	// They are kept by ID, since a region that grew by a merge during the scan is met twice.
	found := map[uint64]*region.Span{}
	for {
		page, err := c.ScanPage(ctx, keys, filter, 0)
		if err != nil {
			return nil, err
		}
		for i := range page.Spans {
			if span := &page.Spans[i]; !span.IsGap() {
				found[span.ID] = span
			}
		}
		keys.Start = page.Next
		if len(page.Next) == 0 {
			return keepLargest(found, n), nil
		}
		if len(found) >= 2*n {
			filter.MinBytes = min(keepLargest(found, n)[n-1].Bytes, math.MaxUint64-1) + 1
		}
	}
}

// keepLargest drops all but n of found, and returns those: the largest first, and equals in key order.
func keepLargest(found map[uint64]*region.Span, n int) (largest []region.Span) {
	for _, span := range slices.SortedFunc(maps.Values(found), func(a, b *region.Span) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), bytes.Compare(a.Range.Start, b.Range.Start))
	}) {
		if len(largest) < n {
			largest = append(largest, *span)
		} else {
			delete(found, span.ID)
		}
	}
	return largest
}
