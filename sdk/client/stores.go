package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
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
	// Round one that is far ahead of the clock by milliseconds, since slack on top of it adds up over restores.
	HighestTimestamp region.Timestamp
	HighestRegionID  uint64
	// InheritsExpiry promises that the store learns, with any keys that arrive, how far their history had been
	// discarded, and refuses reads from before that. If all stores do, feeds can go on from before a restore.
	InheritsExpiry bool
	// Unowned is set in answers: no process has registered the store and then taken a timestamp. It could
	// not be fenced, so feed servers take nothing from it.
	Unowned bool
	// Position is set in answers. It changes with the store's address, labels or process.
	Position uint64

	// The rest is set in answers too. A planner empties a store that is Draining. Only AllStores and a map watch show one that is Removed.
	Draining, Removed bool
	// GivenUp says that it was removed with its keys. GiveUpUnconfirmed says that this was before the last reset,
	// restore or forced recovery, and has not been repeated, so nothing may be done on the strength of it.
	GivenUp, GiveUpUnconfirmed bool
	// Awaited says that it has yet to answer the roll call that followed the last of those. Unaccounted says that
	// it has not said since then that the map shows all that it holds.
	Awaited, Unaccounted bool
	// Kept is set only by AllStores: the range, epoch and term of the copies that it named in its last answer.
	Kept []region.Region
	// Displaced is likewise what the map showed it to lead, and dropped without its word, until it has answered since the
	// last reset. One may stand for several, or with term 0 for any store's. A store that was given up keeps them for good.
	Displaced []region.Region
	// ForgottenAt is set only by AllStores too, and the same for every store. It changes with each reset, restore or forced recovery.
	ForgottenAt uint64
	// LostAt is, if it was given up, at least the number of each roll call from before that, or before the last of its regions
	// was displaced. ForgottenAt is the number of a roll call too.
	LostAt uint64
	// Restored is the same for every store too. It says that there has been a restore or forced recovery, so stores may be missing from the list.
	Restored bool
	// RestoredAt is then, unless it is 0, between the numbers of the roll calls from before the last of those and of the later ones.
	RestoredAt uint64
	// Silent is how long the cluster has served without hearing of the store. From 30 s on it is Down.
	Silent time.Duration
	Down   bool
	// These are what it last said through RunStore, less the room that orders have taken since. Capacity is 0 if that is unknown.
	Capacity, Available           uint64
	TakesOrders, AnswersRollCalls bool
}

func regionsFromProto(given []*quarryv1.Region) (regions []region.Region) {
	for _, r := range given {
		regions = append(regions, wire.RegionFromProto(r))
	}
	return regions
}

func storeFromProto(s *quarryv1.Store) Store {
	return Store{
		ID: s.GetId(), Address: s.GetAddress(), Labels: s.GetLabels(), Heard: time.UnixMilli(s.GetHeardMillis()),
		InheritsExpiry: s.GetInheritsExpiry(), Unowned: s.GetUnowned(), Position: s.GetPosition(), Draining: s.GetDraining(), Removed: s.GetRemoved(),
		Silent: time.Duration(s.GetSilentMillis()) * time.Millisecond, Down: s.GetDown(),
		Capacity: s.GetCapacityBytes(), Available: s.GetAvailableBytes(), TakesOrders: s.GetTakesOrders(),
		GivenUp: s.GetGivenUp(), GiveUpUnconfirmed: s.GetGiveUpUnconfirmed(), Awaited: s.GetAwaited(), Unaccounted: s.GetUnaccounted(),
		Kept: regionsFromProto(s.GetKept()), Displaced: regionsFromProto(s.GetDisplaced()), ForgottenAt: s.GetForgottenAt(), AnswersRollCalls: s.GetAnswersRollCalls(),
		LostAt: s.GetLostAt(), Restored: s.GetRestored(), RestoredAt: s.GetRestoredAt(),
	}
}

// registrar is what a client remembers of the stores that it has registered.
type registrar struct {
	// token names this client in its registrations. It becomes the session once one has succeeded.
	token, session atomic.Uint64
	// unconfirmed has, by ID, the address of each store that was registered while the cluster kept no
	// sessions. confirmable is set once an answer with timestamps says that it can be told of them.
	unconfirmed sync.Map
	confirmable atomic.Bool
}

