package client

import (
	"bytes"
	"context"
	"sync"

	"github.com/tidwall/btree"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// RouteCache answers "which store has this key" from memory. It fills itself by lookups, and a
// watch of the map drops each region as soon as it changes. An answer can therefore be a few
// milliseconds old, or older while the cluster is out of reach: when a store turns a request away,
// call Forget and ask again.
type RouteCache struct {
	// invalid is set if the cache was made with a capacity that cannot be.
	invalid  error
	client   *Client
	capacity int

	mu        sync.RWMutex
	byStart   *btree.BTreeG[*region.Region]
	byID      map[uint64]*region.Region
	addresses map[uint64]string
	fills     map[*fill]struct{}
}

// fill is a lookup under way. Its answer is not kept if the watch has meanwhile reported a change
// to that region, since no later update would remove it.
type fill struct {
	cleared bool
	changed map[uint64]struct{}
}

// NewRouteCache returns a cache of at most capacity regions, which stays fresh until ctx ends.
func (c *Client) NewRouteCache(ctx context.Context, capacity int) *RouteCache {
	rc := &RouteCache{
		client: c, capacity: capacity,
		byStart: btree.NewBTreeGOptions(func(a, b *region.Region) bool {
			return bytes.Compare(a.Range.Start, b.Range.Start) < 0
		}, btree.Options{NoLocks: true}),
		byID: map[uint64]*region.Region{}, addresses: map[uint64]string{}, fills: map[*fill]struct{}{},
	}
	if capacity < 0 {
		rc.invalid = refusal.Invalid.Because("the route cache's capacity is negative: %d", capacity)
	}
	go func() {
		_ = c.WatchMap(ctx, MapWatch{ChangesOnly: true}, rc.apply)
		// Without its watch the cache would go stale, so from here on it only passes lookups through.
		rc.mu.Lock()
		defer rc.mu.Unlock()
		rc.capacity = 0
		rc.clear()
	}()
	return rc
}

// Locate returns the region that holds key, which the caller must not change. Its size is not kept
// fresh. A key in a gap is ErrNotFound.
func (rc *RouteCache) Locate(ctx context.Context, key []byte) (*region.Region, error) {
	rc.mu.RLock()
	cached := rc.holder(key)
	rc.mu.RUnlock()
	if cached != nil {
		return cached, nil
	}
	if rc.invalid != nil {
		return nil, rc.invalid
	}
	f := &fill{changed: map[uint64]struct{}{}}
	rc.mu.Lock()
	rc.fills[f] = struct{}{}
	rc.mu.Unlock()

	span, err := rc.client.Locate(ctx, key)

	rc.mu.Lock()
	defer rc.mu.Unlock()
	delete(rc.fills, f)
	if err != nil {
		return nil, err
	}
	if span.IsGap() {
		return nil, refusal.NotFound.Because("no region holds the key %.64q", key)
	}
	if _, changed := f.changed[span.ID]; !changed && !f.cleared {
		rc.keep(&span.Region)
	}
	return &span.Region, nil
}

// Address returns where a store can be reached, or ErrNotFound.
func (rc *RouteCache) Address(ctx context.Context, store uint64) (string, error) {
	rc.mu.RLock()
	address := rc.addresses[store]
	rc.mu.RUnlock()
	if address != "" {
		return address, nil
	}
	stores, err := rc.client.Stores(ctx)
	if err != nil {
		return "", err
	}
	for _, s := range stores {
		if s.ID == store {
			return s.Address, nil
		}
	}
	return "", refusal.NotFound.Because("store %d is not registered", store)
}

// Forget drops the region that holds key, so that the next Locate asks the cluster.
func (rc *RouteCache) Forget(key []byte) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	if cached := rc.holder(key); cached != nil {
		rc.drop(cached.ID)
	}
}

func (rc *RouteCache) holder(key []byte) (found *region.Region) {
	rc.byStart.Descend(&region.Region{Range: region.Range{Start: key}}, func(r *region.Region) bool {
		if r.Range.Contains(key) {
			found = r
		}
		return false
	})
	return found
}

// keep adds r in place of what it overlaps, and makes room by dropping arbitrary regions.
func (rc *RouteCache) keep(r *region.Region) {
	stale := []uint64{r.ID}
	if first := rc.holder(r.Range.Start); first != nil {
		stale = append(stale, first.ID)
	}
	rc.byStart.Ascend(r, func(other *region.Region) bool {
		if !other.Range.Overlaps(r.Range) {
			return false
		}
		stale = append(stale, other.ID)
		return true
	})
	for _, id := range stale {
		rc.drop(id)
	}
	rc.byID[r.ID] = r
	rc.byStart.Set(r)
	if len(rc.byID) > rc.capacity {
		for id := range rc.byID {
			rc.drop(id)
			break
		}
	}
}

func (rc *RouteCache) drop(id uint64) {
	if cached := rc.byID[id]; cached != nil {
		delete(rc.byID, id)
		rc.byStart.Delete(cached)
	}
}

func (rc *RouteCache) clear() {
	rc.byStart.Clear()
	clear(rc.byID)
	clear(rc.addresses)
	for f := range rc.fills {
		f.cleared = true
	}
}

func (rc *RouteCache) apply(update MapUpdate) error {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	if update.Clear {
		rc.clear()
	}
	changed := update.Removed
	for i := range update.Regions {
		changed = append(changed, update.Regions[i].ID)
	}
	for _, id := range changed {
		rc.drop(id)
		for f := range rc.fills {
			f.changed[id] = struct{}{}
		}
	}
	for _, s := range update.Stores {
		if s.Removed {
			delete(rc.addresses, s.ID)
		} else {
			rc.addresses[s.ID] = s.Address
		}
	}
	return nil
}
