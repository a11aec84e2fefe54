package storekit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/storefeed"
)

// book is the list of stores, which is read at most once a second.
type book struct {
	mu     sync.Mutex
	last   *reading
	stores atomic.Pointer[[]client.Store]
}

// reading is one call for the list. Its error is set once done has ended.
type reading struct {
	began time.Time
	done  context.Context
	err   error
}

// readBook returns the last reading, which it begins if that is due.
func (k *Kit) readBook() *reading {
	b := &k.book
	b.mu.Lock()
	defer b.mu.Unlock()
	if r := b.last; r != nil && (r.done.Err() == nil || r.err == nil && time.Since(r.began) < time.Second) {
		return r
	}
	done, end := context.WithCancel(context.Background())
	r := &reading{began: time.Now(), done: done}
	b.last = r
	go func() {
		defer end()
		var stores []client.Store
		if stores, r.err = k.Client().AllStores(k.process.Life); r.err == nil {
			b.stores.Store(&stores)
		}
	}()
	return r
}

func (b *book) find(id uint64) client.Store {
	if stores := b.stores.Load(); stores != nil {
		if i := slices.IndexFunc(*stores, func(s client.Store) bool { return s.ID == id }); i >= 0 {
			return (*stores)[i]
		}
	}
	return client.Store{}
}

// Peer returns another store's address and labels, which may be a second old. While the replicas are slow to answer, it returns the last known.
func (k *Kit) Peer(ctx context.Context, id uint64) (client.Store, error) {
	r := k.readBook()
	if k.book.find(id).ID != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, r.began.Add(storefeed.TickInterval))
		defer cancel()
	}
	var err error
	select {
	case <-r.done.Done():
		err = r.err
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	store := k.book.find(id)
	if store.ID == 0 || store.Removed {
		return store, cmp.Or(err, fmt.Errorf("the cluster does not list store %d", id))
	}
	return store, nil
}

// Absent says that the operator has done without a store: it has been removed, or has not come back since a restore.
// It is for the rule in Store.Open, and waits for nothing.
func (k *Kit) Absent(id uint64) bool {
	store := k.book.find(id)
	return store.Awaited || store.Removed
}
