// Command peers puts the same open-loop load on a Quarry or an etcd cluster, checks the answers and
// prints what the cluster held. Each trial goes to standard error, and the results to standard output.
//
// The cluster must be empty and disposable: the driver fills it, overloads it and, if given the
// members' process IDs, freezes and kills its leader. The script beside it starts such a cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	System    string   `arg:"" enum:"etcd,quarry" help:"What runs at the endpoints: etcd or quarry."`
	Endpoints []string `required:"" help:"HOST:PORT of each member."`
	PIDs      []int    `name:"pids" help:"The members' process IDs, in the same order. Needed for memory, freeze and kill."`
	Steps     []string `default:"steady,memory,ranges,lookups,heartbeats,memory,freeze,kill" enum:"steady,memory,ranges,lookups,heartbeats,watch,freeze,kill" help:"What to measure, in order: ${enum}."`

	Regions  int           `default:"2000000" help:"Regions in the map."`
	Stores   int           `default:"600" help:"Stores that share them."`
	Routers  int           `default:"200" help:"Clients that look up keys."`
	Watchers int           `default:"3000" help:"Watchers of every write."`
	Trial    time.Duration `default:"10s" help:"How long each rate is offered."`
	Tick     time.Duration `default:"100ms" help:"How often a store reports the regions whose turn has come."`

	Steady     []float64 `default:"10000" help:"Heartbeats a second: each in turn for steady, the first for ranges, freeze and kill."`
	Heartbeats float64   `default:"10000" help:"Heartbeats a second at which the search starts."`
	Lookups    float64   `default:"25000" help:"Lookups a second at which the search starts."`
	Writes     float64   `default:"100" help:"Watched keys written a second at which the search starts."`
	WriteBatch []int     `default:"1" help:"Keys in a watched transaction. Each value gets a search."`

	EtcdConnections int `help:"Connections to each etcd member, shared by all clients. With 0 each client has its own."`
	EtcdTxnOps      int `default:"128" help:"Most puts in one etcd transaction, within its --max-txn-ops."`
}

// Validate refuses options that the load cannot be built from.
func (o *options) Validate() error {
	switch {
	case len(o.PIDs) != 0 && len(o.PIDs) != len(o.Endpoints):
		return errors.New("--pids needs one process for each endpoint")
	case len(o.PIDs) == 0 && o.hasStep("memory", "freeze", "kill"):
		return errors.New("the steps memory, freeze and kill need --pids")
	case o.hasStep("kill") && slices.Index(o.Steps, "kill") != len(o.Steps)-1:
		return errors.New("kill must be the last step, since it leaves a member dead")
	case o.hasStep("watch") && o.System != "etcd":
		return errors.New("watch is for etcd: Quarry's changes come from stores, and the script deliveries measures them")
	case o.Stores < peersPerRegion || o.Regions < 2*o.Stores:
		return fmt.Errorf("there must be at least %d stores, and two regions for each", peersPerRegion)
	case len(o.Steady) == 0 || len(o.WriteBatch) == 0:
		return errors.New("--steady and --write-batch need a value")
	case min(o.Routers, o.Watchers, o.EtcdTxnOps, slices.Min(o.WriteBatch)) <= 0, min(o.Trial, o.Tick) <= 0,
		min(slices.Min(o.Steady), o.Heartbeats, o.Lookups, o.Writes) <= 0:
		return errors.New("counts, times and rates must be above 0")
	}
	return nil
}

func (o *options) hasStep(names ...string) bool {
	return slices.ContainsFunc(o.Steps, func(step string) bool { return slices.Contains(names, step) })
}

// bench is one run of the driver.
type bench struct {
	*options
	atlas   *atlas
	service service
	fleet   *fleet
	members members
}

func main() {
	var o options
	kong.Parse(&o, kong.Description("Measures Quarry or etcd under the same load."))
	if err := run(context.Background(), &o); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o *options) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	b := &bench{options: o, atlas: newAtlas(o.Regions, o.Stores)}
	if b.members, err = findMembers(o.PIDs); err != nil {
		return err
	}
	open := map[string]func(context.Context, *options, *atlas) (service, error){"etcd": openEtcd, "quarry": openQuarry}
	if b.service, err = open[o.System](ctx, o, b.atlas); err != nil {
		return err
	}
	if b.fleet, err = newFleet(ctx, b.service, b.atlas); err != nil {
		return err
	}
	steps := map[string]func(context.Context) (string, error){
		"load": b.load, "steady": b.steady, "memory": b.memory, "ranges": b.ranges, "lookups": b.lookups,
		"heartbeats": b.heartbeats, "watch": b.watch, "freeze": b.freeze, "kill": b.kill, "verify": b.verify,
	}
	for _, name := range slices.Concat([]string{"load"}, o.Steps, []string{"verify"}) {
		result, err := steps[name](ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Printf("%s: %s\n", name, result)
	}
	return nil
}