// RegisterStore is for a store's own process: it adds the store, or takes it over. A store must be
// registered before any report names it as a peer. Tools call SetStoreLabels.
//
// This client owns the store from the next timestamp that it takes. Whichever had it before is fenced by
// then, for good: its calls for timestamps are ErrFenced. A new address needs the store to have sent no report,
// and the other client to have taken no timestamp, for 3 seconds. The call waits for that, and is
// ErrUnavailable if the store stays live. With a record that Stores returned, or an administrator's certificate, this
// client's timestamps wait likewise. After a forced recovery the client repeats the registration by itself, once it reports or takes a timestamp.
func (c *Client) RegisterStore(ctx context.Context, store Store) error {
	r := &c.timestamps.registrar
	r.token.CompareAndSwap(0, newToken())
	recovery := c.timestamps.recovery.Load()
	response, err := c.register(ctx, c.registration(store))
	if err != nil {
		return err
	}
	c.timestamps.remember(store, response.GetRank(), recovery)
	r.session.Store(r.token.Load())
	if response.GetSessionKept() {
		r.unconfirmed.Delete(store.ID)
	} else {
		r.unconfirmed.Store(store.ID, store.Address)
	}
	return nil
}

// registration covers the numbers that this client was given too, which a forced recovery may have lost.
func (c *Client) registration(store Store) *quarryv1.RegisterStoreRequest {
	return &quarryv1.RegisterStoreRequest{
		Store:            &quarryv1.Store{Id: store.ID, Address: store.Address, Labels: store.Labels, InheritsExpiry: store.InheritsExpiry, Position: store.Position},
		HighestTimestamp: max(uint64(store.HighestTimestamp), c.timestamps.highest.Load()), HighestRegionId: max(store.HighestRegionID, c.ids.highest.Load()),
	}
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
		request := &quarryv1.SetStoreLabelsRequest{Store: store, Labels: map[string]string{}, Compare: true, Changed: slices.Sorted(maps.Keys(changes))}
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

// RemoveStore removes for good a store that has been drained, or one that is down, leads no region and
// can have the last copy of no key. Its ID cannot be used again.
func (c *Client) RemoveStore(ctx context.Context, store uint64) error {
	return c.removeStore(ctx, &quarryv1.RemoveStoreRequest{Store: store})
}

// GiveUpStore is RemoveStore that accepts the loss of the keys of which the store has the last copy. A
// planner then makes them anew, empty, and feeds go on. If a reset, restore or forced recovery comes first, repeat it.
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
		return c.Timestamp(ctx)
	}
	request := &quarryv1.AllocateTimestampsRequest{Count: 1}
	response, err := unary(ctx, c, leaderOnly, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.AllocateTimestamps, request)
	return region.Timestamp(response.GetFirst()), err
}

func (c *Client) register(ctx context.Context, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	request.Session, request.RegisteredBefore = c.timestamps.token.Load(), c.timestamps.session.Load() != 0
	return unary(ctx, c, leaderOnly, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.RegisterStore, request)
}

// confirmStores runs before timestamps are used. Once the cluster has been upgraded, it tells it which
// stores are this client's, and fails if one of them has been replaced meanwhile.
func (c *Client) confirmStores(ctx context.Context) error {
	r := &c.timestamps.registrar
	if !r.confirmable.Load() {
		return nil
	}
	for id, address := range r.unconfirmed.Range {
		_, err := c.register(ctx, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id.(uint64), Address: address.(string)}, Confirm: true})
		if err != nil {
			return err
		}
		r.unconfirmed.Delete(id)
	}
	return nil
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

// MapIsWhole says, of the result of AllStores, that the map has heard all that it will of what a reset, restore
// or forced recovery made it forget: no store is awaited, and no give-up is unconfirmed.
func MapIsWhole(stores []Store) bool {
	return !slices.ContainsFunc(stores, func(s Store) bool { return s.Awaited || s.GiveUpUnconfirmed })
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
