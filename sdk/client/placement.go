package client

import (
	"context"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
)

// Placement is what the cluster has saved for its planners.
type Placement struct {
	// Rules is in order of name.
	Rules    []placement.Rule
	Settings placement.Settings
	// Revision rises whenever either changes.
	Revision uint64
	// LatelyReset says that a range was reset in the last 30 s, so stores may have yet to report its keys.
	LatelyReset bool
}

// Placement returns the placement rules and the planners' settings.
func (c *Client) Placement(ctx context.Context) (Placement, error) {
	response, err := unary(ctx, c, anyReplica, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.GetPlacement, new(quarryv1.GetPlacementRequest))
	p := Placement{Settings: wire.SettingsFromProto(response.GetSettings()), Revision: response.GetRevision(), LatelyReset: response.GetLatelyReset()}
	for _, rule := range response.GetRules() {
		p.Rules = append(p.Rules, wire.RuleFromProto(rule))
	}
	return p, err
}

// SaveRule adds a placement rule, or replaces the one of its name. It is ErrInvalid if the stores that are registered
// cannot meet it, or if some of its keys would have two rules that disagree.
func (c *Client) SaveRule(ctx context.Context, rule placement.Rule) error {
	return c.saveRule(ctx, &rule, false)
}

// SaveUnmetRule is SaveRule for a rule whose stores are yet to come.
func (c *Client) SaveUnmetRule(ctx context.Context, rule placement.Rule) error {
	return c.saveRule(ctx, &rule, true)
}

func (c *Client) saveRule(ctx context.Context, rule *placement.Rule, allowUnmet bool) error {
	if err := rule.Validate(); err != nil {
		return refusal.Invalid.If(err)
	}
	if err := c.refuseOldCluster(ctx); err != nil {
		return err
	}
	request := &quarryv1.SaveRuleRequest{Rule: wire.RuleToProto(rule), AllowUnmet: allowUnmet}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.SaveRule, request)
	return err
}

// DropRule deletes a placement rule. It is ErrInvalid if the other rules for its keys can be met only together with it.
func (c *Client) DropRule(ctx context.Context, name string) error {
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.DropRule, &quarryv1.DropRuleRequest{Name: name})
	return err
}

// ChangePlannerSettings saves the settings that are set, and keeps the others.
func (c *Client) ChangePlannerSettings(ctx context.Context, settings placement.Settings) error {
	return c.savePlannerSettings(ctx, &quarryv1.SavePlannerSettingsRequest{Settings: wire.SettingsToProto(settings)})
}

// SetPlannerSettings saves the settings that are set, and gives the others their defaults.
func (c *Client) SetPlannerSettings(ctx context.Context, settings placement.Settings) error {
	return c.savePlannerSettings(ctx, &quarryv1.SavePlannerSettingsRequest{Settings: wire.SettingsToProto(settings), Replace: true})
}

func (c *Client) savePlannerSettings(ctx context.Context, request *quarryv1.SavePlannerSettingsRequest) error {
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.SavePlannerSettings, request)
	return err
}

// Planner is one that is alive. The Active one has the lease, and the others stand by.
type Planner struct {
	Name   string
	Active bool
}

// MoveSummary counts the regions that a plan moves, by purpose, and those that it cannot, by cause.
type MoveSummary struct {
	Moves, HeldUp []RegionCount
	// Number differs from that of the plan before.
	Number uint64
}

// RegionCount is a number of regions, of which Example is one.
type RegionCount struct {
	Why              string
	Regions, Example uint64
}

// Planners is who plans, and what.
type Planners struct {
	Alive []Planner
	// Plan is the last of the active one.
	Plan MoveSummary
	// Revision is as in Placement.
	Revision uint64
	// EverRan says that some planner has had the lease.
	EverRan bool
}

// Active reports whether a planner has the lease.
func (p *Planners) Active() bool {
	return slices.ContainsFunc(p.Alive, func(p Planner) bool { return p.Active })
}

// Planners returns the planners that share the lease.
func (c *Client) Planners(ctx context.Context) (Planners, error) {
	response, err := unary(ctx, c, anyReplica, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.ListPlanners, new(quarryv1.ListPlannersRequest))
	convert := func(given []*quarryv1.MoveSummary_Count) (counts []RegionCount) {
		for _, n := range given {
			counts = append(counts, RegionCount{n.GetWhy(), n.GetRegions(), n.GetExample()})
		}
		return counts
	}
	plan := response.GetPlan()
	all := Planners{Plan: MoveSummary{convert(plan.GetMoves()), convert(plan.GetHeldUp()), plan.GetNumber()}, Revision: response.GetRevision(), EverRan: response.GetLeases() > 0}
	for _, p := range response.GetPlanners() {
		all.Alive = append(all.Alive, Planner{p.GetName(), p.GetActive()})
	}
	return all, err
}

// RenewPlannerLease says that a planner is alive, and returns the number of its lease, or 0 if it is to stand by. session is
// a random number for each run. A lease ends after 4 s of uptime without this call, and its number is never given again.
func (c *Client) RenewPlannerLease(ctx context.Context, session uint64, name string, plan MoveSummary) (lease uint64, err error) {
	convert := func(given []RegionCount) (counts []*quarryv1.MoveSummary_Count) {
		for _, n := range given {
			counts = append(counts, &quarryv1.MoveSummary_Count{Why: n.Why, Regions: n.Regions, Example: n.Example})
		}
		return counts
	}
	summary := &quarryv1.MoveSummary{Moves: convert(plan.Moves), HeldUp: convert(plan.HeldUp), Number: plan.Number}
	request := &quarryv1.RenewPlannerLeaseRequest{Session: session, Name: name, Plan: summary}
	response, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.RenewPlannerLease, request)
	return response.GetLease(), err
}

// ReleasePlannerLease says that a planner is stopping, so that another can take over at once.
func (c *Client) ReleasePlannerLease(ctx context.Context, session uint64) error {
	request := &quarryv1.RenewPlannerLeaseRequest{Session: session, Release: true}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.RenewPlannerLease, request)
	return err
}

// PlanBasis is what a plan was made under: a lease, or 0 for none, and a Placement's revision.
type PlanBasis struct{ Lease, Revision uint64 }

// AddPlannedOrders is AddOrders for a planner. The call is ErrFenced if the lease has ended. An order is ErrNotFound if its
// region has another, or if it would leave fewer peers or regions and the revision has changed.
func (c *Client) AddPlannedOrders(ctx context.Context, plan PlanBasis, orders []Order) ([]AddedOrder, error) {
	return c.addInParts(ctx, &quarryv1.PlanBasis{Lease: plan.Lease, Revision: plan.Revision}, orders)
}

// CancelPlannedOrder is CancelOrder for a planner. It is ErrFenced if the lease has ended.
func (c *Client) CancelPlannedOrder(ctx context.Context, plan PlanBasis, id uint64) error {
	request := &quarryv1.CancelOrderRequest{Id: id, Plan: &quarryv1.PlanBasis{Lease: plan.Lease}}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewStoreServiceClient, quarryv1.StoreServiceClient.CancelOrder, request)
	return err
}
