package client

import (
	"context"
	"sync"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// routesPerFill is the most keys that a route cache looks up in one round, and the most regions that it loads in one page.
const routesPerFill = 4096

// RouteCache answers "which store has this key" from memory, and such an answer never waits. It fills itself by
// lookups, and a watch of the map updates or drops each region as soon as it changes. An answer can therefore be a few
// milliseconds old, or older while the cluster is out of reach: when a store turns a request away,
// call Forget and ask again.
type RouteCache struct {
	// invalid is set if the cache was made with a capacity that cannot be.
	invalid error
	client  *Client
	routes  *routeTable
	// starting ends with the watch's first update, which clears the table, or with the watch.
	starting context.Context

	mu sync.Mutex
	// misses wait for the next round of lookups. One that joined a round under way could get what it has just forgotten.
	misses map[string]*miss
	// asking counts the rounds under way, and asked has their keys.
	asking int
	asked  map[string]bool
}

// miss is a key that some callers wait for.
type miss struct {
	done  chan struct{}
	found *region.Region
	err   error
}

// NewRouteCache returns a cache of at most capacity regions, which stays fresh until ctx ends.
func (c *Client) NewRouteCache(ctx context.Context, capacity int) *RouteCache {
	starting, started := context.WithCancel(ctx)
	rc := &RouteCache{client: c, routes: newRouteTable(capacity), starting: starting, misses: map[string]*miss{}, asked: map[string]bool{}}
	if capacity < 0 {
		rc.invalid = refusal.Invalid.Because("the route cache's capacity is negative: %d", capacity)
	}
	go func() {
		defer started()
		// Without its watch the cache would go stale, so from then on it only passes lookups through.
		defer rc.routes.close()
		_ = c.WatchMap(ctx, MapWatch{ChangesOnly: true}, func(update MapUpdate) error {
			rc.routes.apply(update)
			started()
			return nil
		})
	}()
	return rc
}

// Locate returns the region that holds key, which the caller must not change. Its size is not kept
// fresh. A key in a gap is ErrNotFound. Callers that miss the same key share a lookup.
func (rc *RouteCache) Locate(ctx context.Context, key []byte) (*region.Region, error) {
	if cached := rc.routes.locate(key); cached != nil {
		return cached, nil
	}
	if rc.invalid != nil {
		return nil, rc.invalid
	}
	ctx, cancel := context.WithTimeout(ctx, rc.client.lookups.timeout)
	defer cancel()
	m := rc.join(key)
	if m == nil {
		return nil, errTooManyCalls
	}
	select {
	case <-m.done:
		return m.found, m.err
	case <-ctx.Done():
		return nil, rc.client.lookups.gaveUp(ctx)
	}
}

// join returns nil if too many keys wait already.
func (rc *RouteCache) join(key []byte) *miss {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	m := rc.misses[string(key)]
	if m != nil || len(rc.misses) == maxCalls {
		return m
	}
	m = &miss{done: make(chan struct{})}
	if rc.misses[string(key)] = m; rc.asking < fewWaiters && !rc.asked[string(key)] {
		rc.asking++
		go func() {
			for round := rc.nextRound(nil); len(round) > 0; round = rc.nextRound(round) {
				rc.lookUp(round)
			}
		}()
	}
	return m
}

func (rc *RouteCache) nextRound(ended map[string]*miss) map[string]*miss {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	for key := range ended {
		delete(rc.asked, key)
	}
	round := make(map[string]*miss, min(len(rc.misses), routesPerFill))
	for key, m := range rc.misses {
		if rc.asked[key] {
			continue
		}
		delete(rc.misses, key)
		if round[key], rc.asked[key] = m, true; len(round) == routesPerFill {
			break
		}
	}
	if len(round) == 0 {
		rc.asking--
	}
	return round
}

func (rc *RouteCache) lookUp(round map[string]*miss) {
	rc.routes.fill(func() (found []*region.Region) {
		var answers sync.WaitGroup
		var asked []*miss
		for key, m := range round {
			// The last round may have brought its region.
			if m.found = rc.routes.locate([]byte(key)); m.found != nil {
				continue
			}
			answers.Add(1)
			asked = append(asked, m)
			queries := []region.Query{{By: region.ByKey, Key: []byte(key)}}
			answered := func(spans []region.Span, err error) {
				defer answers.Done()
				switch {
				case err != nil:
					m.err = err
				case spans[0].IsGap():
					m.err = refusal.NotFound.Because("no region holds the key %.64q", key)
				default:
					m.found = new(spans[0].Clone())
				}
			}
			// A call that waits need not share a message.
			if len(round) == 1 {
				answered(rc.client.Lookup(context.Background(), queries))
			} else {
				rc.client.LookupFunc(context.Background(), queries, answered)
			}
		}
		answers.Wait()
		for _, m := range asked {
			if m.found != nil {
				found = append(found, m.found)
			}
		}
		return found
	})
	for _, m := range round {
		close(m.done)
	}
}

// Load fills the cache with the regions that touch keys, far more quickly than misses would. It stops once it has read
// as many as the cache holds.
func (rc *RouteCache) Load(ctx context.Context, keys region.Range) (err error) {
	if rc.invalid != nil {
		return rc.invalid
	}
	waiting, cancel := context.WithTimeout(ctx, rc.client.lookups.timeout)
	defer cancel()
	select {
	case <-rc.starting.Done():
	case <-waiting.Done():
		return tooLate(waiting, nil)
	}
	for room := rc.routes.capacity; room > 0; {
		var page Page
		rc.routes.fill(func() (found []*region.Region) {
			page, err = rc.client.ScanPage(ctx, keys, region.Filter{}, min(room, routesPerFill))
			for i := range page.Spans {
				if !page.Spans[i].IsGap() && !page.Spans[i].Unconfirmed() {
					found = append(found, new(page.Spans[i].Clone()))
				}
			}
			room -= len(found)
			return found
		})
		if keys.Start = page.Next; len(page.Next) == 0 {
			break
		}
	}
	return err
}

// Store returns a store's address and labels, which the caller must not change, or ErrNotFound. Its other
// fields are not kept fresh.
func (rc *RouteCache) Store(ctx context.Context, id uint64) (Store, error) {
	if cached := (*rc.routes.stores.Load())[id]; cached != nil {
		return *cached, nil
	}
	found, err := rc.client.findStore(ctx, id)
	if err != nil {
		return Store{}, err
	}
	if found != nil {
		return storeFromProto(found), nil
	}
	return Store{}, refusal.NotFound.Because("store %d is not registered", id)
}

// Address returns where a store can be reached, or ErrNotFound.
func (rc *RouteCache) Address(ctx context.Context, store uint64) (string, error) {
	s, err := rc.Store(ctx, store)
	return s.Address, err
}

// Forget drops the region that holds key, so that the next Locate asks the cluster.
func (rc *RouteCache) Forget(key []byte) { rc.routes.forget(key) }
