package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/planner"
)

// waitFlags are for commands that wait for regions to move.
type waitFlags struct {
	Wait time.Duration `default:"10m" positive:"" help:"How long to wait for the regions to move."`
}

func (f *waitFlags) await(ctx context.Context, env *Env, wait func(ctx context.Context, waiting func(what string)) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, f.Wait, fmt.Errorf("the --wait of %v is over", f.Wait))
	defer cancel()
	return wait(ctx, func(what string) { fmt.Fprintf(env.Stderr, "Waiting for %s.\n", what) })
}

type scatterCmd struct {
	clusterFlags
	ruleRange
	Keys     []Key         `arg:"" optional:"" sep:"none" help:"Keys to split at."`
	Pieces   uint16        `placeholder:"N" positive:"" help:"Split the keys of --prefix into this many equal pieces."`
	Alphabet Key           `placeholder:"BYTES" help:"What follows the prefix, such as 0123456789. Default: any bytes."`
	For      time.Duration `default:"24h" positive:"" help:"For how long the regions stay scattered, and are not merged."`
	waitFlags
}

// cuts returns the keys that are to start a region, in order.
func (cmd *scatterCmd) cuts(keys region.Range) (cuts [][]byte, _ error) {
	for _, key := range cmd.Keys {
		if cuts = append(cuts, key); !keys.Contains(key) {
			return nil, fmt.Errorf("the key %s is outside the range", keytext.Format(key))
		}
	}
	alphabet := slices.Compact(slices.Sorted(slices.Values(cmd.Alphabet)))
	for b := 0; len(cmd.Alphabet) == 0 && b < 256; b++ {
		alphabet = append(alphabet, byte(b))
	}
	if cmd.Pieces > 0 && (!keys.Equal(keymap.Prefix(cmd.Prefix)) || len(alphabet) < 2) {
		return nil, errors.New("--pieces divides a --prefix, by an --alphabet of two bytes or more: for another range, give the keys to split at")
	}
	for i, pieces := 1, int(cmd.Pieces); i < pieces; i++ {
		// These are the digits of i/pieces, enough for pieces to differ by a tenth at most.
		key := slices.Clone(cmd.Prefix)
		for rest, steps := i, 1; steps < 10*pieces && rest > 0; steps *= len(alphabet) {
			key, rest = append(key, alphabet[rest*len(alphabet)/pieces]), rest*len(alphabet)%pieces
		}
		cuts = append(cuts, key)
	}
	cuts = slices.DeleteFunc(append(cuts, keys.Start, keys.End), func(key []byte) bool { return len(key) == 0 })
	slices.SortFunc(cuts, bytes.Compare)
	return slices.CompactFunc(cuts, bytes.Equal), nil
}

func (cmd *scatterCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	cuts, err := cmd.cuts(keys)
	if err != nil {
		return err
	}
	// The same range has the same name, so that repeating the command renews its rule.
	rule := placement.Rule{Name: fmt.Sprintf("scatter-%08x", crc32.ChecksumIEEE(fmt.Appendf(nil, "%q", keys))), Range: keys, Scatter: true, TTL: cmd.For}
	return cmd.withClient(env, func(c *client.Client) error {
		if err := c.SaveRule(ctx, rule); err != nil {
			return err
		}
		return cmd.await(ctx, env, func(ctx context.Context, waiting func(string)) error {
			plan, err := planner.AwaitScatter(ctx, c, keys, cuts, waiting)
			if err != nil {
				return fmt.Errorf("the rule %s is saved, and the command can be repeated: %w", rule.Name, err)
			}
			return env.Print(map[string]any{"rule": rule.Name, "regions": plan.Regions}, func(w io.Writer) {
				fmt.Fprintf(w, "The range is scattered, in %s. It stays so for %v, or until \"quarry rule drop %s\".\n", plural(plan.Regions, "region"), cmd.For, rule.Name)
			})
		})
	})
}
