package client

import (
	"context"
	"fmt"
	"math"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// Closure says what a cluster that a restore or recovery has founded is waiting for. Until it opens, calls for
// timestamps and IDs are ErrClusterClosed.
type Closure struct {
	// Claims says that its stores keep claims. It then refuses reports and reads of the map too, and only a survey's plan opens it.
	Claims bool
	// Vouched says that it was restored with a time floor, and waits for no store. It opens by itself unless an old replica answers, and then needs Name.
	Vouched bool
	// Named is how many stores NameStores was given, or 0 before that call. Awaited are those that have yet to register.
	Named   int
	Awaited []uint64
	// KeepFeeds and AcceptOldFolders are as in the last Naming.
	KeepFeeds, AcceptOldFolders bool
	// Gone were removed after the backup, as the folders of the others show. Omitted are the other stores that have
	// not been named, if they keep the cluster closed. So do Rivals, two stores of which each has seen the other removed.
	Gone, Omitted, Rivals []uint64
	// AheadStore, unless it is 0, cannot register until RaiseFloors has accepted its bounds, which are AheadFloors.
	AheadStore  uint64
	AheadFloors Floors
}

// Floors are a timestamp and a region ID above which a cluster hands out new ones.
type Floors struct {
	Timestamp region.Timestamp
	RegionID  uint64
}

// Closure returns nil if the cluster is open.
func (c *Client) Closure(ctx context.Context) (*Closure, error) {
	request := &quarryv1.ListStoresRequest{After: math.MaxUint64}
	response, err := unary(ctx, c, anyReplica, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.ListStores, request)
	closure := response.GetClosure()
	if closure == nil {
		return nil, err
	}
	return &Closure{
		Claims: closure.GetClaims(), Vouched: closure.GetVouched(), Named: int(closure.GetNamed()), Awaited: closure.GetAwaited(), AheadStore: closure.GetAheadStore(),
		KeepFeeds: closure.GetKeepFeeds(), AcceptOldFolders: closure.GetAcceptOldFolders(), Gone: closure.GetGone(), Omitted: closure.GetOmitted(), Rivals: closure.GetRivals(),
		AheadFloors: Floors{region.Timestamp(closure.GetAheadTimestamp()), closure.GetAheadRegionId()},
	}, nil
}

// CheckEmptyFolder is for a store to call before it registers an empty folder. It is ErrOldFolder in a closed cluster, whose
// backup may be older than the store and so have no mark to refuse it by, unless every other store has been given up.
func (c *Client) CheckEmptyFolder(ctx context.Context, store uint64) error {
	if closure, err := c.Closure(ctx); closure == nil {
		return err
	}
	stores, err := c.AllStores(ctx)
	others := slices.DeleteFunc(stores, func(s Store) bool { return s.ID == store })
	if err != nil || len(others) > 0 && !slices.ContainsFunc(others, func(s Store) bool { return !s.Removed }) {
		return err
	}
	return fmt.Errorf("%w: the cluster has been restored, and this folder is empty: start store %d on its own folder, "+
		"or give this one a new ID once the cluster is open, or every store has been given up", ErrOldFolder, store)
}

// Naming is what an administrator tells a closed cluster.
type Naming struct {
	// Stores are those that are left. A cluster whose Closure is Vouched needs none.
	Stores []uint64
	// OthersGone is consent to open without any other. Otherwise the cluster stays closed while it knows of one.
	OthersGone bool
	// KeepFeeds is the word that each store is on its newest folder, and was never given up. Feeds may then go on from
	// before the restore. Otherwise they expire.
	KeepFeeds bool
	// AcceptOldFolders lets in folders that are known to be old copies, and accepts the loss of what they lack.
	AcceptOldFolders bool
	// AcceptClusters is the word that these were restored from the same cluster as this one. It lets in their folders that
	// have no roll to show that, and a later call does not take it back.
	AcceptClusters []uint64
	// Unrelated is as in SurveyConfig. A later call does not take it back.
	Unrelated []string
}

// Name tells a closed cluster which stores are left. One without claims opens once they have all registered. In one
// with claims a survey must ask them, and its plan gives up every other store. Until then, a later call replaces this one.
// An open cluster takes only Unrelated, for the stores that come late.
//
// It is ErrInvalid while a replica of the old cluster, or of another restore of it, answers the leader, and can be ErrUnidentified.
func (c *Client) Name(ctx context.Context, naming Naming) error {
	request := &quarryv1.NameStoresRequest{
		Stores: naming.Stores, Whole: !naming.OthersGone, KeepFeeds: naming.KeepFeeds, AcceptOldFolders: naming.AcceptOldFolders, Kin: naming.AcceptClusters,
		Unrelated: naming.Unrelated,
	}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewRepairServiceClient, quarryv1.RepairServiceClient.NameStores, request)
	return err
}

// NameStores is Name with the word that every other store is gone.
func (c *Client) NameStores(ctx context.Context, stores []uint64, keepFeeds bool) error {
	return c.Name(ctx, Naming{Stores: stores, OthersGone: true, KeepFeeds: keepFeeds})
}

// RaiseFloors moves the cluster's counters forward for good, so that a store whose bounds are far ahead can register.
// It is for administrators.
func (c *Client) RaiseFloors(ctx context.Context, floors Floors) error {
	request := &quarryv1.RaiseFloorsRequest{Timestamp: uint64(floors.Timestamp), RegionId: floors.RegionID}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewRepairServiceClient, quarryv1.RepairServiceClient.RaiseFloors, request)
	return err
}
