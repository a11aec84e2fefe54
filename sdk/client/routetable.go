package client

import (
	"bytes"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

type routeTree = btree.BTreeG[route]

// route has its region's start beside it, so that a search allocates nothing and visits only the region that it finds.
type route struct {
	start []byte
	*region.Region
}

// routeTable is a route cache's memory. Readers take no lock: each change publishes a copy that shares all but what changed.
type routeTable struct {
	capacity  int
	published atomic.Pointer[routeTree]
	stores    atomic.Pointer[map[uint64]*Store]

	mu      sync.Mutex
	byStart *routeTree
	byID    map[uint64]*region.Region
	fills   map[*fill]struct{}
	closed  bool
}

// fill is a read of the map under way. A region that it finds is not kept if the watch has meanwhile reported a change
// to it, since no later update would remove it. Nor is it if one of its keys has been forgotten, which asks for a newer read.
type fill struct {
	cleared   bool
	changed   map[uint64]struct{}
	forgotten btree.Set[string]
}

func (f *fill) mayKeep(r *region.Region) bool {
	_, stale := f.changed[r.ID]
	f.forgotten.Ascend(string(r.Range.Start), func(key string) bool {
		stale = stale || r.Range.EndsAfter([]byte(key))
		return false
	})
	return !stale && !f.cleared
}

func newRouteTable(capacity int) *routeTable {
	t := &routeTable{
		capacity: capacity, byID: map[uint64]*region.Region{}, fills: map[*fill]struct{}{},
		byStart: btree.NewBTreeGOptions(func(a, b route) bool { return bytes.Compare(a.start, b.start) < 0 }, btree.Options{NoLocks: true, Degree: 16}),
	}
	t.clear()
	t.published.Store(t.byStart.Copy())
	return t
}

func (t *routeTable) publishAndUnlock() {
	t.published.Store(t.byStart.Copy())
	t.mu.Unlock()
}

func (t *routeTable) locate(key []byte) *region.Region { return holderIn(t.published.Load(), key) }

func holderIn(routes *routeTree, key []byte) (found *region.Region) {
	routes.Descend(route{start: key}, func(r route) bool {
		if r.Range.Contains(key) {
			found = r.Region
		}
		return false
	})
	return found
}

// fill keeps what read finds in the map.
func (t *routeTable) fill(read func() []*region.Region) {
	f := &fill{changed: map[uint64]struct{}{}}
	t.mu.Lock()
	t.fills[f] = struct{}{}
	t.mu.Unlock()

	found := read()

	t.mu.Lock()
	defer t.publishAndUnlock()
	delete(t.fills, f)
	for _, r := range found {
		if f.mayKeep(r) && !t.closed {
			t.keep(r)
		}
	}
}

func (t *routeTable) forget(key []byte) {
	t.mu.Lock()
	defer t.publishAndUnlock()
	if cached := holderIn(t.byStart, key); cached != nil {
		t.drop(cached.ID)
	}
	for f := range t.fills {
		f.forgotten.Insert(string(key))
	}
}

// keep adds r in place of what it overlaps, and makes room by dropping arbitrary regions.
func (t *routeTable) keep(r *region.Region) {
	stale := []uint64{r.ID}
	if first := holderIn(t.byStart, r.Range.Start); first != nil {
		stale = append(stale, first.ID)
	}
	t.byStart.Ascend(route{start: r.Range.Start}, func(other route) bool {
		if !other.Range.Overlaps(r.Range) {
			return false
		}
		stale = append(stale, other.ID)
		return true
	})
	for _, id := range stale {
		t.drop(id)
	}
	t.byID[r.ID] = r
	t.byStart.Set(route{r.Range.Start, r})
	if len(t.byID) > t.capacity {
		for id := range t.byID {
			t.drop(id)
			break
		}
	}
}

func (t *routeTable) drop(id uint64) {
	if cached := t.byID[id]; cached != nil {
		delete(t.byID, id)
		t.byStart.Delete(route{start: cached.Range.Start})
	}
}

func (t *routeTable) clear() {
	t.byStart.Clear()
	clear(t.byID)
	t.stores.Store(&map[uint64]*Store{})
	for f := range t.fills {
		f.cleared = true
	}
}

// close empties the table for good.
func (t *routeTable) close() {
	t.mu.Lock()
	defer t.publishAndUnlock()
	t.closed = true
	t.clear()
}

func (t *routeTable) apply(update MapUpdate) {
	t.mu.Lock()
	defer t.publishAndUnlock()
	if update.Clear {
		t.clear()
	}
	for _, id := range update.Removed {
		t.outdate(id)
	}
	for i := range update.Regions {
		changed := &update.Regions[i]
		cached := t.byID[changed.ID]
		// A new leader or new peers need no lookup. But a lookup may have been ahead of the watch.
		if t.outdate(changed.ID); cached != nil && changed.Epoch.Version == cached.Epoch.Version && changed.CompareState(cached) >= 0 {
			next := *changed
			next.Bytes, next.Keys = cached.Bytes, cached.Keys
			t.keep(&next)
		}
	}
	if len(update.Stores) > 0 {
		t.applyStores(update.Stores)
	}
}

func (t *routeTable) outdate(id uint64) {
	t.drop(id)
	for f := range t.fills {
		f.changed[id] = struct{}{}
	}
}

func (t *routeTable) applyStores(changed []Store) {
	stores := maps.Clone(*t.stores.Load())
	for _, s := range changed {
		if stores[s.ID] = &s; s.Removed {
			delete(stores, s.ID)
		}
	}
	t.stores.Store(&stores)
}
