package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

type sizeCmd struct {
	clusterFlags
	rangeFlags
	Prefixes string  `xor:"what" type:"path" placeholder:"FILE" help:"Add up each prefix in this file, one a line, all at one log position. - is standard input."`
	Parts    *uint16 `xor:"what" placeholder:"N" help:"List the keys that cut the range into this many parts of nearly equal bytes."`
}

func (cmd *sizeCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	if cmd.Prefixes != "" && !keys.Equal(region.Range{}) {
		return errors.New("--prefixes can't be used together with --from, --to or --prefix")
	}
	return cmd.withClient(env, func(c *client.Client) error {
		if cmd.Prefixes != "" {
			return printSizes(ctx, env, c, cmd.Prefixes)
		}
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
	return env.Print(sizeResult(size), func(w io.Writer) {
		fmt.Fprintf(w, "%s and %s in %s, at log position %d.\n",
			humanize.IBytes(size.Bytes), plural(size.Keys, "key"), plural(size.Regions, "region"), size.Position)
		if size.InsideBytes != size.Bytes {
			fmt.Fprintf(w, "The regions at the ends count in full; those wholly inside the range hold %s.\n", humanize.IBytes(size.InsideBytes))
		}
		if size.HasGaps {
			fmt.Fprintln(w, `Some of the range is a gap, so these figures may lack data or be a backup's: see "quarry scan --gaps".`)
		}
	})
}

func sizeResult(size region.Size) map[string]any {
	return map[string]any{
		"bytes": size.Bytes, "keys": size.Keys, "regions": size.Regions,
		"inside_bytes": size.InsideBytes, "has_gaps": size.HasGaps, "position": jsonID(size.Position),
	}
}

func printSizes(ctx context.Context, env *Env, c *client.Client, path string) error {
	ranges, err := readPrefixes(path)
	if err != nil {
		return fmt.Errorf("--prefixes: %w", err)
	}
	sizes, err := c.Sizes(ctx, ranges)
	if err != nil {
		return err
	}
	type row struct {
		region.Size
		prefix Key
	}
	rows := make([]row, len(sizes))
	for i, size := range sizes {
		rows[i] = row{size, ranges[i].Start}
	}
	return printRows(env, "PREFIX\tSIZE\tWHOLLY INSIDE\tKEYS\tREGIONS\tGAPS\tPOSITION", rows, func(r *row) any {
		result := sizeResult(r.Size)
		result["prefix"] = r.prefix
		return result
	}, func(w io.Writer, r *row) {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%d\n",
			keytext.Quote(r.prefix), humanize.IBytes(r.Bytes), humanize.IBytes(r.InsideBytes), count(r.Keys), count(r.Regions), yesOrNo(r.HasGaps), r.Position)
	})
}

// readPrefixes skips blank lines. Spaces or quotes around a prefix may or may not be meant, so they are refused.
func readPrefixes(path string) (ranges []region.Range, _ error) {
	if path == "-" {
		path = os.Stdin.Name()
	}
	data, err := os.ReadFile(path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(encoding.UTF8Validator), data)
	}
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), "\n") {
		switch prefix, err := keytext.Parse(line); {
		case strings.TrimSpace(line) == "":
		case strings.Trim(strings.TrimSpace(line), `'"`) != line:
			return nil, fmt.Errorf("line %d, %.64q, starts or ends with a space or a quote: take that out, or write the prefix in hex after 0x", i+1, line)
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		default:
			ranges = append(ranges, keymap.Prefix(prefix))
		}
	}
	if len(ranges) == 0 {
		return nil, errors.New("it has no prefix")
	}
	return ranges, nil
}

func printParts(ctx context.Context, env *Env, c *client.Client, keys region.Range, n int) error {
	parts, position, err := c.Cut(ctx, keys, n)
	if err != nil {
		return err
	}
	return printRows(env, "SIZE\tKEYS\tREGIONS\tGAPS\tSTART\tEND", parts, func(p *region.Part) any {
		return map[string]any{
			"start": Key(p.Range.Start), "end": Key(p.Range.End), "bytes": p.Bytes, "keys": p.Keys, "regions": p.Regions, "has_gaps": p.HasGaps, "position": jsonID(position),
		}
	}, func(w io.Writer, p *region.Part) {
		start, end := keytext.Bounds(p.Range)
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", humanize.IBytes(p.Bytes), count(p.Keys), count(p.Regions), yesOrNo(p.HasGaps), start, end)
	})
}
