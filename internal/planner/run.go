package planner

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

const (
	// A plan is followed for about thirty times as long as its scan takes, so that scans stay a small part of the replicas'
	// work. Then a new one allows for what has changed. The scan is not timed, since it may have waited out an outage.
	lifePerRegion    = 30 * time.Microsecond
	shortestPlanLife = 2 * time.Second
)

// Run makes plans and carries them out until ctx ends, whenever it has the planners' lease. It outlasts any outage of the cluster.
// One that is only for some keys or stores cannot stand in for another, and so runs without the lease.
func Run(ctx context.Context, c *client.Client, options Options, logger *slog.Logger) error {
	if options.Peers != 0 || options.Spread != nil {
		// They are saved even if it only stands by. If the cluster does not answer, its first plan saves them.
		if _, inForce, err := readWithDefault(ctx, c, &options); inForce {
			options.leaveToTheRule()
		} else if err != nil && ctx.Err() == nil && !refusal.Retryable(err) {
			return err
		}
	}
	l, shares := newLease(), options.Range.Equal(region.Range{}) && len(options.Drain) == 0
	group, ctx := errgroup.WithContext(ctx)
	if shares {
		group.Go(func() error { return l.keep(ctx, c, logger) })
	}
	group.Go(func() error {
		for r := (runner{client: c, options: options, lease: l, logger: logger}); ctx.Err() == nil; {
			number := l.number.Load()
			if shares && number == 0 {
				r.last = nil
				pause(ctx, round)
				continue
			}
			switch err := r.turn(ctx, number); {
			case err == nil || ctx.Err() != nil:
			case errors.Is(err, client.ErrFenced):
				logger.Warn("this planner's lease has ended, so its orders were refused")
				l.number.CompareAndSwap(number, 0)
			case !refusal.Retryable(err):
				return err
			default:
				logger.Warn("the cluster does not answer; trying again", "cause", err)
				pause(ctx, round)
			}
		}
		return nil
	})
	return group.Wait()
}

// runner is what a running planner keeps from one plan to the next.
type runner struct {
	client  *client.Client
	options Options
	lease   *lease
	logger  *slog.Logger
	last    *applier
	told    [obstacles]bool
	// pace is for limits.
	pace   *rate.Limiter
	limits Limits
}

// turn makes one plan under a lease, and follows it.
func (r *runner) turn(ctx context.Context, lease uint64) error {
	began := time.Now()
	plan, err := makeAfter(ctx, r.client, r.options, r.last)
	if err != nil {
		return err
	}
	plan.basis.Lease = lease
	if plan.defaultInForce {
		r.options.leaveToTheRule()
	}
	r.lease.plan.Store(plan.summary(r.lease.plan.Load().Number + 1))
	if plan.Filling && (r.last == nil || !r.last.plan.Filling) {
		r.logger.Info("stores are reporting keys that the map lacks, so evening out waits")
	}
	if r.limits != plan.Limits {
		r.limits, r.pace = plan.Limits, plan.Limits.newPace()
	}
	r.told, r.last = tellBlocked(r.logger, plan, r.told), newApplier(r.client, plan, r.limits, r.pace)
	return follow(ctx, r.last, shortestPlanLife, r.logger.With("planned_in", time.Since(began).Round(time.Millisecond)))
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
	lives := func() bool {
		return time.Since(began) < max(life, shortestLife) && !plan.layout.heat.callsForPlan(ctx, a.client, life)
	}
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
		fits, err = a.look(ctx, true)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}
