package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// A long listing is a series of tables, each aligned by itself. Formatting a row takes ten times as
// long as fetching it, so several tables are formatted at once.
const tableRows, tablesAtOnce = 1024, 16

type scanCmd struct {
	clusterFlags
	rangeFlags
	Store  uint64        `placeholder:"ID" positive:"" help:"Only the regions that this store holds a copy of."`
	Silent time.Duration `placeholder:"DURATION" help:"Only the regions not heard from for this long, such as 30s."`
	Gaps   bool          `help:"Only the stretches that no region covers."`
	Limit  uint          `default:"50" help:"Most rows to list; 0 lists them all."`
}

func (cmd *scanCmd) Validate() error {
	if cmd.Gaps && (cmd.Store != 0 || cmd.Silent != 0) {
		return errors.New("--gaps lists no regions, so it cannot go with --store or --silent")
	}
	return nil
}

func (cmd *scanCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	filter := region.Filter{Store: cmd.Store, Gaps: cmd.Gaps}
	if cmd.Silent != 0 {
		filter.HeardBeforeMillis = time.Now().Add(-cmd.Silent).UnixMilli()
	}
	if filter.Validate() != nil {
		return fmt.Errorf("--silent: %v is longer than any cluster has run", cmd.Silent)
	}
	return cmd.withClock(ctx, env, func(c *client.Client, agreed clusterClock) error {
		if cmd.Silent != 0 {
			filter.HeardBeforeMillis = agreed.now().Add(-cmd.Silent).UnixMilli()
		}
		var rows []region.Span
		var listed uint
		// The next rows are fetched while the last are printed.
		var printing errgroup.Group
		for span, err := range c.Scan(ctx, keys, filter) {
			if err != nil {
				return cmp.Or(printing.Wait(), err)
			}
			listed++
			if listed > cmd.Limit && cmd.Limit > 0 {
				defer cmd.offerNextPage(env, region.Range{Start: span.Range.Start, End: keys.End}.Clone())
				break
			}
			if len(rows) == tableRows*tablesAtOnce {
				if err := printing.Wait(); err != nil {
					return err
				}
				full := rows
				printing.Go(func() error { return printTables(env, agreed, full) })
				rows = make([]region.Span, 0, len(full))
			}
			rows = append(rows, span.CloneSpan())
		}
		if err := printing.Wait(); err != nil {
			return err
		}
		if listed == 0 {
			if err := checkStoreFilter(ctx, c, cmd.Store); err != nil {
				return err
			}
		}
		defer cmd.noteUnconfirmed(ctx, env, c, keys)
		return printTables(env, agreed, rows)
	})
}

// noteUnconfirmed follows a list of gaps, which leaves out the regions that are gaps only to lookups. Only a restored cluster has any.
func (cmd *scanCmd) noteUnconfirmed(ctx context.Context, env *Env, c *client.Client, keys region.Range) {
	if !cmd.Gaps {
		return
	}
	if ancestors, _ := c.RestoredFrom(ctx); len(ancestors) == 0 {
		return
	}
	if saved := findUnconfirmed(ctx, c, keys, func(*region.Span) bool { return true }); saved != nil {
		fmt.Fprintf(env.Stderr, "Other keys have no route either, since %s. --silent 1h lists such regions.\n", describeUnconfirmed(saved))
	}
}

// printTables prints at least one table, so that an empty listing has its header.
func printTables(env *Env, agreed clusterClock, rows []region.Span) error {
	tables := make([]bytes.Buffer, max(1, (len(rows)+tableRows-1)/tableRows))
	var formatting errgroup.Group
	for i := range tables {
		formatting.Go(func() error {
			return printSpans(&Env{Stdout: &tables[i], JSON: env.JSON}, agreed, rows[i*tableRows:min((i+1)*tableRows, len(rows))])
		})
	}
	err := formatting.Wait()
	for i := 0; i < len(tables) && err == nil; i++ {
		_, err = tables[i].WriteTo(env.Stdout)
	}
	return err
}

func (*scanCmd) offerNextPage(env *Env, rest region.Range) {
	flags := "--from " + keytext.Quote(rest.Start)
	if len(rest.End) > 0 {
		flags += " --to " + keytext.Quote(rest.End)
	}
	fmt.Fprintf(env.Stderr, "There are more. For the next page: %s\n", flags)
}
