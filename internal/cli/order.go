package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/planner"
)

type orderCmd struct {
	List       orderListCmd       `cmd:"" help:"List the pending orders and what each waits for, or the last that ended."`
	Split      orderSplitCmd      `cmd:"" help:"Split a region at keys, or in the middle."`
	Merge      orderMergeCmd      `cmd:"" help:"Merge a region into its neighbour, first moving it to that one's stores."`
	Move       orderMoveCmd       `cmd:"" help:"Replace one of a region's peers by another store."`
	Transfer   orderTransferCmd   `cmd:"" help:"Make one of a region's peers its leader."`
	AddPeer    orderAddPeerCmd    `cmd:"" help:"Give a region one more peer, which may be one of its learners."`
	RemovePeer orderRemovePeerCmd `cmd:"" help:"Drop one of a region's peers or learners."`
	Cancel     orderCancelCmd     `cmd:"" help:"Cancel an order, as far as it has not been carried out."`
}

type orderListCmd struct {
	clusterFlags
	Ended bool `help:"List those that have ended, the latest first."`
	Limit uint `default:"50" help:"Most rows to list; 0 lists them all."`
}

func (cmd *orderListCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClock(ctx, env, func(c *client.Client, agreed clusterClock) (err error) {
		var orders []client.Order
		if cmd.Ended {
			orders, err = c.EndedOrders(ctx, 0)
			slices.Reverse(orders)
		} else {
			orders, err = c.Orders(ctx)
		}
		if err != nil {
			return err
		}
		if cmd.Limit > 0 && uint(len(orders)) > cmd.Limit {
			defer fmt.Fprintf(env.Stderr, "There are %s in all: --limit 0 lists them.\n", count(uint64(len(orders))))
			orders = orders[:cmd.Limit]
		}
		return printRows(env, "ORDER\tREGION\tSTORE\tSTEP\tPURPOSE\tADDED\tSTATE", orders, orderResult, func(w io.Writer, o *client.Order) {
			fmt.Fprintf(w, "%d\t%d\t%d\t%s\t%s\t%s\t%s\n", o.ID, o.Region.ID, o.Store, describeStep(o), text(cmp.Or(o.Purpose, "-")), agreed.ago(o.Added), describeOutcome(o))
		})
	})
}

func orderResult(o *client.Order) any {
	var steps []map[string]any
	for _, s := range o.Steps {
		keys := []Key{}
		for _, key := range s.Keys {
			keys = append(keys, key)
		}
		steps = append(steps, map[string]any{"kind": s.Kind.String(), "store": jsonID(s.Store), "leaving": jsonID(s.Leaving), "keys": keys})
	}
	return map[string]any{
		"id": jsonID(o.ID), "region": jsonID(o.Region.ID), "other": jsonID(o.Other.ID), "store": jsonID(o.Store), "steps": steps, "step": o.Index,
		"added": o.Added.UTC(), "cancelled": o.Cancelled, "outcome": o.Outcome.String(), "detail": o.Detail, "purpose": o.Purpose,
	}
}

func describeStep(o *client.Order) string {
	words := o.Step().Kind.String()
	if o.Step().Store != 0 {
		words += fmt.Sprint(" ", o.Step().Store)
	}
	if o.Step().Leaving != 0 {
		words += fmt.Sprint(" for ", o.Step().Leaving)
	}
	if len(o.Steps) > 1 {
		words += fmt.Sprintf(" (%d of %d)", o.Index+1, len(o.Steps))
	}
	return words
}

func describeOutcome(o *client.Order) string {
	if o.Outcome == client.OrderPending {
		return "waits for " + o.Detail
	}
	return strings.TrimSuffix(o.Outcome.String()+": "+text(o.Detail), ": ")
}

// orderFlags are for the commands that add an order.
type orderFlags struct {
	clusterFlags
	Region uint64 `arg:"" help:"The region's ID, as \"quarry locate\" gives it."`
	NoWait bool   `help:"Return once the order is saved. Otherwise wait up to --timeout for it to end."`
}

// add fills in an order for the region as it stands, and saves it.
func (f *orderFlags) add(ctx context.Context, env *Env, fill func(*client.Client, *client.Order) error) error {
	return f.withClient(env, func(c *client.Client) error {
		span, err := findRegion(ctx, c, f.Region)
		if err != nil {
			return err
		}
		order := client.Order{Region: span.Region}
		if err := fill(c, &order); err != nil {
			return err
		}
		if order.ID, err = c.AddOrder(ctx, order); err != nil {
			return err
		}
		if f.NoWait {
			return env.Print(map[string]jsonID{"id": jsonID(order.ID)}, func(w io.Writer) { fmt.Fprintf(w, "Order %d is saved.\n", order.ID) })
		}
		ctx, cancel := context.WithTimeout(ctx, f.Timeout)
		defer cancel()
		ended, err := c.AwaitOrder(ctx, order.ID)
		if err != nil {
			return fmt.Errorf(`order %d is saved, and "quarry order list" follows it: %w`, order.ID, err)
		}
		if ended.Outcome != client.OrderDone {
			return fmt.Errorf("order %d is %s", order.ID, describeOutcome(&ended))
		}
		return env.Print(orderResult(&ended), func(w io.Writer) { fmt.Fprintf(w, "Order %d is done.\n", order.ID) })
	})
}

