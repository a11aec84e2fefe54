package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/workload"
)

// demoPeriod is how often a demo gives its figures.
const demoPeriod = 2 * time.Second

// demoCycle is how often a demo's slow subscriber falls behind and catches up.
const demoCycle = 2 * time.Minute

// demoSubscribers are the names of a demo's subscriptions, and how long the subscriber of each rests in a cycle.
var demoSubscribers = map[string]time.Duration{"demo-cache": 0, "demo-slow-export": 90 * time.Second}

// DemoConfig describes the simulated stores of a local cluster.
type DemoConfig struct {
	// Dir is the cluster's. The stores keep the shape that they were first given in it.
	Dir string
	// Load adds splits, merges, moves, writes, reads and subscribers, sized to the machine. Without it the
	// stores only send heartbeats, and take the writes that they are sent.
	Load bool
}

// demoShape is what must stay the same for the stores to reopen their disks.
type demoShape struct {
	Stores, Hosts, Regions int
	Origin                 keyspace.Origin
}

// Demo runs simulated stores on a cluster until ctx ends, which is no error. It calls ready once
// they cover the keyspace and, if there is load, figures with a line every few seconds.
func Demo(ctx context.Context, cluster *localcluster.Cluster, config DemoConfig, ready func(), figures func(line string)) error {
	shapePath := filepath.Join(config.Dir, "stores.json")
	shape, err := readDemoShape(shapePath, config.Load)
	if err != nil {
		return err
	}
	r := newRun(ctx, Config{Workload: demoWorkload(shape, config.Load), Progress: func(string) {}})
	defer r.close()
	r.assignment.Feeds, r.assignment.Origin = true, shape.Origin
	claim := func() error {
		if shape.Origin.FirstID != 0 {
			return nil
		}
		if err := r.claimMap(); err != nil {
			return err
		}
		shape.Origin = r.assignment.Origin
		text, err := json.Marshal(shape)
		if err != nil {
			return err
		}
		return os.WriteFile(shapePath, text, 0o600)
	}
	err = r.take(func() error { return r.spawnHere(cluster) }, claim, r.loadMap, r.startLoad, func() error {
		var subscribers sync.WaitGroup
		defer subscribers.Wait()
		ready()
		if config.Load {
			r.Progress = figures
			for name, rest := range demoSubscribers {
				subscribers.Go(func() {
					if err := demoSubscribe(r.ctx, r.client, name, rest); r.ctx.Err() == nil {
						figures(fmt.Sprintf("The demo's subscriber %q has stopped: %v", name, err))
					}
				})
			}
		}
		r.showProgress(demoPeriod)
		return nil
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// demoSubscribe consumes a named subscription to every key, and stops reading for rest in every demoCycle.
func demoSubscribe(ctx context.Context, c *client.Client, name string, rest time.Duration) error {
	// The TTL is short so that a cluster which is kept, and restarted without load, does not hold history for them.
	if _, err := c.SaveSubscription(ctx, client.NamedSubscription{Name: name, TTL: 5 * demoCycle}); err != nil {
		return err
	}
	feed, err := c.Subscribe(ctx, client.SubscribeOptions{Name: name})
	if err != nil {
		return err
	}
	defer feed.Close()
	for began := time.Now(); err == nil; _, err = feed.Next() {
		select {
		case <-time.After(rest - time.Since(began)%demoCycle):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func readDemoShape(path string, load bool) (demoShape, error) {
	shape := demoShape{Stores: 3, Hosts: 1, Regions: 12}
	if cores := min(runtime.GOMAXPROCS(0), 16); load {
		shape = demoShape{Stores: 6 * cores, Hosts: 1 + cores/8, Regions: 20_000 * cores}
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return shape, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &shape)
	}
	return shape, err
}

// demoWorkload has keys that can be read and typed, and stores uneven enough to be worth rebalancing.
func demoWorkload(shape demoShape, withLoad bool) *workload.Workload {
	w := workload.Default()
	w.Name, w.Duration = "demo", 0
	w.Cluster = workload.Cluster{
		Stores: shape.Stores, StoreHosts: shape.Hosts, Regions: shape.Regions, StoreSkew: 0.2, RegionBytes: workload.LogNormal(64<<20, 512<<20),
	}
	w.Keys = workload.Keys{
		Groups: min(shape.Regions, 60), GroupSkew: 1, GroupPrefixBytes: workload.Fixed(3), Suffix: workload.SuffixText, SuffixBytes: workload.Fixed(8),
	}
	w.Heartbeats.Tick = 100
	if !withLoad {
		return w
	}
	w.Heartbeats.ChangedFraction = 0.1
	regions := float64(shape.Regions)
	for _, l := range []struct {
		kind      string
		perSecond float64
	}{
		{workload.Split, regions / 5000}, {workload.Merge, regions / 5000}, {workload.Move, regions / 10_000},
		{workload.Write, 20}, {workload.Lookup, regions / 40}, {workload.Size, 100},
	} {
		load := workload.NewLoad(l.kind)
		load.PerSecond, load.ValueBytes = l.perSecond, workload.Fixed(16)
		w.Load = append(w.Load, load)
	}
	write := func(perSecond float64, where workload.Where) {
		load := workload.NewLoad(workload.Write)
		load.PerSecond, load.ValueBytes, load.Where = perSecond, workload.Fixed(16), where
		load.Points = 1
		w.Load = append(w.Load, load)
	}
	// A range with hot keys, a job that creeps along the keys, and for ten minutes one hot region, which the planner splits.
	write(400, workload.Where{Span: workload.Span{0.46, 0.5}, Pick: workload.PickZipf, Skew: 1.1})
	write(regions/4000, workload.Where{Span: workload.Span{0.6, 1}, Pick: workload.PickSweep})
	write(300, workload.Where{Span: workload.Span{0.2, 0.2 + 1/regions}, Pick: workload.PickUniform, To: 600})
	return w
}
