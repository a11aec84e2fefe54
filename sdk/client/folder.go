package client

import (
	"context"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Folder is what a store's data folder says of itself. A new one has no ClusterID or Mark.
type Folder struct {
	// ClusterID is the cluster that it last saved.
	ClusterID uint64
	Mark      region.Mark
	// Replicated says that the store replicates its regions, and keeps no claims. Its marks then only keep it from
	// voting from a folder that has forgotten what it promised.
	Replicated bool
	// Roll is the last that it saved.
	Roll Roll
	// Departures are the last that it saved: see DeparturesAfter.
	Departures []Departure
}

// Departure is a folder's move from one cluster to another. Without it, an old copy that has been in a restored cluster
// would pass for newer than the folder that it was copied from.
type Departure struct {
	// ClusterID is the one that it left, at Mark. Registration is that of its first save in the next.
	ClusterID    uint64
	Mark         region.Mark
	Registration uint64
}

// DeparturesAfter returns the folder's Departures once it has registered in a cluster. Save them together with that cluster's ID.
func (f Folder) DeparturesAfter(cluster, registration uint64) []Departure {
	if f.ClusterID == 0 || f.ClusterID == cluster {
		return f.Departures
	}
	return append(slices.Clip(f.Departures), Departure{f.ClusterID, f.Mark, registration})
}

// RegisterFolder is RegisterStore for a store that gives marks. A client may register one such store.
//
// It is ErrOldFolder if the replicas have been given a higher mark, or if the folder is another cluster's, unless both
// come from one cluster by restores, and this one is closed or the folder is replicated.
// It is ErrInvalid if a replicated folder comes after a restored cluster's stores were named, and the old cluster answers.
// Otherwise the same step fences the store's last process, without waiting if the address is the same.
// It is ErrNotReady until every replica has been upgraded.
//
// Every mark that the store saves from now on starts with the number returned. It must show a save to no client,
// feed or other store until SaveMark or TimestampAfter has succeeded with a mark that covers it.
func (c *Client) RegisterFolder(ctx context.Context, store Store, folder Folder) (registration uint64, err error) {
	request := registerRequest(store)
	request.Folder = &quarryv1.Folder{ClusterId: folder.ClusterID, Mark: wire.MarkToProto(folder.Mark), Replicated: folder.Replicated}
	for _, d := range folder.Departures {
		request.Folder.Departures = append(request.Folder.Departures, &quarryv1.Departure{Cluster: d.ClusterID, Mark: wire.MarkToProto(d.Mark), Registration: d.Registration})
	}
	if request.Folder.Roll, err = folder.Roll.shownTo(c.ClusterID()); err != nil {
		return 0, err
	}
	request.HighestRegionId = max(store.HighestRegionID, request.GetFolder().GetRoll().GetHighestRegionId())
	registration, err = c.register(ctx, request)
	if err != nil {
		return 0, err
	}
	c.timestamps.marked.Store(true)
	return registration, nil
}

// SaveMark returns once a majority of the replicas have mark, which the folder must have saved already. From then on no
// older copy of the folder can register. It works in a closed cluster too, and is ErrFenced once the store has been
// replaced or removed. Concurrent calls, and calls for timestamps, share one request.
func (c *Client) SaveMark(ctx context.Context, mark region.Mark) error {
	_, err := c.timestamps.awaitMark(ctx, 0, mark)
	return err
}

// SaveNewestClaim tells the replicas which regions have reached the store. If it is lost, one that was still on its way
// returns to its giver, and its feeds go on. A process that calls it at all must do so before its first mark, with the
// latest Released of the folder's claims. It must then give that of each region that it takes, before it shows the region.
func (c *Client) SaveNewestClaim(ctx context.Context, released region.Timestamp) error {
	request := &quarryv1.AllocateTimestampsRequest{Session: c.timestamps.session.Load(), Mark: new(quarryv1.Mark), NewestClaim: new(uint64(released))}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.AllocateTimestamps, request)
	return err
}

// TimestampAfter is SaveMark and Timestamp in one round trip. In a closed cluster it is ErrClusterClosed at once, as
// Timestamp is for a client that has registered a folder.
func (c *Client) TimestampAfter(ctx context.Context, mark region.Mark) (region.Timestamp, error) {
	first, err := c.timestamps.awaitMark(ctx, 1, mark)
	return region.Timestamp(first), err
}
