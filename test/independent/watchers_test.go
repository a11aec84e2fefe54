package independent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
)

// fieldWatcher is the field as one watch of the map has it.
type fieldWatcher struct {
	name     string
	mu       sync.Mutex
	field    *field
	position uint64
	// malformed says that it was sent a region that no report named.
	malformed bool
}

func (w *fieldWatcher) apply(update client.MapUpdate) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if update.Clear {
		w.field = newField()
	}
	for _, id := range update.Removed {
		if id > firstFieldID {
			w.field.remove(uint32(id - firstFieldID))
		}
	}
	for _, r := range update.Regions {
		if t := tileOf(&r); inField(&r) {
			w.malformed = w.malformed || t.from == t.to
			w.field.put(t)
		}
	}
	w.position = update.Position
}

// look reports whether there is no more to wait for. A watcher that is short of the position, or was
// sent a malformed region, gives s a tile that no field has.
func (w *fieldWatcher) look(s *sighting, position uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.position < position || w.malformed {
		s.asked, s.tiles = []uint32{0}, []tile{{version: 1}}
		return w.malformed
	}
	s.asked, s.tiles = nil, nil
	for cell, t := range w.field.cells {
		s.asked, s.tiles = append(s.asked, uint32(cell)), append(s.tiles, t.route())
	}
	return true
}

// cachedEvery is the distance between the cells that route caches are asked for.
const cachedEvery = 64

func (f *fieldClients) startWatchers(readers *crowd) {
	watcher := func(name string) *fieldWatcher {
		f.watchers = append(f.watchers, &fieldWatcher{name: name, field: newField()})
		return f.watchers[len(f.watchers)-1]
	}
	for _, dawdle := range []time.Duration{0, 20 * time.Millisecond} {
		w := watcher(fmt.Sprint("the Go watch that dawdles ", dawdle))
		readers.Go(func() {
			err := f.client.WatchMap(readers.ctx, client.MapWatch{}, func(update client.MapUpdate) error {
				w.apply(update)
				rest(readers.ctx, dawdle)
				return nil
			})
			if readers.ctx.Err() == nil {
				f.t.Errorf("%s ended: %v", w.name, err)
			}
		})
	}
	w, rng, request := watcher("the gRPC watch"), random(930), &quarryv1.WatchRequest{}
	readers.repeat(100*time.Millisecond, func() { w.wander(readers.ctx, rng, oneOf(rng, f.members()), request) })

	// The second cache has a client of its own, and is asked all the time, so that its fills race the changes.
	f.caches = append(f.caches, f.client.NewRouteCache(readers.ctx, fieldCells), f.newClient().NewRouteCache(readers.ctx, fieldCells))
	keys := random(931)
	readers.repeat(pace(), func() {
		_, _ = f.caches[1].Locate(readers.ctx, fieldKey(keys.IntN(fieldCells/cachedEvery)*cachedEvery)) // A cache may be late, so only compareRoutes judges it.
	})
}

// wander resumes on one replica, and soon leaves it although it is healthy.
func (w *fieldWatcher) wander(ctx context.Context, rng *rand.Rand, from *replica, request *quarryv1.WatchRequest) {
	ctx, cancel := context.WithTimeout(ctx, wideTimeout)
	defer cancel()
	stream, err := from.Watch(ctx, &quarryv1.WatchRequest{After: request.GetAfter(), Recovery: request.GetRecovery()})
	for err == nil {
		var response *quarryv1.WatchResponse
		if response, err = stream.Recv(); err != nil {
			return
		}
		update := client.MapUpdate{Position: response.GetPosition(), Clear: response.GetClear(), Removed: response.GetRemoved()}
		for _, r := range response.GetRegions() {
			update.Regions = append(update.Regions, *regionOf(&quarryv1.Span{Kind: &quarryv1.Span_Region{Region: r}}))
		}
		w.apply(update)
		request.After, request.Recovery = response.GetPosition(), response.GetRecovery()
		if update.Position != 0 && rng.IntN(8) == 0 {
			return
		}
	}
}

// compareRoutes is P12. While the field is still, it records what each watcher has on reaching the
// last step's position, and what each route cache has once it agrees or patience has run out.
func (f *fieldClients) compareRoutes() {
	record := func(s sighting, settled func(*sighting) bool) {
		if f.stale {
			return
		}
		for s.sent = now(); !f.stale && !settled(&s); f.stale = now() > s.sent+patience {
			if !rest(f.ctx, pace()) {
				return
			}
		}
		s.back = now()
		f.sightings.add(s)
	}
	for _, w := range f.watchers {
		record(sighting{kind: fieldWatch, who: w.name}, func(s *sighting) bool { return w.look(s, f.position) })
	}
	for i, cache := range f.caches {
		record(sighting{kind: fieldRoutes, who: fmt.Sprint("route cache ", i)}, func(s *sighting) bool {
			s.asked, s.tiles = nil, nil
			for cell := 0; cell < fieldCells; cell += cachedEvery {
				var got tile
				if r, err := cache.Locate(f.ctx, fieldKey(cell)); err == nil {
					got = tileOf(r)
				} else if !errors.Is(err, client.ErrNotFound) {
					return false
				}
				s.asked, s.tiles = append(s.asked, uint32(cell)), append(s.tiles, got)
				if got != f.model.cells[cell].route() {
					return false
				}
			}
			return true
		})
	}
}
