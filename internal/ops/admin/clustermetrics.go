package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/health"
)

const (
	// A region is silent after regionSilence. They are counted up to maxSilentRegions, once in censusEvery.
	regionSilence    = 5 * time.Minute
	maxSilentRegions = 10_000
	censusEvery      = time.Minute
)

// clusterMetrics describe the cluster as a whole. Only the leader has them, so each is there once.
type clusterMetrics struct {
	mu sync.Mutex
	// silentRegions is from the census that began at countedAt, or nil if that failed.
	silentRegions *int
	countedAt     time.Time
}

// measure leaves out what cannot be read, since the replica's own metrics must not be lost with it.
func (c *clusterMetrics) measure(ctx context.Context, m *meter, observer *health.Observer) {
	var measuring sync.WaitGroup
	measuring.Go(func() { measureHealth(m, observer.Observe(ctx)) })
	measuring.Go(func() { measureSubscriptions(ctx, m, observer.Client) })
	measuring.Go(func() { c.measureRegions(ctx, m, observer.Client) })
	measuring.Wait()
}

func measureHealth(m *meter, seen health.Observation) {
	problems := seen.Problems()
	m.flag("healthy", len(problems) == 0, `1 if "quarry status" finds no problem.`)
	for _, part := range health.Parts {
		found := countFunc(problems, func(p health.Problem) bool { return p.Part == part })
		m.labelled("problems", "part", string(part), found, `What "quarry status" finds wrong, by where the cause lies.`)
	}
	if seen.StoresErr == nil {
		m.gauge("silent_stores", countFunc(seen.Stores, health.Store.Overdue), "Stores that should have reported in the last 30 s, and have not.")
		m.gauge("draining_stores", countFunc(seen.Stores, func(s health.Store) bool { return s.Draining }), "Stores that a planner is to empty.")
	}
	if seen.FeedsErr == nil {
		m.gauge("feed_servers", float64(len(seen.Feeds)), "Feed servers heard from in the last 30 s.")
		m.gauge("missing_feed_servers", float64(len(seen.Missing)), "Feed servers that fell silent without stopping cleanly, and have not been dismissed.")
	}
}

func countFunc[T any](items []T, counts func(T) bool) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !counts(item) })))
}

func measureSubscriptions(ctx context.Context, m *meter, c *client.Client) {
	subscriptions, err := c.Subscriptions(ctx)
	if err != nil {
		return
	}
	// Timestamps can be ahead of the clock. Any that is saved is in the past.
	present := time.Now()
	for _, s := range subscriptions {
		if saved := s.Checkpoint.Time(); saved.After(present) {
			present = saved
		}
	}
	for _, s := range subscriptions {
		m.labelled("subscription_lag_seconds", "subscription", s.Name, present.Sub(s.Checkpoint.Time()).Seconds(), "How old a named subscription's checkpoint is.")
		m.labelled("subscription_expiry_seconds", "subscription", s.Name, time.Until(s.Expires).Seconds(), "How long it lasts without another save.")
		m.labelled("subscription_ttl_seconds", "subscription", s.Name, s.TTL.Seconds(), "How long it lasts after a save.")
		m.labelled("subscription_history_expired", "subscription", s.Name, asNumber(s.HistoryExpired), "1 if changes after its checkpoint are gone.")
	}
}

// measureRegions gives the last census. One reads the whole map, so it runs in the background, and a scrape waits for it if it can.
func (c *clusterMetrics) measureRegions(ctx context.Context, m *meter, cluster *client.Client) {
	c.mu.Lock()
	due := time.Since(c.countedAt) >= censusEvery
	if due {
		c.countedAt = time.Now()
	}
	c.mu.Unlock()
	if due {
		counted := make(chan struct{})
		go func() {
			defer close(counted)
			c.countSilentRegions(context.WithoutCancel(ctx), cluster)
		}()
		select {
		case <-counted:
		case <-ctx.Done():
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.silentRegions != nil {
		m.gauge("silent_regions", float64(*c.silentRegions), "Regions not reported for 5 minutes, counted once a minute and up to 10,000.")
	}
}

func (c *clusterMetrics) countSilentRegions(ctx context.Context, cluster *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, censusEvery)
	defer cancel()
	silent := new(0)
	for _, err := range cluster.Scan(ctx, region.Range{}, region.Filter{HeardBeforeMillis: time.Now().Add(-regionSilence).UnixMilli()}) {
		if err != nil {
			silent = nil
			break
		}
		*silent++
		if *silent == maxSilentRegions {
			break
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.silentRegions = silent
}
