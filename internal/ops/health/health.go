// Package health works out whether a cluster is healthy, and what is wrong if it is not. The status
// command, the dashboard and the metrics all show its verdict.
//
// An Observer asks the servers, and Problems judges what they said. Observing needs no majority, and a frozen server
// holds it up for a bounded time. What could not be checked is a problem too, so silence never passes for health.
package health

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/probe"
)

// observeTimeout is how long a frozen server can hold up an observation.
const observeTimeout = 1500 * time.Millisecond

// observeReads is how many reads it allows for besides: those that it makes in turn, and the tries that a client gives up on a slow network.
const observeReads = 12

// slowestListed is how many of its slowest subscribers each feed server is asked for.
const slowestListed = 8

// Observation is what the servers said.
type Observation struct {
	Replicas probe.Replicas
	// Feeds are the listed feed servers, and Missing those that fell silent without stopping cleanly.
	Feeds   []probe.Feed
	Missing []*quarryv1.FeedServer
	Stores  []Store
	// RemovedLeaders are the stores that have been removed, and that the map still gives as leaders.
	RemovedLeaders []uint64
	// Closure is nil unless the cluster was restored, and has yet to open.
	Closure *client.Closure
	// Survey says whether one is under way or due.
	Survey client.SurveyStatus
	// Placement is nil if it is unknown.
	Placement *Placement
	Holds     Holds
	// ClockOffset is how far the cluster's time is ahead of this machine's. Feeds and Stores allow for it.
	ClockOffset time.Duration
	// Limits are those of the certificate that it is for. With any, it has only the servers, and the holds on its own keys.
	Limits *security.Limits
	// These say why a list is unknown.
	FeedsErr, StoresErr, PlacementErr, HoldsErr error
}

// Store is a registered store.
type Store struct {
	client.Store
	// Silence is how long ago it last reported.
	Silence time.Duration
	// Leads says that it leads a region. One that does not has nothing to report.
	Leads bool
	Total region.StoreTotal
}

// Observer asks a cluster's servers how they are. Concurrent calls share one observation, which must not be changed.
type Observer struct {
	Client *client.Client
	// TLS is for reaching the feed servers.
	TLS *tls.Config
	// Replicas surveys the replicas.
	Replicas func(context.Context) probe.Replicas

	observations singleflight.Group
}

// Observe needs no majority, though without one it learns only of the replicas.
func (o *Observer) Observe(ctx context.Context) Observation {
	shared, _, _ := o.observations.Do("", func() (any, error) {
		ctx, cancel := probe.WithPatience(context.WithoutCancel(ctx), observeTimeout)
		defer cancel()
		var seen Observation
		var asking sync.WaitGroup
		asked := time.Now()
		asking.Go(func() { seen.Feeds, seen.Missing, seen.FeedsErr = o.feeds(ctx) })
		asking.Go(func() {
			if seen.Closure, seen.StoresErr = o.Client.Closure(ctx); seen.StoresErr == nil {
				seen.Stores, seen.RemovedLeaders, seen.StoresErr = o.stores(ctx)
			}
		})
		seen.Replicas = o.Replicas(ctx)
		ctx.Extend(observeReads * seen.Replicas.SlowestServing())
		var err error
		if _, led := seen.Replicas.Leader(); !led {
			cancel()
		} else {
			asking.Go(func() { seen.Placement, seen.PlacementErr = o.placement(ctx) })
			asking.Go(func() { seen.Holds, seen.HoldsErr = o.holds(ctx) })
			seen.Survey, err = o.Client.SurveyStatus(ctx)
		}
		asking.Wait()
		seen.StoresErr = cmp.Or(seen.StoresErr, err)
		seen.useClusterTime(asked)
		return seen.Within(security.OwnLimits(o.TLS)), nil
	})
	return shared.(Observation)
}

// useClusterTime measures silences and lags by the clock that dated them, so that the observer's own does not matter.
func (seen *Observation) useClusterTime(asked time.Time) {
	leader, _ := seen.Replicas.Leader()
	seen.ClockOffset = wire.ClockOffset(leader.Status, leader.AnsweredAt)
	for i, s := range seen.Stores {
		seen.Stores[i] = observeStore(s.Store, asked.Add(seen.ClockOffset), s.Total.LeaderRegions > 0)
		seen.Stores[i].Total = s.Total
	}
	for i, feed := range seen.Feeds {
		seen.Feeds[i].AnsweredAt = feed.AnsweredAt.Add(seen.ClockOffset)
	}
	if seen.Placement != nil {
		seen.Placement.clockOffset = seen.ClockOffset
	}
}

func (o *Observer) feeds(ctx context.Context) ([]probe.Feed, []*quarryv1.FeedServer, error) {
	directory, err := o.Client.FeedDirectory(ctx)
	if err != nil {
		return nil, nil, err
	}
	var addresses []string
	for _, server := range directory.GetServers() {
		addresses = append(addresses, server.GetAddress())
	}
	feeds := probe.Feeds(ctx, addresses, o.TLS, &quarryv1.LagRequest{Limit: slowestListed})
	for _, feed := range feeds {
		// Only the keys that are furthest behind explain a server's lag.
		if len(feed.Lag.GetHolders()) > 1 {
			feed.Lag.Holders = feed.Lag.GetHolders()[:1]
		}
	}
	return feeds, directory.GetMissing(), nil
}

func (o *Observer) stores(ctx context.Context) (stores []Store, removedLeaders []uint64, err error) {
	// In this order, a store that has just registered is not taken for one that was removed.
	totals, _, err := o.Client.StoreTotals(ctx)
	if err != nil {
		return nil, nil, err
	}
	registered, err := o.Client.Stores(ctx)
	if err != nil {
		return nil, nil, err
	}
	totalOf := map[uint64]region.StoreTotal{}
	for _, total := range totals {
		totalOf[total.Store] = total
	}
	stores = make([]Store, len(registered))
	for i, store := range registered {
		stores[i] = Store{Store: store, Total: totalOf[store.ID]}
		delete(totalOf, store.ID)
	}
	maps.DeleteFunc(totalOf, func(_ uint64, total region.StoreTotal) bool { return total.LeaderRegions == 0 })
	return stores, slices.Sorted(maps.Keys(totalOf)), nil
}

// observeStore takes the longer of two silences. The cluster's own count is free of clocks and of registrations that
// come to nothing, but it leaves out outages.
func observeStore(store client.Store, asked time.Time, leads bool) Store {
	return Store{Store: store, Silence: max(asked.Sub(store.Heard), store.Silent), Leads: leads}
}
