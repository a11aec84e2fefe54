package client

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// watchSilence is how long a watch may go without a response before its replica counts as lost.
// Each try that runs out of time doubles it, up to Config.Timeout: on a link so slow that one
// response takes longer, the watch would otherwise ask for the same one for ever.
const watchSilence = time.Second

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
	limit := watchSilence
	err := c.persist(ctx, anyReplica, func(ctx context.Context, conn *grpc.ClientConn) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		silence := time.AfterFunc(limit, cancel)
		defer silence.Stop()
		stream, err := quarryv1.NewMapServiceClient(conn).Watch(ctx, &quarryv1.WatchRequest{After: from.After, Recovery: from.Recovery, ChangesOnly: from.ChangesOnly})
		for err == nil {
			var response *quarryv1.WatchResponse
			asked := time.Now()
			if response, err = stream.Recv(); err != nil {
				break
			}
			silence.Stop()
			if from.After > 0 && time.Since(asked) < watchSilence/2 {
				limit = watchSilence
			}
			if err = apply(updateFromProto(response)); err != nil {
				stop(err)
			}
			from.After, from.Recovery = response.GetPosition(), response.GetRecovery()
			silence.Reset(limit)
		}
		if ctx.Err() != nil {
			limit = max(min(2*limit, c.config.Timeout), watchSilence)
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
