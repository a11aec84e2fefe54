package sim

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/workload"
)

// demoPeriod is how often a demo gives its figures.
const demoPeriod = 2 * time.Second

// DemoConfig describes the simulated stores of a local cluster.
type DemoConfig struct {
	// Dir is the cluster's. The stores keep the shape that they were first given in it.
	Dir string
	// Load adds splits, merges, moves, writes and reads, sized to the machine. Without it the stores
	// only send heartbeats, and take the writes that they are sent.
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
		ready()
		if config.Load {
			r.Progress = figures
		}
		r.showProgress(demoPeriod)
		return nil
	})
	if ctx.Err() != nil {
		return nil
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
	return w
}
