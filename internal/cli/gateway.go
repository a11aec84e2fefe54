package cli

import (
	"cmp"
	"context"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/gateway"
	"quarry.example/quarry/server/internal/ops/admin"
)

type gatewayCmd struct {
	endpointFlags
	listenFlags
	httpFlags
	Listen    string `default:"127.0.0.1:7300" placeholder:"HOST:PORT" help:"Address to listen on. Default: ${default}."`
	Advertise string `placeholder:"HOST:PORT" help:"Address at which every store and router reaches this gateway. Default: that of --listen."`
}

func (cmd *gatewayCmd) Run(ctx context.Context, env *Env) error {
	if err := cmp.Or(cmd.checkServer(env, security.Gateway, cmd.Listen, cmd.HTTP), checkAdvertise(cmd.Listen, cmd.Advertise)); err != nil {
		return err
	}
	limitCores()
	server, err := gateway.Listen(gateway.Config{
		Endpoints: trimmed(cmd.Endpoints), Listen: cmd.Listen, Advertise: cmd.Advertise, TLS: env.TLS, Logger: env.Logger,
	})
	if err != nil {
		return err
	}
	return cmd.serve(ctx, env, server, func(_ context.Context, config admin.Config) (*admin.Server, error) {
		return admin.ListenGateway(config, server.Stats)
	})
}
