package health

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/planner"
)

const (
	// StuckAfter is how long an order may be pending.
	StuckAfter = 10 * time.Minute
	// A store is nearly full within its last fullParts-th. A planner fills none into its last tenth.
	fullParts = 20
)

// Placement is how the regions are placed, and what is being done about that.
type Placement struct {
	Risk     *quarryv1.GetRiskResponse
	Loads    []*quarryv1.StoreLoad
	Orders   []client.Order
	Planners client.Planners

	clockOffset time.Duration
}

func (o *Observer) placement(ctx context.Context) (*Placement, error) {
	var p Placement
	var asking errgroup.Group
	asking.Go(func() (err error) { p.Risk, err = o.Client.Risk(ctx); return err })
	asking.Go(func() (err error) { p.Orders, err = o.Client.Orders(ctx); return err })
	asking.Go(func() (err error) { p.Planners, err = o.Client.Planners(ctx); return err })
	asking.Go(func() error {
		load, err := o.Client.Load(ctx, new(quarryv1.GetLoadRequest))
		p.Loads = load.GetStores()
		return err
	})
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return &p, nil
}

// RegionsAtRisk counts them by kind. It is nil if that is unknown.
func (p *Placement) RegionsAtRisk() map[string]uint64 {
	if p == nil || p.Risk.GetCounting() {
		return nil
	}
	r := p.Risk
	return map[string]uint64{
		"lacking_copies": r.GetLackingCopies().GetRegions(), "last_copy": r.GetLastCopy().GetRegions(), "no_majority": r.GetNoMajority().GetRegions(),
		"lagging": r.GetLagging().GetRegions(), "breaking_rules": r.GetBreakingRules().GetRegions(),
	}
}

// StuckOrders returns those that have been pending for too long.
func (p *Placement) StuckOrders() []client.Order {
	return slices.DeleteFunc(slices.Clone(p.Orders), func(o client.Order) bool { return time.Since(o.Added)+p.clockOffset < StuckAfter })
}

// SlowStores returns those that say so.
func (p *Placement) SlowStores() (ids []uint64) {
	for _, load := range p.Loads {
		if load.GetSlow() {
			ids = append(ids, load.GetStore())
		}
	}
	return ids
}

// FullStores returns those that are nearly full.
func (seen Observation) FullStores() (ids []uint64) {
	for _, s := range seen.Stores {
		if s.NearlyFull() {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// NearlyFull reports whether under 5% of the store's disk is free.
func (s Store) NearlyFull() bool { return s.Available < s.Capacity/fullParts }

// NeedsPlanner reports whether there is work that only a planner does, and none is at it. One that applies a single plan has no lease, but has orders.
func (seen Observation) NeedsPlanner() bool {
	p := seen.Placement
	work := p.Risk.GetLackingCopies().GetRegions() > p.Risk.GetNoMajority().GetRegions() || p.Risk.GetBreakingRules().GetRegions() > 0 ||
		slices.ContainsFunc(seen.Stores, func(s Store) bool { return s.Draining && s.Total.PeerRegions > 0 || s.Cordoned && s.Leads })
	return work && !p.Planners.Active() && len(p.Orders) == len(p.StuckOrders())
}

func (seen Observation) placementProblems() (problems []Problem) {
	if full := seen.FullStores(); len(full) > 0 {
		problems = append(problems, Stores.problem("These stores have under 5%% of their disk free: %s. Add stores, or make room.", StoreList(full)))
	}
	p := seen.Placement
	if p == nil {
		return problems
	}
	if p.Risk.GetCounting() {
		problems = append(problems, Regions.problem("Whether regions are at risk is not known yet: they are still being counted."))
	}
	for _, kind := range []struct {
		count        *quarryv1.GetRiskResponse_Count
		what, advice string
	}{
		{p.Risk.GetUnconfirmed(), "that no store has reported since the restore", "Their keys have no route. Start their stores. `quarry scan --silent 1h` lists them."},
		{p.Risk.GetNoMajority(), "with no majority of their peers on live stores", "Start the stores that are down, or if you have given them up, run `quarry survey`."},
		{p.Risk.GetLastCopy(), "down to one live copy, or none", "The loss of a disk can now lose data."},
		{p.Risk.GetLackingCopies(), "that lack copies", "`quarry rebalance` shows the repairs, and what holds them up."},
		{p.Risk.GetBreakingRules(), "that break a placement rule", "`quarry rebalance` shows the moves, and what holds them up."},
	} {
		if kind.count.GetRegions() > 0 {
			problems = append(problems, Regions.problem("Regions %s: %d, such as region %d. %s", kind.what, kind.count.GetRegions(), kind.count.GetExample(), kind.advice))
		}
	}
	if stuck := p.StuckOrders(); len(stuck) > 0 {
		problems = append(problems, Regions.problem("Orders pending for over %g minutes: %d, starting with order %d. `quarry order list` says what each waits for.",
			StuckAfter.Minutes(), len(stuck), stuck[0].ID))
	}
	for _, n := range p.Planners.Plan.HeldUp {
		if why, found := strings.CutPrefix(n.Why, planner.HoldsUpDrain); found && p.Planners.Active() {
			problems = append(problems, Regions.problem("Regions that hold up a drain: %d, such as region %d, where %s.", n.Regions, n.Example, why))
		}
	}
	if slow := p.SlowStores(); len(slow) > 0 {
		problems = append(problems, Stores.problem("These stores say that they are slow: %s. Look at their disks.", StoreList(slow)))
	}
	if seen.NeedsPlanner() {
		problems = append(problems, Regions.problem("Regions are waiting to be moved, and no planner is running. Start `quarry rebalance --apply --keep-running`."))
	}
	return problems
}
