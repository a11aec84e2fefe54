package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/planner"
)

type rebalanceCmd struct {
	clusterFlags
	rangeFlags
	Peers  uint     `placeholder:"N" help:"How many peers each region should have where no other rule says. --apply saves it in the rule +default. Default: what that has, or the map makes evident."`
	Spread []string `placeholder:"LABEL" help:"Where no rule says, spread each region's peers over the values of these labels, the widest first, or with \"\" over none. --apply saves it too. Default: zone, if any store has one."`
	Drain  []uint64 `placeholder:"STORE" positive:"" help:"Plan only to empty these stores. \"quarry store drain\" marks one for every plan."`
	Why    uint64   `placeholder:"REGION" env:"-" help:"Only say what is planned for this region, or why nothing is."`

	Apply       bool `help:"Carry the plan out."`
	KeepRunning bool `help:"With --apply: go on planning and carrying out, until stopped."`
	settingFlags
}

// anySize is a byteSize with no lower limit.
type anySize uint64

func (b *anySize) UnmarshalText(typed []byte) error {
	size, err := parseBytes(string(typed))
	if err != nil {
		return fmt.Errorf("%q is not a size such as 64MiB or 1.5GiB", typed)
	}
	*b = anySize(size)
	return nil
}

func (cmd *rebalanceCmd) Validate() error {
	switch {
	case cmd.Peers >= region.MaxPeers:
		return fmt.Errorf("--peers is at most %d, since a move takes one more", region.MaxPeers-1)
	case cmd.KeepRunning && !cmd.Apply:
		return errors.New("--keep-running carries plans out, so it needs --apply")
	case cmd.Why != 0 && cmd.Apply:
		return errors.New("--why changes nothing, so leave out --apply")
	default:
		return cmd.settings().Validate()
	}
}

func (cmd *rebalanceCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	options := planner.Options{Range: keys, Drain: cmd.Drain, Peers: int(cmd.Peers), Spread: trimmed(cmd.Spread), SaveDefault: cmd.Apply, Given: new(cmd.settings())}
	env.patient = env.patient || cmd.KeepRunning
	cmd.partOfCluster = true
	return cmd.withClient(env, func(c *client.Client) error {
		if cmd.KeepRunning {
			return planner.Run(ctx, c, options, env.Logger)
		}
		plan, err := planner.Make(ctx, c, options)
		if err != nil {
			return err
		}
		if cmd.Why != 0 {
			return explainRegion(env, plan, cmd.Why)
		}
		if err := cmd.print(ctx, env, c, plan); err != nil || !cmd.Apply {
			return err
		}
		if len(plan.Moves)+len(plan.Stuck) > 0 {
			err = applyPlan(ctx, env, c, plan)
		}
		for _, b := range plan.DrainBlocked {
			err = errors.Join(err, fmt.Errorf("a drain is held up by %s, such as %d, where %s", plural(b.Regions, "region"), b.Example, b.Obstacle))
		}
		return err
	})
}

func applyPlan(ctx context.Context, env *Env, c *client.Client, plan *planner.Plan) error {
	bar := progressbar.NewOptions(len(plan.Moves), progressbar.OptionSetWriter(env.Stderr), progressbar.OptionSetVisibility(!env.JSON && len(plan.Moves) > 0),
		progressbar.OptionSetDescription("Moving"), progressbar.OptionShowCount(), progressbar.OptionThrottle(200*time.Millisecond),
		progressbar.OptionOnCompletion(func() { fmt.Fprintln(env.Stderr) }))
	outcome, err := planner.Apply(ctx, c, plan, plan.Limits, func(o planner.Outcome) { _ = bar.Set64(int64(o.Moved + o.Skipped + o.Declined)) })
	if err != nil || outcome.Left > 0 {
		fmt.Fprintln(env.Stderr)
	}
	if outcome.Declined > 0 {
		err = errors.Join(err, fmt.Errorf("%s could not be made; the last cause: %s", plural(outcome.Declined, "move"), text(outcome.Cause)))
	}
	if outcome.Left > 0 {
		err = errors.Join(err, fmt.Errorf("a store came, went or was marked, or a rule or setting changed, with %s left: run the command again", plural(outcome.Left, "move")))
	}
	result := map[string]uint64{"moved": outcome.Moved, "moved_bytes": outcome.MovedBytes, "skipped": outcome.Skipped, "declined": outcome.Declined, "left": outcome.Left}
	return errors.Join(err, env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Moved %s, copying %s.\n", plural(outcome.Moved, "region"), humanize.IBytes(outcome.MovedBytes))
		if outcome.Skipped > 0 {
			fmt.Fprintf(w, "Skipped %s that had changed meanwhile.\n", count(outcome.Skipped))
		}
	}))
}
