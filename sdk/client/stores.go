package client

import (
	"context"
	"time"

	"quarry.example/quarry/api/quarryv1"
)

// Store is a storage node.
type Store struct {
	ID uint64
	// Address is where routers and feed servers reach the store, as host:port.
	Address string
	Labels  map[string]string
	// Heard is set in answers: when the store last registered or reported.
	Heard time.Time
}

func storeFromProto(s *quarryv1.Store) Store {
	return Store{ID: s.GetId(), Address: s.GetAddress(), Labels: s.GetLabels(), Heard: time.UnixMilli(s.GetHeardMillis())}
}

// RegisterStore adds a store, or replaces its address and labels. A store must be registered
// before any report names it as a peer.
//
// A store that another client registered can be given a new address only once it has sent no report,
// and that client has taken no timestamp, for 3 seconds. The call waits for that, and is
// ErrUnavailable if the store stays live. From then on, the other client's calls for timestamps are
// ErrFenced until it registers a store again.
func (c *Client) RegisterStore(ctx context.Context, store Store) error {
	c.timestamps.session.CompareAndSwap(0, newToken())
	request := &quarryv1.RegisterStoreRequest{
		Session: c.timestamps.session.Load(), Store: &quarryv1.Store{Id: store.ID, Address: store.Address, Labels: store.Labels},
	}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.RegisterStore, request)
	return err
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
