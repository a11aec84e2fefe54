package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
)

type plannerCmd struct {
	Show plannerShowCmd `cmd:"" default:"withargs" help:"List the planners, what the active one is doing, and their saved settings."`
	Set  plannerSetCmd  `cmd:"" help:"Save settings for every planner. Those that are running take them up at once."`
}

// settingFlags are nil unless they are given.
type settingFlags struct {
	Tolerance  *float64       `placeholder:"PERCENT" help:"How far a store may stay from the mean. Unless saved: 5."`
	Silence    *time.Duration `placeholder:"DURATION" positive:"" help:"Replace a peer that has been down or lagging for this long. Unless saved: 5m."`
	MaxLost    *float64       `placeholder:"PERCENT" help:"Hold those repairs back while more of the stores are down. Unless saved: 10."`
	SplitAbove *anySize       `placeholder:"SIZE" help:"Split larger regions; 0 splits none. Unless saved: 1GiB."`
	MergeBelow *anySize       `placeholder:"SIZE" help:"Merge neighbours that are smaller together; 0 merges none. Unless saved: 16MiB."`
	HotAbove   *uint64        `placeholder:"N" help:"Cool a store only if it serves more requests a second; 0 cools none. Unless saved: 100."`
	MaxMoves   *uint32        `placeholder:"N" positive:"" help:"End a plan at this many moves. Unless saved: 100000."`
	Rate       *float64       `placeholder:"N" help:"Most moves a second. Unless saved: 200."`
	StoreLimit *anySize       `placeholder:"SIZE" help:"Most that one store may be sending or receiving at once. Unless saved: 1GiB."`
}

func (f *settingFlags) settings() placement.Settings {
	return placement.Settings{
		Tolerance: f.Tolerance, Silence: f.Silence, MaxLost: f.MaxLost, SplitAbove: (*uint64)(f.SplitAbove), MergeBelow: (*uint64)(f.MergeBelow),
		HotAbove: f.HotAbove, MaxMoves: f.MaxMoves, Rate: f.Rate, StoreLimit: (*uint64)(f.StoreLimit),
	}
}

type plannerSetCmd struct {
	clusterFlags
	settingFlags
	Reset bool `env:"-" help:"Give the other settings their defaults."`
}

func (cmd *plannerSetCmd) Validate() error { return cmd.settings().Validate() }

func (cmd *plannerSetCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error {
		save := c.ChangePlannerSettings
		if cmd.Reset {
			save = c.SetPlannerSettings
		}
		if err := save(ctx, cmd.settings()); err != nil {
			return err
		}
		return showPlanners(ctx, env, c)
	})
}

type plannerShowCmd struct{ clusterFlags }

func (cmd *plannerShowCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClient(env, func(c *client.Client) error { return showPlanners(ctx, env, c) })
}

func showPlanners(ctx context.Context, env *Env, c *client.Client) error {
	all, err := c.Planners(ctx)
	if err != nil {
		return err
	}
	saved, err := c.Placement(ctx)
	if err != nil {
		return err
	}
	s, planners := saved.Settings.OrDefaults(), []map[string]any{}
	for _, p := range all.Alive {
		planners = append(planners, map[string]any{"name": p.Name, "active": p.Active})
	}
	settings := map[string]any{
		"tolerance": s.Tolerance, "silence": s.Silence.String(), "max_lost": s.MaxLost, "split_above": s.SplitAbove, "merge_below": s.MergeBelow,
		"hot_above": s.HotAbove, "max_moves": s.MaxMoves, "rate": s.Rate, "store_limit": s.StoreLimit,
	}
	result := map[string]any{"planners": planners, "moves": countsResult(all.Plan.Moves), "blocked": countsResult(all.Plan.HeldUp), "settings": settings}
	return env.Print(result, func(w io.Writer) {
		if len(all.Alive) == 0 {
			fmt.Fprintln(w, noPlanner)
		}
		for _, p := range all.Alive {
			fmt.Fprintf(w, "%s: %s\n", map[bool]string{true: "Active", false: "Standing by"}[p.Active], text(p.Name))
		}
		for _, n := range all.Plan.Moves {
			fmt.Fprintf(w, "Planned: %s (%s).\n", plural(n.Regions, "move"), text(n.Why))
		}
		for _, n := range all.Plan.HeldUp {
			fmt.Fprintf(w, "Held up: %s, such as %d, where %s.\n", plural(n.Regions, "region"), n.Example, text(n.Why))
		}
		fmt.Fprintf(w, "Saved settings, which a planner's own flags override:\n  "+
			"--tolerance %g --silence %v --max-lost %g --split-above %q --merge-below %q --hot-above %d --max-moves %d --rate %g --store-limit %q\n",
			*s.Tolerance, *s.Silence, *s.MaxLost, humanize.IBytes(*s.SplitAbove), humanize.IBytes(*s.MergeBelow), *s.HotAbove, *s.MaxMoves, *s.Rate, humanize.IBytes(*s.StoreLimit))
	})
}

const noPlanner = `No planner is running: "quarry rebalance --apply --keep-running" starts one.`

func countsResult(counts []client.RegionCount) []map[string]any {
	result := []map[string]any{}
	for _, n := range counts {
		result = append(result, map[string]any{"why": n.Why, "regions": n.Regions, "example": jsonID(n.Example)})
	}
	return result
}
