package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"strings"
	"time"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim"
)

// restartPause leaves a killed server down long enough to see the others cope.
const restartPause = 5 * time.Second

type upCmd struct {
	Demo        bool       `help:"Put the cluster under a simulated load sized to this machine, with a hot range and two subscribers, and print live figures."`
	Keep        string     `type:"path" placeholder:"FOLDER" help:"Keep data and logs here, and restart from them next time, with the stores and regions of the first start. Default: a temporary folder."`
	Replicas    uint8      `default:"3" positive:"" help:"Metadata replicas."`
	FeedServers uint8      `default:"2" help:"Feed servers."`
	Planners    uint8      `default:"1" help:"Planners, of which all but one stand by. With 0, regions move only when you say so."`
	Host        netip.Addr `default:"127.0.0.1" help:"The loopback address to listen on. Another one, such as 127.0.0.2, keeps two clusters apart."`
	Secure      bool       `help:"Use mutual TLS, with certificates made on the spot."`
}

func (cmd *upCmd) Validate() error {
	if !cmd.Host.IsLoopback() {
		return fmt.Errorf("--host must be a loopback address, not %s", cmd.Host)
	}
	return nil
}

func (cmd *upCmd) Run(ctx context.Context, env *Env) error {
	dir := cmd.Keep
	if dir == "" {
		scratch, err := disk.NewScratch("", "quarry-up-")
		if err != nil {
			return err
		}
		defer func() { _ = scratch.Remove() }() // Otherwise the next run does.
		dir = scratch.Path
	}
	fmt.Fprintf(env.Stderr, "Starting a local cluster. Its data and logs are in %s\n", dir)
	if err := cmd.run(ctx, env, dir); ctx.Err() == nil {
		return err
	}
	fmt.Fprintln(env.Stderr, "Stopped.")
	return nil
}

func (cmd *upCmd) run(ctx context.Context, env *Env, dir string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Dir: dir, Binary: self, Replicas: int(cmd.Replicas), TLS: cmd.Secure, Host: cmd.Host.String(), UsualPorts: true,
		Prepare: func(p *localcluster.Process) error { p.KeepMemory(true); return nil },
		OnStopped: func(p *localcluster.Process) {
			fmt.Fprintf(env.Stderr, "%s was stopped. Restarting it in %v.\n", p.Name, restartPause)
			time.Sleep(restartPause)
			if err := p.Start(); err != nil {
				fmt.Fprintln(env.Stderr, err)
			}
		},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	var feeds []string
	for range cmd.FeedServers {
		feed, err := cluster.StartFeed()
		if err != nil {
			return err
		}
		feeds = append(feeds, feed.Addr)
	}
	err = sim.Demo(cluster.Context(), cluster, sim.DemoConfig{Dir: dir, Load: cmd.Demo},
		func() {
			// They start only now, or they would even out a map that is half reported.
			for range cmd.Planners {
				if _, err := cluster.StartPlanner(); err != nil {
					fmt.Fprintln(env.Stderr, err)
				}
			}
			printWelcome(env, cluster, feeds, cmd.Demo)
		},
		func(line string) { fmt.Fprintln(env.Stderr, line) })
	return cmp.Or(context.Cause(cluster.Context()), err)
}

func printWelcome(env *Env, cluster *localcluster.Cluster, feeds []string, demo bool) {
	endpoints, dashboard := strings.Join(cluster.Endpoints(), ","), "http://"+cluster.Replicas[0].HTTPAddr
	if cluster.TLS != nil {
		dashboard = "https://" + cluster.Replicas[0].HTTPAddr
	}
	result := map[string]any{"endpoints": cluster.Endpoints(), "feeds": feeds, "dashboard": dashboard, "tls": cluster.TLSDir}
	_ = env.Print(result, func(w io.Writer) {
		fmt.Fprintln(w)
		for _, p := range cluster.Processes() {
			address := p.Addr
			if p.Role == localcluster.RolePlanner {
				address = "-"
			}
			fmt.Fprintf(w, "  %s\t%s\tprocess %d\n", p.Name, address, p.PID())
		}
		fmt.Fprintf(w, "\nThe cluster is up, until Ctrl-C. Its dashboard is at %s\nTry these in another terminal:\n\n", dashboard)
		if !strings.HasPrefix(usualEndpoints, endpoints) && !strings.HasPrefix(endpoints, usualEndpoints) {
			fmt.Fprintf(w, "  export QUARRY_ENDPOINTS=%s\n", endpoints)
		}
		if cluster.TLS != nil {
			fmt.Fprintf(w, "  export QUARRY_TLS=%s\n", shellWord(cluster.TLSDir))
		}
		commands := []string{"status", "locate hello", "size", "watch --prefix hello", "put hello world"}
		if demo {
			commands = append(commands, "hot", "planner", "lag")
		}
		for _, command := range commands {
			fmt.Fprintf(w, "  %s %s\n", program(), command)
		}
		fmt.Fprintln(w)
	})
}

// program is how the user started this binary.
func program() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/quarry"
	}
	return os.Args[0]
}
