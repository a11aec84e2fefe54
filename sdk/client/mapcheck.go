package client

import (
	"context"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// MapCheck is a cordoned store's word on whether the map shows its regions as it has them. A wrong report looks like a
// move to everyone else.
type MapCheck struct {
	// After is a log position before which the check had not begun, or 0 if the store has made none.
	After uint64
	// Differing is a region that the map lacked or showed otherwise, or 0.
	Differing uint64
}

// askForCheck does nothing while a check is under way, since the next answer asks again.
func (r *storeRun) askForCheck(after uint64) {
	if after != 0 {
		select {
		case r.checkAfter <- after:
		default:
		}
	}
}

// checkMap runs beside the store's reports, so that those never wait for it.
func (r *storeRun) checkMap(ctx context.Context, c *Client) {
	for {
		select {
		case after := <-r.checkAfter:
			if differing, err := c.firstDiffering(ctx, r.ID, r.Regions); err == nil {
				r.mapCheck.Store(&quarryv1.MapCheck{After: after, Differing: differing})
			}
		case <-ctx.Done():
			return
		}
	}
}

func (c *Client) firstDiffering(ctx context.Context, store uint64, list func() ([]region.Region, error)) (id uint64, _ error) {
	// The answer fits in a message, however long the keys.
	const atOnce = 256
	held, err := list()
	if err != nil {
		return 0, err
	}
	for some := range slices.Chunk(held, atOnce) {
		queries := make([]region.Query, len(some))
		for i := range some {
			queries[i] = region.Query{By: region.ByID, ID: some[i].ID}
		}
		spans, err := c.Lookup(ctx, queries)
		if err != nil {
			return 0, err
		}
		for i := range some {
			if !bearsOut(&spans[i].Region, &some[i], store) {
				return some[i].ID, nil
			}
		}
	}
	return 0, nil
}

// bearsOut says whether the map shows a region as a store has it. A store that the map calls lagging may be an epoch behind,
// or hear no leader.
func bearsOut(mapped, own *region.Region, store uint64) bool {
	if mapped.ID == own.ID && slices.Contains(mapped.Lagging(), store) {
		return own.Leader == 0 || own.Leader == mapped.Leader
	}
	return mapped.ID == own.ID && mapped.Epoch == own.Epoch && mapped.Leader == own.Leader &&
		slices.Equal(slices.Sorted(slices.Values(mapped.Peers)), slices.Sorted(slices.Values(own.Peers)))
}
