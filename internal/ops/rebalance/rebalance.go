// Package rebalance plans the moves that even out a range's bytes across stores, or that drain some
// stores. It uses only the public client, so a real rebalancer could start from it.
//
// A region's bytes count for the store that leads it. The map changes while a plan is made and
// carried out, so the caller must expect some of a plan's regions to have split, merged or moved.
package rebalance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// parts is how many pieces of equal bytes a range is cut into, so that a store gives up regions
// from all over it. Taking them from its start would leave the first keys on too few stores.
const parts = 64

// Options says what a plan is for.
type Options struct {
	Range region.Range
	// Drain lists the stores that are to lead nothing in the range. If it is empty, the plan evens
	// out the stores instead.
	Drain []uint64
	// Tolerance is how far a store may stay from the mean, as a share of it.
	Tolerance float64
	// Silence is how long a store that leads regions may be unheard of and still take part.
	Silence time.Duration
	// MaxMoves ends the plan.
	MaxMoves int
}

// Move is one region that is to get another leader.
type Move struct {
	Region   uint64
	Range    region.Range
	From, To uint64
	Bytes    uint64
}

// Store is how many of the range's bytes one store leads, before and after the plan.
type Store struct {
	ID            uint64
	Before, After uint64
	// Silent and Draining stores take no regions.
	Silent, Draining bool
}

// Plan is a list of moves, and what they lead to.
type Plan struct {
	// Size is the range's, when the planning began.
	Size   region.Size
	Stores []Store
	Moves  []Move
	// Cut says that the plan ended at MaxMoves.
	Cut bool
}

// Make reads the cluster and returns a plan. It changes nothing.
func Make(ctx context.Context, c *client.Client, options Options) (*Plan, error) {
	size, err := c.Size(ctx, options.Range)
	if err != nil {
		return nil, err
	}
	stores, err := weighStores(ctx, c, &options)
	if err != nil {
		return nil, err
	}
	pieces, _, err := c.Cut(ctx, options.Range, parts)
	if err != nil {
		return nil, err
	}
	p, err := newPlanner(stores, &options)
	if err != nil {
		return nil, err
	}
	// Evening out needs a second pass, for what the first one's pacing left.
	passes, filter := 2, region.Filter{}
	if len(options.Drain) > 0 {
		passes = 1
	}
	if len(options.Drain) == 1 {
		filter.Store = options.Drain[0]
	}
	for i := 0; i < passes*len(pieces) && !p.finished(); i++ {
		p.allowed = min(float64(i+1)/float64(len(pieces)), 1)
		if err := eachRegion(ctx, c, pieces[i%len(pieces)].Range, filter, p.consider); err != nil {
			return nil, err
		}
	}
	return &Plan{Size: size, Stores: stores, Moves: p.moves, Cut: p.cut}, nil
}

// weighStores finds how much of the range each store leads. The size index knows that for the
// whole keyspace, and a smaller range is scanned.
func weighStores(ctx context.Context, c *client.Client, options *Options) ([]Store, error) {
	registered, listErr := c.Stores(ctx)
	totals, _, totalsErr := c.StoreTotals(ctx)
	if err := errors.Join(listErr, totalsErr); err != nil {
		return nil, err
	}
	led, leads := map[uint64]uint64{}, map[uint64]bool{}
	for _, total := range totals {
		led[total.Store], leads[total.Store] = total.LeaderBytes, total.LeaderRegions > 0
	}
	if !options.Range.Equal(region.Range{}) {
		clear(led)
		if err := eachRegion(ctx, c, options.Range, region.Filter{}, func(r *region.Region) { led[r.Leader] += r.Bytes }); err != nil {
			return nil, err
		}
	}
	for _, id := range options.Drain {
		if !slices.ContainsFunc(registered, func(s client.Store) bool { return s.ID == id }) {
			return nil, fmt.Errorf("%w: store %d is not registered", client.ErrNotFound, id)
		}
	}
	stores := make([]Store, len(registered))
	for i, s := range registered {
		stores[i] = Store{
			ID: s.ID, Before: led[s.ID], After: led[s.ID], Draining: slices.Contains(options.Drain, s.ID),
			// A store that leads nothing has nothing to report.
			Silent: leads[s.ID] && time.Since(s.Heard) > options.Silence,
		}
	}
	return stores, nil
}

func eachRegion(ctx context.Context, c *client.Client, keys region.Range, filter region.Filter, visit func(*region.Region)) error {
	for span, err := range c.Scan(ctx, keys, filter) {
		if err != nil {
			return err
		}
		if !span.IsGap() {
			visit(&span.Region)
		}
	}
	return nil
}
