package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/keytext"
)

type resetRangeCmd struct {
	clusterFlags
	From   Key  `env:"-" placeholder:"KEY" xor:"from" help:"First key of the range. Default: the start of the keyspace."`
	To     Key  `env:"-" placeholder:"KEY" xor:"to" help:"Key at which the range ends, itself left out. Default: the end of the keyspace."`
	Prefix Key  `env:"-" placeholder:"KEY" xor:"from,to" help:"The range of all keys that start with this."`
	All    bool `env:"-" xor:"from,to" help:"Reset every key."`
	Yes    bool `env:"-" help:"Do it. Without this, only say how many regions it would take."`
}

func (cmd *resetRangeCmd) Validate() error {
	if !cmd.All && len(cmd.From)+len(cmd.To)+len(cmd.Prefix) == 0 {
		return errors.New("give the range with --from and --to, --prefix or --all, on the command line")
	}
	return nil
}

const resetAdvice = `nothing is changed until you add --yes.
This would take %s out of the map, for the range %s.
Their keys have no route until their owners report again, and until then a late report
can bring back an older epoch. Stop the store that made the wrong report first`

func (cmd *resetRangeCmd) Run(ctx context.Context, env *Env) error {
	keys, err := (&rangeFlags{cmd.From, cmd.To, cmd.Prefix}).keyRange()
	if err != nil {
		return err
	}
	return cmd.withClient(env, func(c *client.Client) error {
		if !cmd.Yes {
			size, err := c.Size(ctx, keys)
			if err != nil {
				return err
			}
			return fmt.Errorf(resetAdvice, plural(size.Regions, "region"), keytext.Range(keys))
		}
		reset, regions, err := c.ResetRange(ctx, keys)
		if err != nil {
			return fmt.Errorf("after taking %s out of the map: %w", plural(regions, "region"), err)
		}
		return env.Print(map[string]any{"start": Key(reset.Start), "end": Key(reset.End), "regions": regions}, func(w io.Writer) {
			fmt.Fprintf(w, "Reset %s, which held %s.\n", keytext.Range(reset), plural(regions, "region"))
			fmt.Fprintln(w, `The owners return with their next heartbeats; "quarry scan --gaps" lists the keys that still wait.`)
		})
	})
}
