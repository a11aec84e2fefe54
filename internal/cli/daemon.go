package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/server/internal/ops/admin"
	"quarry.example/quarry/server/internal/serving/port"
)

// httpFlags are for the servers that have an HTTP port.
type httpFlags struct {
	HTTP string `name:"http" placeholder:"HOST:PORT" help:"Also listen here for HTTP: metrics, JSON, profiles and, on a replica, the dashboard."`
}

// daemon is a server whose port is open, and which must now be run.
type daemon interface {
	Address() string
	Run(context.Context) error
}

// limitCores keeps a feed server or a gateway to 8 cores, unless GOMAXPROCS is set. Each burst of
// messages wakes every idle thread, which on a large machine costs more than the messages.
func limitCores() {
	const cores = 8
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), cores))
	}
}

// checkAdvertise refuses a server that would give its clients an address they cannot dial.
func checkAdvertise(listen, advertise string) error {
	host, _, _ := net.SplitHostPort(listen)
	switch {
	case advertise == "" && hostport.IsAnyHost(host):
		return errors.New("--listen names no one host, so --advertise must say where clients reach this server")
	case advertise != "" && hostport.CheckAdvertised(advertise) != nil:
		return fmt.Errorf("--advertise must name one host and a port from 1 to 65535, such as host1:7300, not %q", advertise)
	}
	return nil
}

// serve runs a server, and its HTTP port if it has one, until either fails or ctx ends.
func (f *httpFlags) serve(ctx context.Context, env *Env, server daemon, listen func(context.Context, admin.Config) (*admin.Server, error)) error {
	port.ReserveDescriptors()
	env.Logger.Info("listening", "address", server.Address(), "http", f.HTTP, "tls", env.TLS != nil, "version", version())
	return f.runBeside(ctx, env, server.Run, server.Address(), listen)
}

// runBeside is serve for any work. address is that of the process's own port, if it has one.
func (f *httpFlags) runBeside(
	ctx context.Context, env *Env, run func(context.Context) error, address string, listen func(context.Context, admin.Config) (*admin.Server, error),
) error {
	slog.SetDefault(env.Logger)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return run(ctx) })
	if f.HTTP != "" {
		group.Go(func() error {
			web, err := listen(ctx, admin.Config{Listen: f.HTTP, Server: address, TLS: env.TLS, Logger: env.Logger})
			if err == nil {
				web.Serve(ctx)
			}
			return err
		})
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
