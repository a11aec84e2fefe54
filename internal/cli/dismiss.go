package cli

import (
	"context"
	"fmt"
	"io"

	"quarry.example/quarry/client"
)

type dismissCmd struct {
	clusterFlags
	Address string `arg:"" help:"HOST:PORT of the feed server, as \"quarry status\" shows it. If it runs again, it is listed again."`
}

func (cmd *dismissCmd) Run(ctx context.Context, env *Env) error {
	if err := cmd.withClient(env, func(c *client.Client) error { return c.DismissFeedServer(ctx, cmd.Address) }); err != nil {
		return err
	}
	return env.Print(map[string]string{"address": cmd.Address}, func(w io.Writer) { fmt.Fprintf(w, "Dismissed the feed server %s.\n", text(cmd.Address)) })
}
