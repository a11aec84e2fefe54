package client

import (
	"context"
	"fmt"

	"quarry.example/quarry/region"
)

// CheckRoom is for a store that is about to copy a region, on a planner's order, to the store of the present step. It says why
// that would fill the last tenth of the taker's disk. A planner knows only the size in the map, which may be old, and leaves
// out history. versions yields all that would be sent, up to yield's first error. Orders with no Purpose are not checked.
func (c *Client) CheckRoom(ctx context.Context, order *Order, versions func(yield func(region.Change) error) error) error {
	if order.Purpose == "" {
		return nil
	}
	taker, err := c.findStore(ctx, order.Step().Store)
	// An outage is no reason to decline the order.
	for err != nil && ctx.Err() == nil && retryable(err) {
		taker, err = c.findStore(ctx, order.Step().Store)
	}
	if err != nil || taker.GetCapacityBytes() == 0 {
		return err
	}
	room := taker.GetAvailableBytes() - min(taker.GetAvailableBytes(), taker.GetCapacityBytes()/region.SpareShare)
	var bytes uint64
	return versions(func(change region.Change) error {
		if bytes += uint64(len(change.Key) + len(change.Value)); bytes > room {
			return fmt.Errorf("with its history the region needs more than the %d bytes that store %d has room for", room, taker.GetId())
		}
		return nil
	})
}
