package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// Store is a storage node.
type Store struct {
	ID uint64
	// Address is where routers and feed servers reach the store, as host:port.
	Address string
	Labels  map[string]string
	// Heard is set in answers: when the store last registered or reported.
	Heard time.Time
	// HighestTimestamp and HighestRegionID are for RegisterStore: at least the highest timestamp that the
	// store has committed or ticked at, and the highest region ID that it has used. The cluster hands out only numbers
	// above those, even if it was restored with floors that were too low. The timestamp may be rounded up by a minute.
	HighestTimestamp region.Timestamp
	HighestRegionID  uint64
	// InheritsExpiry promises that the store learns, with any keys that arrive, how far their history had been
	// discarded, and refuses reads from before that. If all stores do, feeds can go on from before a restore.
	InheritsExpiry bool
	// Unowned is set in answers: the store has no process that could be fenced, so feed servers take nothing from it.
	Unowned bool
	// KeepsClaims or Replicated is set in answers if it registered with RegisterFolder.
	KeepsClaims, Replicated bool
	// Position is set in answers. It changes with the store's address, labels or process.
	Position uint64

	// The rest is set in answers too. A planner empties a store that is Draining. Only AllStores and a map watch show one that is Removed.
	Draining, Removed bool
	// Cordoned says that it is to keep its peers, get no more, and lead nothing.
	Cordoned bool
	// GivenUp says that it was removed with its keys.
	GivenUp bool
	// Awaited says that it has yet to register since a restore.
	Awaited bool
	// Unaccounted says that a reset or restore has made the map forget keys, so that it may hold more than the map shows.
	Unaccounted bool
	// Restored is the same for every store. It says that there has been a restore, so stores may be missing from the list.
	Restored bool
	// Silent is how long the cluster has served without hearing of the store. From 30 s on it is Down.
	Silent time.Duration
	Down   bool
	// These are what it last said through RunStore, less the room that orders have taken since. Capacity is 0 if that is unknown.
	Capacity, Available                   uint64
	TakesOrders, SwapsPeers, FindsTenants bool
	// MapCheck is its latest, or nil if it gives no StoreConfig.Regions.
	MapCheck *MapCheck
	// ReportsAfter is a log position since which it has made any reports that are yet to be saved, or 0 if it does not say.
	ReportsAfter uint64
	// LateReports rises with each of its messages of reports that may have been sent before the latest cordon was 2 s old.
	LateReports uint64
}

func storeFromProto(s *quarryv1.Store) Store {
	var check *MapCheck
	if c := s.GetMapCheck(); c != nil {
		check = &MapCheck{After: c.GetAfter(), Differing: c.GetDiffering()}
	}
	return Store{
		ID: s.GetId(), Address: s.GetAddress(), Labels: s.GetLabels(), Heard: time.UnixMilli(s.GetHeardMillis()),
		InheritsExpiry: s.GetInheritsExpiry(), Unowned: s.GetUnowned(), Position: s.GetPosition(), Draining: s.GetDraining(), Removed: s.GetRemoved(),
		Silent: time.Duration(s.GetSilentMillis()) * time.Millisecond, Down: s.GetDown(), Cordoned: s.GetCordoned(), Replicated: s.GetReplicatedFolder(),
		Capacity: s.GetCapacityBytes(), Available: s.GetAvailableBytes(), TakesOrders: s.GetTakesOrders(), SwapsPeers: s.GetSwapsPeers(),
		GivenUp: s.GetGivenUp(), Awaited: s.GetAwaited(), Unaccounted: s.GetUnaccounted(), Restored: s.GetRestored(), KeepsClaims: s.GetKeepsClaims(),
		MapCheck: check, FindsTenants: s.GetFindsTenants(), ReportsAfter: s.GetReportsAfter(), LateReports: s.GetLateReports(),
	}
}

// RegisterStore is for a store's own process: it adds the store, or takes it over. A store must be
// registered before any report names it as a peer. Tools call SetStoreLabels.
//
// The store's last process is fenced by it, for good: its calls for timestamps are ErrFenced. That needs it to have
// made no call to register, for a timestamp or from RunStore for 3 seconds, and for a new address, the store to have sent no
// report. The call waits for that, and is ErrUnavailable if the store stays live.
func (c *Client) RegisterStore(ctx context.Context, store Store) error {
	_, err := c.register(ctx, registerRequest(store))
	return err
}

// TakeOverStore is RegisterStore for a process that knows itself to be the store's successor, as by a lock on its
// data. At the same address it fences the last process at once, even if that is live.
func (c *Client) TakeOverStore(ctx context.Context, store Store) error {
	last, err := c.findStore(ctx, store.ID)
	if err != nil {
		return err
	}
	request := registerRequest(store)
	request.Replaces = last.GetRegistration()
	_, err = c.register(ctx, request)
	return err
}

// findStore returns a store's record, or nil if it has none.
func (c *Client) findStore(ctx context.Context, id uint64) (*quarryv1.Store, error) {
	page, err := unary(ctx, c, anyReplica, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.ListStores, &quarryv1.ListStoresRequest{After: id - 1, Limit: 1})
	if listed := page.GetStores(); len(listed) > 0 && listed[0].GetId() == id {
		return listed[0], nil
	}
	return nil, err
}

func registerRequest(store Store) *quarryv1.RegisterStoreRequest {
	return &quarryv1.RegisterStoreRequest{
		Store:            &quarryv1.Store{Id: store.ID, Address: store.Address, Labels: store.Labels, InheritsExpiry: store.InheritsExpiry},
		HighestTimestamp: uint64(store.HighestTimestamp), HighestRegionId: store.HighestRegionID,
	}
}

