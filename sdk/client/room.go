package client

import (
	"context"
	"fmt"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// CheckRoom is for a store that is about to copy a region, on a planner's order, to the store of the present step. It reserves room
// there until the order ends, or says why the copy would fill the last tenth of the taker's disk. A planner knows only the size in the map,
// which may be old, and leaves out history. versions yields all that would be sent, up to yield's first error. Orders with no Purpose are not checked.
func (c *Client) CheckRoom(ctx context.Context, order *Order, versions func(yield func(region.Change) error) error) error {
	if order.Purpose == "" {
		return nil
	}
	taker, err := throughOutages(ctx, func() (*quarryv1.Store, error) { return c.findStore(ctx, order.Step().Store) })
	if err != nil || taker.GetCapacityBytes() == 0 {
		return err
	}
	room := taker.GetAvailableBytes() - min(taker.GetAvailableBytes(), taker.GetCapacityBytes()/region.SpareShare)
	request := &quarryv1.ReserveRoomRequest{Store: order.Store, Order: order.ID}
	err = versions(func(change region.Change) error {
		if request.Bytes += uint64(len(change.Key) + len(change.Value)); request.GetBytes() > room {
			return fmt.Errorf("with its history the region needs more than the %d bytes that store %d has room for", room, taker.GetId())
		}
		return nil
	})
	if err != nil {
		return err
	}
	_, err = throughOutages(ctx, func() (*quarryv1.ReserveRoomResponse, error) {
		return unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.ReserveRoom, request)
	})
	return err
}

// throughOutages repeats a call for as long as the cluster does not answer, which is no reason to decline an order.
func throughOutages[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		if result, err := call(); err == nil || ctx.Err() != nil || !retryable(err) {
			return result, err
		}
	}
}
