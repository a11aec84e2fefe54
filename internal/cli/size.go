package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

type sizeCmd struct {
	clusterFlags
	rangeFlags
	Parts *uint16 `placeholder:"N" help:"List the keys that cut the range into this many parts of nearly equal bytes."`
}

func (cmd *sizeCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	return cmd.withClient(env, func(c *client.Client) error {
		if cmd.Parts != nil {
			return printParts(ctx, env, c, keys, int(*cmd.Parts))
		}
		return printSize(ctx, env, c, keys)
	})
}

func printSize(ctx context.Context, env *Env, c *client.Client, keys region.Range) error {
	size, err := c.Size(ctx, keys)
	if err != nil {
		return err
	}
	result := map[string]any{
		"bytes": size.Bytes, "keys": size.Keys, "regions": size.Regions,
		"inside_bytes": size.InsideBytes, "has_gaps": size.HasGaps, "position": jsonID(size.Position),
	}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s and %s in %s, at log position %d.\n",
			humanize.IBytes(size.Bytes), plural(size.Keys, "key"), plural(size.Regions, "region"), size.Position)
		if size.InsideBytes != size.Bytes {
			fmt.Fprintf(w, "The regions at the ends count in full; those wholly inside the range hold %s.\n", humanize.IBytes(size.InsideBytes))
		}
		if size.HasGaps {
			fmt.Fprintln(w, `Some of the range is in no region: see "quarry scan --gaps".`)
		}
	})
}

func printParts(ctx context.Context, env *Env, c *client.Client, keys region.Range, n int) error {
	parts, position, err := c.Cut(ctx, keys, n)
	if err != nil {
		return err
	}
	return printRows(env, "SIZE\tKEYS\tREGIONS\tSTART\tEND", parts, func(p *region.Part) any {
		return map[string]any{
			"start": Key(p.Range.Start), "end": Key(p.Range.End), "bytes": p.Bytes, "keys": p.Keys, "regions": p.Regions, "position": jsonID(position),
		}
	}, func(w io.Writer, p *region.Part) {
		start, end := keytext.Bounds(p.Range)
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", humanize.IBytes(p.Bytes), count(p.Keys), count(p.Regions), start, end)
	})
}