func (c *Client) register(ctx context.Context, request *quarryv1.RegisterStoreRequest) (registration uint64, err error) {
	// The list is read first, so that a failure to read it leaves nothing done.
	if err := c.awaitRevocations(ctx); err != nil {
		return 0, err
	}
	a := c.timestamps
	request.Session, request.RegisteredBefore = a.token, a.session.Load() != 0
	response, err := unary(ctx, c, leaderOnly, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.RegisterStore, request)
	if err == nil {
		a.session.Store(a.token)
	}
	return response.GetRegistration(), err
}

// SetStoreLabels replaces a store's labels until it next registers. Whoever runs the store is unaffected.
func (c *Client) SetStoreLabels(ctx context.Context, store uint64, labels map[string]string) error {
	request := &quarryv1.SetStoreLabelsRequest{Store: store, Labels: labels}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.SetStoreLabels, request)
	return err
}

// ChangeStoreLabels is SetStoreLabels that sets some labels, deletes those given with an empty value, and keeps the
// others, whoever else changes them meanwhile.
func (c *Client) ChangeStoreLabels(ctx context.Context, store uint64, changes map[string]string) error {
	for {
		stores, err := c.Stores(ctx)
		if err != nil {
			return err
		}
		request := &quarryv1.SetStoreLabelsRequest{Store: store, Labels: map[string]string{}, Compare: true}
		if at := slices.IndexFunc(stores, func(s Store) bool { return s.ID == store }); at >= 0 {
			request.Expected = stores[at].Labels
		}
		maps.Copy(request.GetLabels(), request.GetExpected())
		for name, value := range changes {
			if request.Labels[name] = value; value == "" {
				delete(request.GetLabels(), name)
			}
		}
		response, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.SetStoreLabels, request)
		if !response.GetDiffered() {
			return err
		}
	}
}

// DrainStore marks a store as one that a planner is to empty. It is ErrInvalid, with the reason, if that could not finish.
func (c *Client) DrainStore(ctx context.Context, store uint64) error {
	return c.drainStore(ctx, &quarryv1.DrainStoreRequest{Store: store})
}

// CancelDrain lets a store take regions again.
func (c *Client) CancelDrain(ctx context.Context, store uint64) error {
	return c.drainStore(ctx, &quarryv1.DrainStoreRequest{Store: store, Cancel: true})
}

func (c *Client) drainStore(ctx context.Context, request *quarryv1.DrainStoreRequest) error {
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.DrainStore, request)
	return err
}

// CordonStore readies a store for a reboot: no new order gives it a peer or a region to lead, and a planner moves its
// leaders away. It does not wait for that.
func (c *Client) CordonStore(ctx context.Context, store uint64) error {
	return c.cordonStore(ctx, &quarryv1.CordonStoreRequest{Store: store})
}

// UncordonStore lets a store lead and take regions again.
func (c *Client) UncordonStore(ctx context.Context, store uint64) error {
	return c.cordonStore(ctx, &quarryv1.CordonStoreRequest{Store: store, Cancel: true})
}

func (c *Client) cordonStore(ctx context.Context, request *quarryv1.CordonStoreRequest) error {
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.CordonStore, request)
	return err
}

// RemoveStore removes for good a store that has been drained. Its ID cannot be used again. It must itself have said that it
// holds nothing: see StoreConfig.Vacant. Unless it keeps claims, it must be up too, and the map must show its keys elsewhere.
func (c *Client) RemoveStore(ctx context.Context, store uint64) error {
	return c.removeStore(ctx, &quarryv1.RemoveStoreRequest{Store: store})
}

// GiveUpStore is RemoveStore for a store that is down, too. It accepts the loss of the keys of which the store has the last
// copy. A survey then finds those, and can make them anew.
func (c *Client) GiveUpStore(ctx context.Context, store uint64) error {
	return c.removeStore(ctx, &quarryv1.RemoveStoreRequest{Store: store, GiveUpKeys: true})
}

func (c *Client) removeStore(ctx context.Context, request *quarryv1.RemoveStoreRequest) error {
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.RemoveStore, request)
	return err
}

// anonymousTimestamp is Timestamp for the client's own needs. It claims no store, and is never fenced.
func (c *Client) anonymousTimestamp(ctx context.Context) (region.Timestamp, error) {
	if c.timestamps.session.Load() == 0 {
		n, err := c.timestamps.await(ctx, 1)
		return region.Timestamp(n), err
	}
	request := &quarryv1.AllocateTimestampsRequest{Count: 1}
	response, err := unary(ctx, c, leaderOnly, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.AllocateTimestamps, request)
	return region.Timestamp(response.GetFirst()), err
}

// Stores returns every store that is registered and not removed, in order of ID.
func (c *Client) Stores(ctx context.Context) ([]Store, error) {
	return c.listStores(ctx, new(quarryv1.ListStoresRequest))
}

// AllStores is Stores with those that have been removed. A store that is missing here has not been removed: the
// cluster has yet to hear of it, as when it is newer than a backup that was restored.
func (c *Client) AllStores(ctx context.Context) ([]Store, error) {
	return c.listStores(ctx, &quarryv1.ListStoresRequest{WithRemoved: true})
}

func (c *Client) listStores(ctx context.Context, request *quarryv1.ListStoresRequest) (stores []Store, _ error) {
	for ; ; request.After = stores[len(stores)-1].ID {
		page, err := unary(ctx, c, anyReplica, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.ListStores, request)
		if err != nil {
			return nil, err
		}
		for _, s := range page.GetStores() {
			stores = append(stores, storeFromProto(s))
		}
		if !page.GetMore() {
			return stores, nil
		}
	}
}
