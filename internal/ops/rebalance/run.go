package rebalance

import (
	"context"
	"log/slog"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// A plan is followed for this many times as long as it took to make, so that its scans stay a small part of the
	// replicas' work. Then a new one allows for what has changed, and for orders that do not end.
	planLife         = 30
	shortestPlanLife = 2 * time.Second
)

// Run makes plans and carries them out until ctx ends. It outlasts any outage of the cluster.
func Run(ctx context.Context, c *client.Client, options Options, limits Limits, logger *slog.Logger) error {
	var told [obstacles]bool
	for ctx.Err() == nil {
		began := time.Now()
		plan, err := Make(ctx, c, options)
		took := time.Since(began)
		if err == nil {
			told = tellBlocked(logger, plan, told)
			err = follow(ctx, c, plan, limits, logger.With("planned_in", took.Round(time.Millisecond)), planLife*took)
		}
		if err != nil && ctx.Err() == nil {
			if !refusal.Retryable(err) {
				return err
			}
			logger.Warn("the cluster does not answer; trying again", "cause", err)
			time.Sleep(round)
		}
	}
	return nil
}

// tellBlocked logs the obstacles that the last plan did not have, and returns those that this one has.
func tellBlocked(logger *slog.Logger, plan *Plan, told [obstacles]bool) (present [obstacles]bool) {
	for _, b := range plan.Blocked {
		if present[b.Obstacle] = true; !told[b.Obstacle] && b.Obstacle != hasOrder {
			logger.Warn("regions are held up", "regions", b.Regions, "example", b.Example, "why", b.Obstacle.String())
		}
	}
	return present
}

// follow applies a plan, and returns when it is time for another.
func follow(ctx context.Context, c *client.Client, plan *Plan, limits Limits, logger *slog.Logger, life time.Duration) error {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, max(life, shortestPlanLife))
	defer cancel()
	outcome, err := Apply(ctx, c, plan, limits, func(Outcome) {})
	if len(plan.Moves) > 0 {
		logger.Info("followed a plan", "moves", len(plan.Moves), "moved", outcome.Moved, "moved_bytes", outcome.MovedBytes, "skipped", outcome.Skipped)
	}
	if outcome.Declined > 0 {
		logger.Warn("moves could not be made", "moves", outcome.Declined, "cause", outcome.Cause)
	}
	// One move can call for another, as a split does, so only an idle planner waits out the shortest life.
	for fits := outcome.Left == 0; fits && err == nil && (outcome.Moved == 0 || !plan.Cut && time.Since(began) < life); time.Sleep(2 * round) {
		var stores []client.Store
		stores, err = c.Stores(ctx)
		fits = plan.Fits(stores)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}
