package cli

import (
	"context"
	"errors"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

type locateCmd struct {
	clusterFlags
	Key    *Key   `arg:"" optional:"" help:"Text, or hex after 0x."`
	Before bool   `help:"Find the region before the one that holds the key."`
	Region uint64 `placeholder:"ID" positive:"" help:"Find a region by its ID instead."`
}

func (cmd *locateCmd) Validate() error {
	if (cmd.Key == nil) == (cmd.Region == 0) || cmd.Before && cmd.Key == nil {
		return errors.New("give either a key, or --region with an ID above 0")
	}
	return nil
}

func (cmd *locateCmd) Run(ctx context.Context, env *Env) error {
	return cmd.withClock(ctx, env, func(c *client.Client, agreed clusterClock) (err error) {
		var span region.Span
		switch {
		case cmd.Key == nil:
			span, err = c.RegionByID(ctx, cmd.Region)
		case cmd.Before:
			span, err = c.Previous(ctx, *cmd.Key)
		default:
			span, err = c.Locate(ctx, *cmd.Key)
		}
		if err != nil {
			return err
		}
		return printSpans(env, agreed, []region.Span{span})
	})
}
