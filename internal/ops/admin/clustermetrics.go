package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/health"
)

// measureCluster describes the cluster as a whole. Only the leader does, so each metric is there once.
// It leaves out what cannot be read, since the replica's own metrics must not be lost with it.
func measureCluster(ctx context.Context, m *meter, observer *health.Observer) {
	var measuring sync.WaitGroup
	measuring.Go(func() { measureHealth(m, observer.Observe(ctx)) })
	measuring.Go(func() { measureSubscriptions(ctx, m, observer.Client) })
	measuring.Wait()
}

func measureHealth(m *meter, seen health.Observation) {
	problems := seen.Problems()
	measureVerdict(m, len(problems) == 0)
	if _, led := seen.Replicas.Leader(); !led {
		// The leadership has just passed, so little was looked at. A count of 0 would end an alert.
		return
	}
	for _, part := range health.Parts {
		found := countFunc(problems, func(p health.Problem) bool { return p.Part == part })
		m.labelled("problems", "part", string(part), found, `What "quarry status" finds wrong, by where the cause lies.`)
	}
	if seen.StoresErr == nil {
		m.gauge("silent_stores", float64(len(health.Overdue(seen.Stores))), "Stores that should have reported by now, and have not.")
		m.gauge("draining_stores", countFunc(seen.Stores, func(s health.Store) bool { return s.Draining }), "Stores that a planner is to empty.")
		m.gauge("full_stores", float64(len(seen.FullStores())), "Stores with under 5% of their disk free.")
	}
	if p := seen.Placement; p != nil {
		for risk, regions := range p.RegionsAtRisk() {
			m.labelled("regions_at_risk", "risk", risk, float64(regions), "Regions that lack copies or break a rule. One may have several risks.")
		}
		if !p.Risk.GetCounting() {
			m.gauge("silent_regions", float64(p.Risk.GetSilent().GetRegions()), "Regions not reported for 5 minutes.")
		}
		m.gauge("pending_orders", float64(len(p.Orders)), "Orders that have yet to end.")
		m.gauge("stuck_orders", float64(len(p.StuckOrders())), "Orders that have been pending for over 10 minutes.")
		m.gauge("slow_stores", float64(len(p.SlowStores())), "Stores that say they are too slow to lead regions.")
		var total, busiest float64
		for _, store := range p.Loads {
			total, busiest = total+store.GetRates().GetLoad(), max(busiest, store.GetRates().GetLoad())
		}
		m.gauge("busiest_store_load", busiest, "The highest load of any store. Each request a second counts 1, and each 4 KiB a second 1 more.")
		m.gauge("mean_store_load", total/float64(max(len(p.Loads), 1)), "The mean load of the stores that report theirs.")
		m.gauge("planners", float64(len(p.Planners.Alive)), "Planners that are running or standing by.")
		m.flag("needs_planner", seen.NeedsPlanner(), "1 if regions are waiting to be moved, and no planner is running.")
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
	offset, clockErr := c.ClockOffset(ctx)
	limits, limitsErr := c.RetentionLimits(ctx)
	subscriptions, err := c.Subscriptions(ctx)
	if err != nil || clockErr != nil || limitsErr != nil {
		return
	}
	// Timestamps can be ahead of the clock. Any that is saved is in the past.
	present := time.Now().Add(offset)
	for _, s := range subscriptions {
		if saved := s.Checkpoint.Time(); saved.After(present) {
			present = saved
		}
	}
	for _, s := range subscriptions {
		m.labelled("subscription_lag_seconds", "subscription", s.Name, present.Sub(s.Checkpoint.Time()).Seconds(), "How old a named subscription's checkpoint is.")
		m.labelled("subscription_expiry_seconds", "subscription", s.Name, (time.Until(s.Expires) - offset).Seconds(), "How long it lasts without another save.")
		m.labelled("subscription_ttl_seconds", "subscription", s.Name, s.TTL.Seconds(), "How long it lasts after a save.")
		if limit := limits.LongestHold(); limit > 0 && !s.HistoryExpired {
			m.labelled("subscription_hold_ratio", "subscription", s.Name, s.Held.Seconds()/limit.Seconds(), "Its checkpoint's age as a part of --max-hold. At 1 its history expires.")
		}
		m.labelled("subscription_history_expired", "subscription", s.Name, asNumber(s.HistoryExpired), "1 if changes after its checkpoint are gone.")
	}
}
