package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/rebalance"
)

type rebalanceCmd struct {
	clusterFlags
	rangeFlags
	Peers      uint          `placeholder:"N" help:"How many peers each region should have. Default: as many as most have, but none loses one."`
	Spread     []string      `placeholder:"LABEL" help:"Spread each region's peers over the values of these labels, the widest first, or with \"\" over none. Default: zone, if any store has one."`
	Tolerance  float64       `default:"5" placeholder:"PERCENT" help:"How far a store may stay from the mean. Default: 5."`
	Silence    time.Duration `default:"5m" positive:"" help:"Replace the peers of a store that has been down for this long."`
	MaxLost    float64       `default:"10" placeholder:"PERCENT" help:"Hold those repairs back while more of the stores are down. Default: 10."`
	SplitAbove anySize       `default:"1GiB" placeholder:"SIZE" help:"Split larger regions; 0 splits none. Default: 1GiB."`
	MergeBelow anySize       `default:"16MiB" placeholder:"SIZE" help:"Merge neighbours that are smaller together; 0 merges none. Default: 16MiB."`
	Drain      []uint64      `placeholder:"STORE" positive:"" help:"Plan only to empty these stores. \"quarry store drain\" marks one for every plan."`
	MaxMoves   int           `default:"100000" positive:"" help:"End the plan at this many moves."`
	Why        uint64        `placeholder:"REGION" env:"-" help:"Only say what is planned for this region, or why nothing is."`

	Apply       bool    `help:"Carry the plan out."`
	KeepRunning bool    `help:"With --apply: go on planning and carrying out, until stopped."`
	Rate        float64 `default:"200" help:"Most moves a second."`
	StoreLimit  anySize `default:"1GiB" placeholder:"SIZE" help:"Most that one store may be sending or receiving at once. Default: 1GiB."`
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
	case !(cmd.Tolerance >= 0 && cmd.Tolerance <= 100):
		return errors.New("--tolerance is a percentage, from 0 to 100")
	case !(cmd.MaxLost >= 0 && cmd.MaxLost <= 100):
		return errors.New("--max-lost is a percentage, from 0 to 100")
	case !(cmd.Rate > 0):
		return errors.New("--rate must be above 0")
	case cmd.Peers >= region.MaxPeers:
		return fmt.Errorf("--peers is at most %d, since a move takes one more", region.MaxPeers-1)
	case cmd.KeepRunning && !cmd.Apply:
		return errors.New("--keep-running carries plans out, so it needs --apply")
	case cmd.Why != 0 && cmd.Apply:
		return errors.New("--why changes nothing, so leave out --apply")
	default:
		return nil
	}
}

func (cmd *rebalanceCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	for i, label := range cmd.Spread {
		cmd.Spread[i] = strings.TrimSpace(label)
	}
	options := rebalance.Options{
		Range: keys, Drain: cmd.Drain, Peers: int(cmd.Peers), Spread: cmd.Spread, Tolerance: cmd.Tolerance / 100, LostAfter: cmd.Silence, MaxLost: cmd.MaxLost / 100,
		SplitAbove: uint64(cmd.SplitAbove), MergeBelow: uint64(cmd.MergeBelow), MaxMoves: cmd.MaxMoves,
	}
	limits := rebalance.Limits{StoreBytes: uint64(cmd.StoreLimit), PerSecond: cmd.Rate}
	return cmd.withClient(env, func(c *client.Client) error {
		if cmd.KeepRunning {
			return rebalance.Run(ctx, c, options, limits, env.Logger)
		}
		plan, err := rebalance.Make(ctx, c, options)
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
			err = applyPlan(ctx, env, c, plan, limits)
		}
		for _, b := range plan.DrainBlocked {
			err = errors.Join(err, fmt.Errorf("a drain is held up by %s, such as %d, where %s", plural(b.Regions, "region"), b.Example, b.Obstacle))
		}
		return err
	})
}

func applyPlan(ctx context.Context, env *Env, c *client.Client, plan *rebalance.Plan, limits rebalance.Limits) error {
	bar := progressbar.NewOptions(len(plan.Moves), progressbar.OptionSetWriter(env.Stderr), progressbar.OptionSetVisibility(!env.JSON && len(plan.Moves) > 0),
		progressbar.OptionSetDescription("Moving"), progressbar.OptionShowCount(), progressbar.OptionThrottle(200*time.Millisecond),
		progressbar.OptionOnCompletion(func() { fmt.Fprintln(env.Stderr) }))
	outcome, err := rebalance.Apply(ctx, c, plan, limits, func(o rebalance.Outcome) { _ = bar.Set64(int64(o.Moved + o.Skipped + o.Declined)) })
	if err != nil || outcome.Left > 0 {
		fmt.Fprintln(env.Stderr)
	}
	if outcome.Declined > 0 {
		err = errors.Join(err, fmt.Errorf("%s could not be made; the last cause: %s", plural(outcome.Declined, "move"), text(outcome.Cause)))
	}
	if outcome.Left > 0 {
		err = errors.Join(err, fmt.Errorf("a store came, went or was marked, with %s left: run the command again", plural(outcome.Left, "move")))
	}
	result := map[string]uint64{"moved": outcome.Moved, "moved_bytes": outcome.MovedBytes, "skipped": outcome.Skipped, "declined": outcome.Declined, "left": outcome.Left}
	return errors.Join(err, env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Moved %s, copying %s.\n", plural(outcome.Moved, "region"), humanize.IBytes(outcome.MovedBytes))
		if outcome.Skipped > 0 {
			fmt.Fprintf(w, "Skipped %s that had changed meanwhile.\n", count(outcome.Skipped))
		}
	}))
}
