package planner

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// await repeats look until it has nothing to wait for, and tells each new thing that it does wait for.
func await(ctx context.Context, waiting func(what string), look func() (awaited string, err error)) error {
	for last := ""; ; pause(ctx, 2*round) {
		awaited, err := look()
		switch {
		case err == nil && awaited == "":
			return nil
		case ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded):
			return fmt.Errorf("stopped waiting for %s: %w", cmp.Or(last, "the cluster"), cmp.Or(context.Cause(ctx), err))
		case err != nil:
			return err
		case awaited != last:
			last = awaited
			waiting(awaited)
		}
	}
}

// lookAt plans for a cordon or a scatter alone, and carries that out unless a planner is running.
func lookAt(ctx context.Context, c *client.Client, keys region.Range, only Purpose, planned bool) (*Plan, error) {
	plan, err := Make(ctx, c, Options{Range: keys, Only: only, Given: new(placement.Settings)})
	if err != nil || planned {
		return plan, err
	}
	outcome, err := Apply(ctx, c, plan, plan.Limits, func(Outcome) {})
	if err == nil && outcome.Declined > 0 && outcome.Moved == 0 {
		err = fmt.Errorf("%d moves could not be made; the last cause: %q", outcome.Declined, outcome.Cause)
	}
	return plan, err
}

// AwaitScatter splits a range at keys, which rise, and waits until its regions are scattered. It must have a rule that asks for
// that. If no planner is running, it moves them itself.
func AwaitScatter(ctx context.Context, c *client.Client, keys region.Range, cuts [][]byte, waiting func(what string)) (plan *Plan, _ error) {
	var idle idlePlans
	err := await(ctx, waiting, func() (_ string, err error) {
		if cuts, err = splitAt(ctx, c, cuts); err != nil || len(cuts) > 0 {
			return "the range to be split", err
		}
		planners, err := c.Planners(ctx)
		if err == nil {
			plan, err = lookAt(ctx, c, keys, Scatter, planners.Active())
		}
		const moved = "its regions to be moved"
		if err != nil || slices.ContainsFunc(plan.Blocked, func(b Blocked) bool { return b.Obstacle == hasOrder }) {
			idle = nil
			return moved, err
		}
		// The peers of a new region lag for a moment, and until it has been measured, it may seem too large to move.
		bounded := slices.ContainsFunc(plan.Stores, func(s Store) bool { return s.Capacity > 0 })
		if at := slices.IndexFunc(plan.Blocked, func(b Blocked) bool { return b.Obstacle <= peerLagging || b.Obstacle == unmeasured && bounded }); at >= 0 {
			idle = nil
			return fmt.Sprintf("region %d, where %s", plan.Blocked[at].Example, plan.Blocked[at].Obstacle), nil
		}
		if len(plan.Moves) > 0 && !idle.atRest(&planners) {
			return moved, nil
		}
		return "", nil
	})
	return plan, err
}

// idlePlans has the numbers of a running planner's last plans, for as long as none had a move that a scatter waits for.
// That planner has the last word, since its flags may forbid what a plan made here would do.
type idlePlans []uint64

// atRest needs three plans, because the second may have begun before the first was seen.
func (idle *idlePlans) atRest(planners *client.Planners) bool {
	moving := !planners.Active()
	for purpose := Repair; purpose <= Scatter; purpose++ {
		moving = moving || slices.ContainsFunc(planners.Plan.Moves, func(n client.RegionCount) bool { return n.Why == purpose.String() })
	}
	if *idle = slices.Compact(append(*idle, planners.Plan.Number)); moving {
		*idle = nil
	}
	return len(*idle) >= 3
}

// splitAt orders one split of each region that has some of the keys inside it. It returns the keys that did not start a region before.
func splitAt(ctx context.Context, c *client.Client, cuts [][]byte) (left [][]byte, _ error) {
	if len(cuts) == 0 {
		return nil, nil
	}
	var orders []client.Order
	for span, err := range c.Scan(ctx, region.Range{Start: cuts[0]}, region.Filter{}) {
		if err != nil {
			return nil, err
		}
		first := len(left)
		for ; len(cuts) > 0 && span.Range.EndsAfter(cuts[0]); cuts = cuts[1:] {
			if !bytes.Equal(cuts[0], span.Range.Start) {
				left = append(left, cuts[0])
			}
		}
		if len(left) > first && !span.IsGap() && len(orders) < ordersPerCall {
			orders = append(orders, client.Order{Region: span.Clone(), Purpose: Scatter.String(), Steps: []client.Step{splitStep(left[first:])}})
		}
		if len(cuts) == 0 {
			break
		}
	}
	added, err := c.AddPlannedOrders(ctx, client.PlanBasis{}, orders)
	for _, a := range added {
		var ended client.Order
		if a.Err == nil {
			ended, a.Err = c.AwaitOrder(ctx, a.ID)
		}
		if ended.Outcome == client.OrderDeclined {
			return nil, fmt.Errorf("a split was declined: %q", ended.Detail)
		}
		if a.Err != nil && !errors.Is(a.Err, client.ErrNotFound) && !errors.Is(a.Err, client.ErrOverloaded) {
			return nil, a.Err
		}
	}
	return left, err
}