func (f *orderFlags) addStep(ctx context.Context, env *Env, step client.Step) error {
	return f.add(ctx, env, func(_ *client.Client, o *client.Order) error {
		o.Steps = []client.Step{step}
		return nil
	})
}

type orderSplitCmd struct {
	orderFlags
	Keys []Key `arg:"" optional:"" sep:"none" help:"The first keys of the new regions."`
}

func (cmd *orderSplitCmd) Run(ctx context.Context, env *Env) error {
	step := client.Step{Kind: client.Split}
	for _, key := range slices.SortedFunc(slices.Values(cmd.Keys), slices.Compare) {
		step.Keys = append(step.Keys, key)
	}
	return cmd.addStep(ctx, env, step)
}

type orderMergeCmd struct {
	orderFlags
	Neighbour uint64 `arg:"" help:"The ID of the region before or after it."`
}

func (cmd *orderMergeCmd) Run(ctx context.Context, env *Env) error {
	return cmd.add(ctx, env, func(c *client.Client, o *client.Order) error {
		other, err := findRegion(ctx, c, cmd.Neighbour)
		if err != nil {
			return err
		}
		stores, err := c.Stores(ctx)
		o.Other, o.Steps = other.Region, append(planner.Steps(&o.Region, other.Peers, other.Leader, stores), client.Step{Kind: client.Merge})
		return err
	})
}

type orderMoveCmd struct {
	orderFlags
	From uint64 `arg:"" help:"The peer that is to go."`
	To   uint64 `arg:"" help:"The store that takes its place, as the leader too."`
}

func (cmd *orderMoveCmd) Run(ctx context.Context, env *Env) error {
	return cmd.add(ctx, env, func(c *client.Client, o *client.Order) error {
		stores, err := c.Stores(ctx)
		if err == nil {
			o.Steps, err = cmd.steps(&o.Region, stores)
		}
		return err
	})
}

func (cmd *orderMoveCmd) steps(r *region.Region, stores []client.Store) ([]client.Step, error) {
	peers, leader := slices.Clone(r.Peers), r.Leader
	at := slices.Index(peers, cmd.From)
	if at < 0 || slices.Contains(peers, cmd.To) {
		return nil, errors.New("the first store must be among the region's peers, and the second not: they are " + list(peers))
	}
	if peers[at] = cmd.To; leader == cmd.From {
		leader = cmd.To
	}
	return planner.Steps(r, peers, leader, stores), nil
}

type orderStoreArguments struct {
	orderFlags
	Store uint64 `arg:"" help:"The store."`
}

type (
	orderTransferCmd   struct{ orderStoreArguments }
	orderAddPeerCmd    struct{ orderStoreArguments }
	orderRemovePeerCmd struct{ orderStoreArguments }
)

func (cmd *orderTransferCmd) Run(ctx context.Context, env *Env) error {
	return cmd.addStep(ctx, env, client.Step{Kind: client.TransferLeader, Store: cmd.Store})
}

func (cmd *orderAddPeerCmd) Run(ctx context.Context, env *Env) error {
	return cmd.add(ctx, env, func(c *client.Client, o *client.Order) error {
		// The step itself is allowed there, since a move begins with it.
		status, err := c.SurveyStatus(ctx)
		if err == nil && status.HasClaims && cmd.Store != o.Region.Leader {
			err = fmt.Errorf("the stores keep one copy of each region, so store %d would get none of its data: to move it there, run `quarry order move %d %d %d`",
				cmd.Store, o.Region.ID, o.Region.Leader, cmd.Store)
		}
		if err == nil && !slices.Contains(o.Region.Peers, cmd.Store) {
			err = checkPeerWouldStay(ctx, c, &o.Region)
		}
		o.Steps = []client.Step{{Kind: client.AddPeer, Store: cmd.Store}}
		return err
	})
}

// checkPeerWouldStay refuses one more peer than a running planner's rule allows, unless it can stand in for one that lags.
func checkPeerWouldStay(ctx context.Context, c *client.Client, r *region.Region) error {
	planners, plannersErr := c.Planners(ctx)
	saved, err := c.Placement(ctx)
	if err = cmp.Or(plannersErr, err); err != nil || !planners.Active() || len(r.Lagging()) > 0 {
		return err
	}
	rules := placement.NewIndex(saved.Rules)
	first, end := rules.Find(r.Range)
	if wanted := rules[first].Peers; end == first+1 && wanted != 0 && len(r.Peers) >= wanted {
		return fmt.Errorf("a rule gives region %d only %d peers, so the planner would drop one again: "+
			"give its keys more with `quarry rule set`, or replace a peer with `quarry order move`", r.ID, wanted)
	}
	return nil
}

func (cmd *orderRemovePeerCmd) Run(ctx context.Context, env *Env) error {
	return cmd.addStep(ctx, env, client.Step{Kind: client.RemovePeer, Store: cmd.Store})
}

type orderCancelCmd struct {
	clusterFlags
	ID uint64 `arg:"" help:"The order, as \"quarry order list\" numbers it."`
}

func (cmd *orderCancelCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		if err := c.CancelOrder(ctx, cmd.ID); err != nil {
			return err
		}
		return env.Print(map[string]jsonID{"id": jsonID(cmd.ID)}, func(w io.Writer) {
			fmt.Fprintf(w, "Order %d is cancelled. A step that its store has begun may still finish.\n", cmd.ID)
		})
	})
}
