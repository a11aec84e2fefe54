package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// watchPatience is how long a watch may go without a response before its replica is doubted. A
// healthy one responds five times a second.
const watchPatience = 500 * time.Millisecond

var errWatchMoves = refusal.Unavailable.Because("the replica leads or is slow, and another can take the watch")

// MapWatch says where a watch of the map starts.
type MapWatch struct {
	// After is the Position of the last update applied. Zero asks for the whole map first.
	After uint64
	// Recovery is that update's too. If it no longer holds, the watch starts with Clear.
	Recovery uint64
	// ChangesOnly leaves out the map as it stands: the watch starts from now, and after falling
	// too far behind gets Clear and nothing else.
	ChangesOnly bool
}

// MapUpdate is a batch of routing changes. Apply Clear, then Removed, then Regions.
type MapUpdate struct {
	// Position is where a later watch may resume. It is 0 while the whole map is still being sent.
	// From then on, every update leaves the regions exactly as they were at its Position.
	//
	// With ChangesOnly that holds for an update that raises it. A cache wants news at once and looks up what it lacks, so
	// it gets many changes in several updates, of which those before the last repeat the old Position.
	Position uint64
	// Recovery stands for what else the copy depends on: the prefixes of the client's certificate, and an earlier release's
	// last forced recovery. Keep it with Position.
	Recovery uint64
	// Clear says to forget everything learnt so far.
	Clear   bool
	Removed []uint64
	// Regions replace the ones with their IDs, and any that they overlap.
	Regions []region.Region
	// Stores are new, or have a new address, labels or process.
	Stores []Store
}

// WatchMap calls apply with each change of a region's range, epoch, leader, peers or roles, until ctx ends
// or apply fails. It moves to another replica by itself. If apply is slow it gets current state,
// with what it missed coalesced. The update is apply's to keep. Unless the watch has ChangesOnly, it ends with ErrExpired if the
// map changes so much faster than it is received that no whole state can be reached.
func (c *Client) WatchMap(ctx context.Context, from MapWatch, apply func(MapUpdate) error) error {
	following, stop := context.WithCancel(ctx)
	updates := newMapUpdates(from.After)
	var ended error
	go func() {
		defer close(updates.waiting)
		ended = c.followMap(following, from, updates)
	}()
	defer stop()
	for {
		update, more := <-updates.waiting
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case c.life.Err() != nil:
			return ErrClosed
		case !more:
			return ended
		}
		if err := apply(update); err != nil {
			return err
		}
	}
}

// followMap receives as fast as the replica sends, so that no old state queues on the way.
func (c *Client) followMap(ctx context.Context, from MapWatch, updates *mapUpdates) error {
	p := &pulse{patience: watchPatience}
	return c.persist(ctx, anyReplica, p, func(ctx context.Context, conn *grpc.ClientConn) error {
		request := &quarryv1.WatchRequest{After: from.After, Recovery: from.Recovery, ChangesOnly: from.ChangesOnly}
		stream, err := quarryv1.NewMapServiceClient(conn).Watch(ctx, request, grpc.ForceCodecV2(watchCodec{encoding.GetCodecV2(proto.Name)}))
		// A stream that replaces this one sends again what was held.
		held := heldParts{position: from.After}
		for err == nil {
			var update MapUpdate
			if err = stream.RecvMsg(&update); err != nil {
				break
			}
			p.answered()
			ready := from.ChangesOnly
			if !ready {
				update, ready = held.add(update)
			}
			if ready {
				if err = updates.put(ctx, update); err != nil {
					break
				}
				from.After, from.Recovery = update.Position, update.Recovery
			}
			if from.After > 0 && c.pool.look().spares(p.replica) {
				return errWatchMoves
			}
			p.waiting()
		}
		return err
	})
}

// watchCodec reads a watch's responses as MapUpdates.
type watchCodec struct{ encoding.CodecV2 }

func (watchCodec) Unmarshal(data mem.BufferSlice, into any) error {
	message := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer message.Free()
	var rest quarryv1.WatchResponse
	regions, err := wire.DecodeWatch(message.ReadOnlyData(), &rest)
	update, _ := into.(*MapUpdate)
	*update = MapUpdate{Position: rest.GetPosition(), Recovery: rest.GetRecovery(), Clear: rest.GetClear(), Removed: rest.GetRemoved(), Regions: regions}
	for _, s := range rest.GetStores() {
		update.Stores = append(update.Stores, storeFromProto(s))
	}
	return err
}
