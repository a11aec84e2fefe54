package capture

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
)

const (
	// relistInterval is how often the store list is read in case the watch missed a change to it.
	relistInterval = 5 * time.Second
	// relistPause is the least time between two readings.
	relistPause = 100 * time.Millisecond
)

// roster keeps one link for each registered store. It learns from the map which stores to talk
// to and when; what each one owns, it takes from that store's own stream, where that is ordered
// with the changes. The frontier holds that against the map.
type roster struct {
	capture *Capture
	group   *errgroup.Group
	// relist is for the stores, and recheck for the regions.
	relist, recheck wake.Signal
	// missed counts the times that the watch has missed changes, and madeUp how many of those a listing has followed.
	missed, madeUp atomic.Uint64

	mu    sync.Mutex
	links map[uint64]*link
}

// Run captures until ctx ends, and may be called once. It outlasts any failure of stores or of the
// metadata service.
func (c *Capture) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	f := &roster{capture: c, group: group, relist: wake.NewSignal(), recheck: wake.NewSignal(), links: map[uint64]*link{}}
	group.Go(func() error { return f.listStores(ctx) })
	group.Go(func() error { return f.watchMap(ctx) })
	group.Go(func() error { return f.listRegions(ctx) })
	group.Go(func() error { c.complain(ctx); return nil })
	return group.Wait()
}

func (f *roster) listStores(ctx context.Context) error {
	listStarted := sync.OnceFunc(func() { f.group.Go(func() error { f.capture.listStarted(ctx); return nil }) })
	for {
		stores, err := f.capture.config.Routes.Stores(ctx)
		if err == nil {
			f.link(ctx, stores)
			listStarted()
		} else if f.relist.Raise(); ctx.Err() == nil && !refusal.Retryable(err) {
			return err
		}
		if !wake.Sleep(ctx, relistPause) || !f.relist.Wait(ctx, relistInterval) {
			return ctx.Err()
		}
	}
}

func (f *roster) learn(update client.MapUpdate) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if update.Clear || len(update.Stores) > 0 {
		f.relist.Raise()
	}
	for i := range update.Regions {
		// A store that reports is up, so its link need not sit out its backoff.
		if l := f.links[update.Regions[i].Leader]; l != nil {
			l.alive.Raise()
		} else {
			f.relist.Raise()
		}
	}
}

// link starts a link to each new store, cuts short the backoff of any whose store has a new process, and
// ends those to stores that have been removed.
func (f *roster) link(ctx context.Context, stores []client.Store) {
	f.mu.Lock()
	defer f.mu.Unlock()
	listed := make(map[uint64]*link, len(stores))
	for _, store := range stores {
		l := f.links[store.ID]
		if l == nil {
			ctx, end := context.WithCancel(ctx)
			l = &link{capture: f.capture, store: store.ID, began: time.Now(), alive: wake.NewSignal(), mail: make(chan *storewire.Batch, mailBatches), end: end}
			l.mu.Lock()
			l.stream = f.capture.Follow(l.store, l.wake)
			l.unlock()
			f.group.Go(func() error { l.run(ctx); return nil })
		} else if !sameProcess(l.listed, store) {
			l.alive.Raise()
		}
		l.listed, listed[store.ID] = store, l
	}
	for id, l := range f.links {
		if listed[id] == nil {
			l.end()
		}
	}
	f.links = listed
}
