package cli

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

type largestCmd struct {
	clusterFlags
	rangeFlags
	Store uint64 `placeholder:"ID" help:"Only the regions that this store holds a copy of."`
	Limit uint16 `default:"20" help:"How many to list."`
}

func (cmd *largestCmd) Validate() error {
	if cmd.Limit == 0 {
		return errors.New("--limit must be at least 1")
	}
	return nil
}

func (cmd *largestCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	return cmd.withClient(env, func(c *client.Client) error {
		largest, err := findLargest(ctx, c, keys, region.Filter{Store: cmd.Store}, int(cmd.Limit))
		if err != nil {
			return err
		}
		return printSpans(env, largest)
	})
}

// findLargest raises the filter's least size as it goes, so that of millions of regions only a few
// pages cross the network.
func findLargest(ctx context.Context, c *client.Client, keys region.Range, filter region.Filter, n int) ([]region.Span, error) {
	var largest []region.Span
	for {
		page, err := c.ScanPage(ctx, keys, filter, 0)
		if err != nil {
			return nil, err
		}
		for _, span := range page.Spans {
			// A region that grew by a merge during the scan is met twice.
			if largest = slices.DeleteFunc(largest, func(s region.Span) bool { return s.ID == span.ID }); !span.IsGap() {
				largest = append(largest, span)
			}
		}
		slices.SortStableFunc(largest, func(a, b region.Span) int { return cmp.Compare(b.Bytes, a.Bytes) })
		if len(largest) >= n {
			largest = largest[:n]
			filter.MinBytes = min(largest[n-1].Bytes, math.MaxUint64-1) + 1
		}
		if keys.Start = page.Next; len(page.Next) == 0 {
			return largest, nil
		}
	}
}
