package client

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// watchPatience is how long a watch may go without a response before its replica is doubted. A
// healthy one responds five times a second.
const watchPatience = 500 * time.Millisecond

// MapWatch says where a watch of the map starts.
type MapWatch struct {
	// After is the Position of the last update applied. Zero asks for the whole map first.
	After uint64
	// Recovery is that update's too. If it is no longer the cluster's, the watch starts with Clear.
	Recovery uint64
	// ChangesOnly leaves out the map as it stands: the watch starts from now, and after falling
	// too far behind gets Clear and nothing else.
	ChangesOnly bool
}

// MapUpdate is a batch of routing changes. Apply Clear, then Removed, then Regions.
type MapUpdate struct {
	// Position is where a later watch may resume. It is 0 while the whole map is still being sent.
	Position uint64
	// Recovery names the last forced recovery, which may have used positions again, or is 0. Keep it
	// with Position.
	Recovery uint64
	// Clear says to forget everything learnt so far.
	Clear   bool
	Removed []uint64
	// Regions replace the ones with their IDs, and any that they overlap.
	Regions []region.Region
	// Stores are new, or have a new address, labels or process.
	Stores []Store
}

// WatchMap calls apply with each change of a region's range, epoch, leader or peers, until ctx ends
// or apply fails. It moves to another replica by itself. If apply is slow it gets current state,
// with what it missed coalesced. The update is apply's to keep.
func (c *Client) WatchMap(ctx context.Context, from MapWatch, apply func(MapUpdate) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	p := &pulse{patience: watchPatience}
	err := c.persist(ctx, anyReplica, p, func(ctx context.Context, conn *grpc.ClientConn) error {
		stream, err := quarryv1.NewMapServiceClient(conn).Watch(ctx, &quarryv1.WatchRequest{After: from.After, Recovery: from.Recovery, ChangesOnly: from.ChangesOnly})
		for err == nil {
			var response *quarryv1.WatchResponse
			if response, err = stream.Recv(); err != nil {
				break
			}
			p.answered()
			if err = apply(updateFromProto(response)); err != nil {
				stop(err)
			}
			from.After, from.Recovery = response.GetPosition(), response.GetRecovery()
			p.waiting()
		}
		return err
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func updateFromProto(response *quarryv1.WatchResponse) MapUpdate {
	update := MapUpdate{
		Position: response.GetPosition(), Recovery: response.GetRecovery(), Clear: response.GetClear(), Removed: response.GetRemoved(),
		Regions: make([]region.Region, len(response.GetRegions())),
	}
	for i, r := range response.GetRegions() {
		update.Regions[i] = wire.RegionFromProto(r)
	}
	for _, s := range response.GetStores() {
		update.Stores = append(update.Stores, storeFromProto(s))
	}
	return update
}
