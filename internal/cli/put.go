package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/alecthomas/kong"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/sim/storeclient"
)

// value is typed as a key is, but may be longer.
type value []byte

// Decode reads the argument's own bytes, which kong would first force into UTF-8.
func (v *value) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("value")
	if err == nil {
		*v, err = keytext.Parse(token.String())
	}
	return err
}

type putCmd struct {
	clusterFlags
	Key   Key   `arg:"" help:"Text, or hex after 0x."`
	Value value `arg:"" help:"Text, or hex after 0x."`
}

func (cmd *putCmd) Run(ctx context.Context, env *Env) error {
	return cmd.commit(ctx, env, func(ctx context.Context, stores *storeclient.Client) (region.Timestamp, error) {
		return stores.Put(ctx, cmd.Key, cmd.Value)
	})
}

type deleteCmd struct {
	clusterFlags
	Key Key `arg:"" help:"Text, or hex after 0x."`
}

func (cmd *deleteCmd) Run(ctx context.Context, env *Env) error {
	return cmd.commit(ctx, env, func(ctx context.Context, stores *storeclient.Client) (region.Timestamp, error) {
		return stores.Delete(ctx, cmd.Key)
	})
}

// commit makes one write on a simulated store, and prints its commit timestamp.
func (f *clusterFlags) commit(ctx context.Context, env *Env, write func(context.Context, *storeclient.Client) (region.Timestamp, error)) error {
	return f.withClient(env, func(c *client.Client) error {
		stores := storeclient.New(c, env.TLS)
		defer stores.Close()
		ctx, cancel := context.WithTimeout(ctx, f.Timeout)
		defer cancel()
		committed, err := write(ctx, stores)
		if err != nil {
			return err
		}
		return env.Print(map[string]any{"timestamp": jsonID(committed), "time": committed.Time().UTC()}, func(w io.Writer) {
			fmt.Fprintf(w, "Committed at timestamp %d (%s).\n", committed, committed.Time().UTC().Format(time.RFC3339Nano))
		})
	})
}
