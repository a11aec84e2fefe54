package rebalance

import (
	"context"
	"log/slog"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// A plan is followed for about thirty times as long as its scan takes, so that scans stay a small part of the replicas'
	// work. Then a new one allows for what has changed. The scan is not timed, since it may have waited out an outage.
	lifePerRegion    = 30 * time.Microsecond
	shortestPlanLife = 2 * time.Second
)

// Run makes plans and carries them out until ctx ends. It outlasts any outage of the cluster.
func Run(ctx context.Context, c *client.Client, options Options, limits Limits, logger *slog.Logger) error {
	var told [obstacles]bool
	var last *applier
	pace := limits.newPace()
	for ctx.Err() == nil {
		began := time.Now()
		plan, err := makeAfter(ctx, c, options, last)
		took := time.Since(began)
		if err == nil {
			if plan.Filling && !last.plan.Filling {
				logger.Info("stores are reporting keys that the map lacks, so evening out waits")
			}
			told, last = tellBlocked(logger, plan, told), newApplier(c, plan, limits, pace)
			err = follow(ctx, last, shortestPlanLife, logger.With("planned_in", took.Round(time.Millisecond)))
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
		if present[b.Obstacle] = true; !told[b.Obstacle] && b.Obstacle != hasOrder && b.Obstacle != unmeasured {
			logger.Warn("regions are held up", "regions", b.Regions, "example", b.Example, "why", b.Obstacle.String())
		}
	}
	return present
}

// follow applies a plan, and returns when it is time for another.
func follow(ctx context.Context, a *applier, shortestLife time.Duration, logger *slog.Logger) error {
	plan, began, life := a.plan, time.Now(), time.Duration(a.plan.Regions)*lifePerRegion
	lives := func() bool { return time.Since(began) < max(life, shortestLife) }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A plan ends only between rounds, since one round of slow calls can outlast it.
	outcome, err := a.run(ctx, func(Outcome) {
		if !lives() {
			cancel()
		}
	})
	if len(plan.Moves) > 0 {
		logger.Info("followed a plan", "moves", len(plan.Moves), "moved", outcome.Moved, "moved_bytes", outcome.MovedBytes, "skipped", outcome.Skipped)
	}
	if outcome.Declined > 0 {
		logger.Warn("moves could not be made", "moves", outcome.Declined, "cause", outcome.Cause)
	}
	// One move can call for another, as a split does, so only an idle planner waits out the shortest life.
	for fits := outcome.Left == 0; fits && err == nil && lives() && (outcome.Moved == 0 || !plan.Cut && time.Since(began) < life); time.Sleep(2 * round) {
		var stores []client.Store
		stores, err = a.client.Stores(ctx)
		fits = plan.Fits(stores)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}
