// Package mapwatch runs map watches and route caches through the public client, and checks them
// against what the stores reported and were told was saved.
//
// The caller gives Check all the history's news, a few times a second, and calls the Group from one
// goroutine at a time.
package mapwatch

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

// judgedAtOnce is how many changes fit the processor's cache.
const judgedAtOnce = 256

// Config says what to run.
type Config struct {
	Workload *workload.Workload
	Keys     *keyspace.Map
	Clock    *measure.Clock
	Client   client.Config
}

// Group is a run's watches and route caches, each with a client of its own.
type Group struct {
	Config
	lives   *lives
	told    *toldTable
	watches []*watch
	caches  []*cache
}

// Start opens the watches and fills the caches, and waits for that until patience is over. The map
// must hold just its initial regions. The first watch follows the whole map, and the others its
// changes. All run until ctx ends.
func Start(ctx context.Context, config Config, patience time.Duration) (*Group, error) {
	g := &Group{Config: config, lives: newLives(config.Keys), told: newToldTable(config.Workload.Watches.Count)}
	setup, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	config.Client.Timeout = patience
	var starting errgroup.Group
	for i := range config.Workload.Watches.Count + config.Workload.Watches.RouteCaches {
		c, err := client.New(config.Client)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, c.Close)
		if i < config.Workload.Watches.Count {
			w := newWatch(g, i)
			g.watches = append(g.watches, w)
			go w.follow(ctx, c)
			starting.Go(func() error { return w.awaitStart(setup) })
		} else {
			routes := newCache(ctx, g, len(g.caches), c)
			g.caches = append(g.caches, routes)
			starting.Go(func() error {
				defer func() { go routes.keepAsking(ctx) }()
				return routes.askAll(setup)
			})
		}
	}
	if err := starting.Wait(); err != nil {
		return nil, fmt.Errorf("starting the map watches and route caches: %w", err)
	}
	return g, nil
}

// Check takes in news, which is complete up to a time, and judges the updates that had arrived by
// then. slack is how far two clocks may differ.
func (g *Group) Check(news []truth.News, complete, slack time.Duration, sheet *measure.Sheet) {
	due := g.lives.learn(news, g.told)
	// The watches take turns, so that only the first to hear of a life misses the processor's cache.
	var updates []update
	for _, w := range g.watches {
		updates = w.takeArrived(updates, complete-slack)
	}
	slices.SortStableFunc(updates, func(a, b update) int { return cmp.Compare(a.at, b.at) })
	for i := range updates {
		updates[i].of.apply(&updates[i], sheet)
	}
	for some := range slices.Chunk(due, judgedAtOnce) {
		for _, w := range g.watches {
			w.check(some, slack, sheet)
		}
	}
	// A watch may yet be sent any life that the map had at its position.
	checked := uint64(math.MaxUint64)
	for _, w := range g.watches {
		w.checkOwed(slack, sheet)
		checked = min(checked, w.position)
	}
	g.lives.forget(complete, checked, g.told)
}

// Settled reports whether every watch has been checked up to a log position, and every cache has
// been right since a time. The stores must have stopped changing the map by then.
func (g *Group) Settled(position uint64, since time.Duration) bool {
	sheet := measure.NewSheet()
	g.checkEnds(position, since, sheet)
	return sheet.Counts[measure.StaleWatches]+sheet.Counts[measure.StaleRoutes] == 0
}

// Finish counts whatever has not Settled, and holds the watched copy of the whole map against the truth.
func (g *Group) Finish(position uint64, since, slack time.Duration, sheet *measure.Sheet) {
	g.checkEnds(position, since, sheet)
	for _, w := range g.watches {
		if w.whole && w.position >= position {
			w.checkWholeMap(slack, sheet)
		}
	}
}

func (g *Group) checkEnds(position uint64, since time.Duration, sheet *measure.Sheet) {
	for _, w := range g.watches {
		w.checkReached(position, sheet)
	}
	for _, c := range g.caches {
		c.check(since, sheet)
	}
}
