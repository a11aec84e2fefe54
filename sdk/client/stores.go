package client

import (
	"context"
	"sync"
	"sync/atomic"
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
	// store has committed or ticked at, and the highest region ID that it has used. The cluster then
	// hands out only higher ones, even if it was restored with floors that were too low.
	HighestTimestamp region.Timestamp
	HighestRegionID  uint64
}

func storeFromProto(s *quarryv1.Store) Store {
	return Store{ID: s.GetId(), Address: s.GetAddress(), Labels: s.GetLabels(), Heard: time.UnixMilli(s.GetHeardMillis())}
}

// registrar is what a client remembers of the stores that it has registered.
type registrar struct {
	session atomic.Uint64
	// unconfirmed has, by ID, the address of each store that was registered while the cluster kept no
	// sessions. confirmable is set once an answer with timestamps says that it can be told of them.
	unconfirmed sync.Map
	confirmable atomic.Bool
}

// RegisterStore adds a store, or replaces its address and labels. A store must be registered
// before any report names it as a peer.
//
// If another client registered the store, this one replaces it: the other's calls for timestamps are
// ErrFenced until it registers a store again. That is immediate at the same address, except that a
// change of labels replaces nobody until this client takes a timestamp. A new address needs the store
// to have sent no report, and the other client to have taken no timestamp, for 3 seconds. The call
// waits for that, and is ErrUnavailable if the store stays live.
func (c *Client) RegisterStore(ctx context.Context, store Store) error {
	c.timestamps.session.CompareAndSwap(0, newToken())
	response, err := c.register(ctx, &quarryv1.RegisterStoreRequest{
		Store:            &quarryv1.Store{Id: store.ID, Address: store.Address, Labels: store.Labels},
		HighestTimestamp: uint64(store.HighestTimestamp), HighestRegionId: store.HighestRegionID,
	})
	if response.GetSessionKept() {
		c.timestamps.unconfirmed.Delete(store.ID)
	} else if err == nil {
		c.timestamps.unconfirmed.Store(store.ID, store.Address)
	}
	return err
}

func (c *Client) register(ctx context.Context, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	request.Session = c.timestamps.session.Load()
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

// Stores returns every registered store, in order of ID.
func (c *Client) Stores(ctx context.Context) ([]Store, error) {
	var stores []Store
	for request := new(quarryv1.ListStoresRequest); ; request.After = stores[len(stores)-1].ID {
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
