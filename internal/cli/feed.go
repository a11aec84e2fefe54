package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"time"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/hosted"
	"quarry.example/quarry/server/internal/feed/server"
	"quarry.example/quarry/server/internal/hugepages"
	"quarry.example/quarry/server/internal/ops/admin"
)

// leaveTimeout is how long a feed server that stops tries to take itself off the list.
const leaveTimeout = time.Second

type feedCmd struct {
	clusterFlags
	listenFlags
	httpFlags
	Data      string            `required:"" type:"path" placeholder:"FOLDER" help:"Folder for the log of recent changes. Nothing in it outlives the process."`
	Listen    string            `default:"127.0.0.1:7500" placeholder:"HOST:PORT" help:"Address to listen on. Default: ${default}."`
	Advertise string            `placeholder:"HOST:PORT" help:"Address at which subscribers reach this server. Default: that of --listen."`
	Memory    byteSize          `placeholder:"SIZE" help:"Most memory for the process, apart from the kernel's socket buffers. Default: 1.5GiB, and more if --log-memory is over 256MiB."`
	LogMemory byteSize          `placeholder:"SIZE" help:"How much of it holds the most recent changes. Default: a twelfth."`
	LogDisk   byteSize          `default:"64GiB" placeholder:"SIZE" help:"Most to keep on disk, for subscribers that are behind. The log never takes more than it leaves free. Default: ${default}."`
	StoreVia  map[uint64]string `placeholder:"ID=HOST:PORT" mapsep:"," help:"Dial this store through another address, such as a proxy's."`
}

func (cmd *feedCmd) Run(ctx context.Context, env *Env) error {
	if err := cmp.Or(cmd.checkServer(env, security.Feed, cmd.Listen, cmd.HTTP), checkAdvertise(cmd.Listen, cmd.Advertise)); err != nil {
		return err
	}
	budget, err := server.NewBudget(int64(cmd.Memory), int64(cmd.LogMemory))
	if err != nil {
		return fmt.Errorf("--memory: %w", err)
	}
	// GOMEMLIMIT may have set a lower one.
	debug.SetMemoryLimit(min(budget.Runtime(), debug.SetMemoryLimit(-1)))
	hugepages.ForHeap(int(min(budget.Runtime()/2, 1<<30)))
	for _, address := range cmd.StoreVia {
		if err := hostport.Check(address); err != nil {
			return fmt.Errorf("--store-via: %w", err)
		}
	}
	limitCores()
	cmd.partOfCluster = true
	return cmd.withClient(env, func(c *client.Client) error {
		host := hosted.New(c, cmd.Data, budget.Hosted())
		feed, err := server.Listen(server.Config{
			Cluster: detoured{c, cmd.StoreVia}, Host: host, Listen: cmd.Listen, Advertise: cmd.Advertise, TLS: env.TLS, Dir: cmd.Data, Logger: env.Logger,
			MemoryBytes: budget.Total, Limits: changelog.Limits{MemoryBytes: budget.Log, DiskBytes: int64(cmd.LogDisk)},
		})
		if err != nil {
			return err
		}
		err = cmd.serve(ctx, env, feed, func(ctx context.Context, config admin.Config) (*admin.Server, error) {
			config.Server = feed.ListenAddress()
			return admin.ListenFeed(ctx, config, feed, host)
		})
		if err != nil {
			return err
		}
		leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
		defer cancel()
		if err := c.DismissFeedServer(leaving, feed.Address()); err != nil && !errors.Is(err, client.ErrNotFound) {
			env.Logger.Warn("could not tell the replicas of this stop, so they may report this server as missing", "error", err)
		}
		return nil
	})
}

// detoured is a cluster some of whose stores are dialled through other addresses than they registered.
type detoured struct {
	*client.Client
	via map[uint64]string
}

func (d detoured) Stores(ctx context.Context) ([]client.Store, error) {
	stores, err := d.Client.Stores(ctx)
	for i, store := range stores {
		stores[i].Address = cmp.Or(d.via[store.ID], store.Address)
	}
	return stores, err
}

// byteSize is typed as 64MiB or 2GB.
type byteSize int64

func (b *byteSize) UnmarshalText(typed []byte) error {
	n, err := parseBytes(string(typed))
	if err != nil || n < humanize.MiByte || n > math.MaxInt64/4 {
		return fmt.Errorf("%q is not a size of 1MiB or more, such as 256MiB or 1.5GiB", typed)
	}
	*b = byteSize(n)
	return nil
}
