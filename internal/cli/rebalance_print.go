package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/planner"
)

// shownRows is how many stores, and how many moves, a plan lists as text.
const shownRows = 10

func (cmd *rebalanceCmd) print(ctx context.Context, env *Env, c *client.Client, plan *planner.Plan) error {
	shown := plan.Moves
	if !env.JSON {
		shown = shown[:min(len(shown), shownRows)]
	}
	ranges, err := rangesOf(ctx, c, shown)
	if err != nil {
		return err
	}
	return env.Print(planResult(plan, ranges), func(w io.Writer) { cmd.describe(w, plan, ranges) })
}

// rangesOf looks up the keys of moves' regions, which a plan does not keep.
func rangesOf(ctx context.Context, c *client.Client, moves []planner.Move) (ranges []region.Range, err error) {
	// The answer fits in a message, however long the keys.
	const batch = 256
	for moves := range slices.Chunk(moves, batch) {
		queries := make([]region.Query, len(moves))
		for i := range moves {
			queries[i] = region.Query{By: region.ByID, ID: moves[i].Region}
		}
		spans, err := c.Lookup(ctx, queries)
		if err != nil {
			return nil, err
		}
		for i := range spans {
			ranges = append(ranges, spans[i].Range)
		}
	}
	return ranges, nil
}

func planResult(plan *planner.Plan, ranges []region.Range) map[string]any {
	stores, moves, blocked := []map[string]any{}, []map[string]any{}, []map[string]any{}
	for _, s := range plan.Stores {
		stores = append(stores, map[string]any{
			"id": jsonID(s.ID), "bytes_before": s.Led, "bytes_after": s.LedAfter, "held_bytes_before": s.Held, "held_bytes_after": s.HeldAfter, "silent": s.Down,
		})
	}
	for i, keys := range ranges {
		m := &plan.Moves[i]
		moves = append(moves, map[string]any{
			"region": jsonID(m.Region), "start": Key(keys.Start), "end": Key(keys.End), "from": jsonID(m.From), "to": jsonID(m.To), "bytes": m.Bytes,
			"purpose": m.Purpose.String(), "peers": idsInJSON(m.Peers), "leader": jsonID(m.Leader), "other": jsonID(m.Other),
		})
	}
	for _, b := range plan.Blocked {
		blocked = append(blocked, map[string]any{"why": b.Obstacle.String(), "regions": b.Regions, "example": jsonID(b.Example)})
	}
	return map[string]any{"bytes": plan.Bytes, "regions": plan.Regions, "stores": stores, "moves": moves, "blocked": blocked, "complete": !plan.Cut}
}

func (cmd *rebalanceCmd) describe(w io.Writer, plan *planner.Plan, ranges []region.Range) {
	peers := plural(uint64(plan.Peers), "peer")
	if plan.Rules > 0 && plan.Peers == 0 {
		peers = "the peers that its rule asks for"
	} else if plan.Rules > 0 {
		peers += ", unless a rule says otherwise"
	}
	fmt.Fprintf(w, "The range holds %s in %s, on %s. Each is to have %s.\n\n",
		humanize.IBytes(plan.Bytes), plural(plan.Regions, "region"), plural(uint64(len(plan.Stores)), "store"), peers)
	describeStores(w, plan.Stores)
	for _, b := range plan.Blocked {
		fmt.Fprintf(w, "\nHeld up: %s, such as %d, where %s.\n", plural(b.Regions, "region"), b.Example, b.Obstacle)
	}
	if len(plan.Moves) == 0 {
		fmt.Fprintln(w, "\nThere is nothing to move.")
		return
	}
	fmt.Fprintln(w, "\nREGION\tPURPOSE\tFROM\tTO\tSIZE\tSTART\tEND")
	for i, keys := range ranges {
		m := &plan.Moves[i]
		start, end := keytext.Bounds(keys)
		fmt.Fprintf(w, "%d\t%s\t%d\t%d\t%s\t%s\t%s\n", m.Region, m.Purpose, m.From, m.To, humanize.IBytes(m.Bytes), start, end)
	}
	fmt.Fprintf(w, "\nThe plan is %s, which copy %s in all; --json lists every one.\n", plural(uint64(len(plan.Moves)), "move"), humanize.IBytes(plan.CopiedBytes()))
	if plan.Cut {
		fmt.Fprintln(w, "It ends at --max-moves: run the command again afterwards.")
	}
	if !cmd.Apply {
		fmt.Fprintln(w, "Nothing has been moved. Add --apply to carry it out.")
	}
}

// describeStores lists the heaviest stores, the lightest and those that are draining.
func describeStores(w io.Writer, stores []planner.Store) {
	stores = slices.SortedStableFunc(slices.Values(stores), func(a, b planner.Store) int { return cmp.Compare(b.Held, a.Held) })
	fmt.Fprintln(w, "STORE\tSTATE\tHOLDS\tAFTER\tLEADS\tAFTER")
	for i, s := range stores {
		switch {
		case i < shownRows/2 || i >= len(stores)-shownRows/2 || s.Draining:
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\n", s.ID, describeState(&s.Store),
				humanize.IBytes(s.Held), humanize.IBytes(s.HeldAfter), humanize.IBytes(s.Led), humanize.IBytes(s.LedAfter))
		case i == shownRows/2:
			fmt.Fprintln(w, "...\t\t\t\t\t")
		}
	}
}

func explainRegion(env *Env, plan *planner.Plan, id uint64) error {
	move, obstacle, found := plan.Why(id)
	if !found {
		return fmt.Errorf("%w: the range has no region %d", client.ErrNotFound, id)
	}
	why := "stays: " + obstacle.String()
	if move != nil {
		why = fmt.Sprintf("is in the plan (%s), to end on the stores %s, led by %d", move.Purpose, list(move.Peers), move.Leader)
	}
	return env.Print(map[string]any{"region": jsonID(id), "planned": move != nil, "why": why}, func(w io.Writer) { fmt.Fprintf(w, "Region %d %s.\n", id, why) })
}
