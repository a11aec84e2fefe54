package duty

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Orders does what a step needs before anything changes.
type Orders struct {
	Client *client.Client
	Data   storefeed.Storage
	// Now returns a timestamp that no committed change is later than.
	Now func(context.Context) (region.Timestamp, error)
	// Measure returns the size of some keys, and a key near the middle of their bytes, or nil if there is just one.
	Measure func(keys region.Range) (bytes, count uint64, middle []byte, err error)
}

// Guards returns the regions that a step replaces, in key order.
func Guards(order *client.Order) []region.Region {
	guards := []region.Region{order.Region}
	if order.Step().Kind == client.Merge {
		guards = append(guards, order.Other)
		slices.SortFunc(guards, func(a, b region.Region) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	}
	return guards
}

// CheckRoom reserves room for a region and its history on the store that a step copies it to.
func (o Orders) CheckRoom(ctx context.Context, order *client.Order, keys region.Range) error {
	return o.Client.CheckRoom(ctx, order, func(yield func(region.Change) error) error {
		now, err := o.Now(ctx)
		if err != nil {
			return err
		}
		return o.Data.History(keys, 0, now, yield)
	})
}

// Keys is for client.StoreConfig.
func (o Orders) Keys(ctx context.Context, keys region.Range, yield func(key []byte) error) error {
	now, err := o.Now(ctx)
	if err != nil {
		return err
	}
	return o.Data.Contents(keys, now, func(c region.Change) error { return yield(c.Key) })
}

// Split returns the pieces of a region that is cut at some keys, or with none in the middle. They have new IDs that rise,
// but for the first or the last, which keeps the region's.
func (o Orders) Split(ctx context.Context, parent region.Region, cuts [][]byte, firstKeepsID bool) (pieces []region.Region, err error) {
	if len(cuts) == 0 {
		_, _, middle, err := o.Measure(parent.Range)
		if err != nil || bytes.Compare(middle, parent.Range.Start) <= 0 {
			return nil, cmp.Or(err, errors.New("the region has no second key to split at"))
		}
		cuts = [][]byte{middle}
	}
	next, err := o.Client.AllocateIDs(ctx, uint64(len(cuts)))
	if err != nil {
		return nil, err
	}
	parent.Epoch.Version++
	borders := slices.Concat([][]byte{parent.Range.Start}, cuts, [][]byte{parent.Range.End})
	for i := range len(cuts) + 1 {
		piece := parent
		piece.Range = region.Range{Start: borders[i], End: borders[i+1]}
		if firstKeepsID && i > 0 || !firstKeepsID && i < len(cuts) {
			piece.ID, next = next, next+1
		}
		pieces = append(pieces, piece)
	}
	return pieces, nil
}
