package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/ops/rebalance"
	"quarry.example/quarry/server/internal/sim/storeclient"
)

// shownRows is how many stores, and how many moves, a plan lists as text.
const shownRows = 10

type rebalanceCmd struct {
	clusterFlags
	rangeFlags
	Drain     []uint64      `placeholder:"STORE" positive:"" help:"Move away all that these stores lead in the range, instead of evening out the stores."`
	Tolerance float64       `default:"5" placeholder:"PERCENT" help:"How far a store may stay from the mean. Default: 5."`
	Silence   time.Duration `default:"1m" positive:"" help:"Leave out the stores that have not reported for this long."`
	MaxMoves  int           `default:"100000" positive:"" help:"End the plan at this many moves."`
	Apply     bool          `help:"Carry the plan out. The stores must be simulated ones."`
	Rate      float64       `default:"200" help:"Most moves a second."`
}

func (cmd *rebalanceCmd) Validate() error {
	switch {
	case !(cmd.Tolerance >= 0 && cmd.Tolerance <= 100):
		return errors.New("--tolerance is a percentage, from 0 to 100")
	case !(cmd.Rate > 0):
		return errors.New("--rate must be above 0")
	default:
		return nil
	}
}

func (cmd *rebalanceCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	options := rebalance.Options{Range: keys, Drain: cmd.Drain, Tolerance: cmd.Tolerance / 100, Silence: cmd.Silence, MaxMoves: cmd.MaxMoves}
	return cmd.withClient(env, func(c *client.Client) error {
		plan, err := rebalance.Make(ctx, c, options)
		if err != nil {
			return err
		}
		if err := env.Print(planResult(plan), func(w io.Writer) { cmd.describe(w, plan) }); err != nil || !cmd.Apply || len(plan.Moves) == 0 {
			return err
		}
		return cmd.apply(ctx, env, c, plan.Moves)
	})
}

func planResult(plan *rebalance.Plan) map[string]any {
	stores, moves := []map[string]any{}, []map[string]any{}
	for _, s := range plan.Stores {
		stores = append(stores, map[string]any{"id": jsonID(s.ID), "bytes_before": s.Before, "bytes_after": s.After, "silent": s.Silent})
	}
	for _, m := range plan.Moves {
		moves = append(moves, map[string]any{
			"region": jsonID(m.Region), "start": Key(m.Range.Start), "end": Key(m.Range.End), "from": jsonID(m.From), "to": jsonID(m.To), "bytes": m.Bytes,
		})
	}
	return map[string]any{"bytes": plan.Size.Bytes, "regions": plan.Size.Regions, "stores": stores, "moves": moves, "complete": !plan.Cut}
}

func (cmd *rebalanceCmd) describe(w io.Writer, plan *rebalance.Plan) {
	fmt.Fprintf(w, "The range holds %s in %s, on %s.\n\n",
		humanize.IBytes(plan.Size.Bytes), plural(plan.Size.Regions, "region"), plural(uint64(len(plan.Stores)), "store"))
	describeStores(w, plan.Stores)
	if len(plan.Moves) == 0 {
		fmt.Fprintln(w, "\nThere is nothing to move.")
		return
	}
	var bytes uint64
	fmt.Fprintln(w, "\nREGION\tFROM\tTO\tSIZE\tSTART\tEND")
	for i, m := range plan.Moves {
		bytes += m.Bytes
		if i < shownRows {
			start, end := keytext.Bounds(m.Range)
			fmt.Fprintf(w, "%d\t%d\t%d\t%s\t%s\t%s\n", m.Region, m.From, m.To, humanize.IBytes(m.Bytes), start, end)
		}
	}
	fmt.Fprintf(w, "\nThe plan is %s of %s in all; --json lists every one.\n", plural(uint64(len(plan.Moves)), "move"), humanize.IBytes(bytes))
	if plan.Cut {
		fmt.Fprintln(w, "It ends at --max-moves: run the command again afterwards.")
	}
	if !cmd.Apply {
		fmt.Fprintln(w, "Nothing has been moved. Add --apply to carry it out.")
	}
}

// describeStores lists the heaviest stores and the lightest.
func describeStores(w io.Writer, stores []rebalance.Store) {
	stores = slices.SortedStableFunc(slices.Values(stores), func(a, b rebalance.Store) int { return cmp.Compare(b.Before, a.Before) })
	fmt.Fprintln(w, "STORE\tLEADS\tAFTER\t")
	for i, s := range stores {
		note := ""
		if s.Silent {
			note = "silent"
		}
		switch {
		case i < shownRows/2 || i >= len(stores)-shownRows/2 || s.Draining:
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\n", s.ID, humanize.IBytes(s.Before), humanize.IBytes(s.After), note)
		case i == shownRows/2:
			fmt.Fprintln(w, "...\t\t\t")
		}
	}
}

func (cmd *rebalanceCmd) apply(ctx context.Context, env *Env, c *client.Client, moves []rebalance.Move) error {
	stores := storeclient.New(c, env.TLS)
	defer stores.Close()
	bar := progressbar.NewOptions(len(moves), progressbar.OptionSetWriter(env.Stderr), progressbar.OptionSetVisibility(!env.JSON),
		progressbar.OptionSetDescription("Moving"), progressbar.OptionShowCount(), progressbar.OptionThrottle(200*time.Millisecond),
		progressbar.OptionOnCompletion(func() { fmt.Fprintln(env.Stderr) }))
	outcome, err := rebalance.Apply(ctx, moves, cmd.Rate, func(ctx context.Context, m *rebalance.Move) error {
		ctx, cancel := context.WithTimeout(ctx, cmd.Timeout)
		defer cancel()
		return errors.Join(stores.Move(ctx, m.Range, m.To), bar.Add(1))
	})
	if err != nil {
		fmt.Fprintln(env.Stderr)
	}
	result := map[string]uint64{"moved": outcome.Moved, "moved_bytes": outcome.MovedBytes, "skipped": outcome.Skipped}
	return errors.Join(err, env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Moved %s of %s.\n", plural(outcome.Moved, "region"), humanize.IBytes(outcome.MovedBytes))
		if outcome.Skipped > 0 {
			fmt.Fprintf(w, "Skipped %s that had split or merged meanwhile.\n", count(outcome.Skipped))
		}
	}))
}
