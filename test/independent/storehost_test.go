package independent

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/BurntSushi/toml"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	storeHostCommand = "independent-store-host"
	storeHosts       = 2
	feedStores       = 6
	feedRegions      = 60
)

// storesWorkload has the stores split, merge and move their few regions all the time. They also run
// transactions of their own, since a put cannot be kept open while its region moves.
// Still stores do only that.
func storesWorkload(seed uint64, still bool) *workload.Workload {
	w := workload.Default()
	w.Seed, w.Duration = seed, 0
	w.Cluster = workload.Cluster{Stores: feedStores, StoreHosts: storeHosts, Regions: feedRegions, RegionBytes: workload.Fixed(1 << 20)}
	w.Keys = workload.Keys{Groups: 4, GroupPrefixBytes: workload.Fixed(3), Suffix: workload.SuffixText, SuffixBytes: workload.Fixed(8)}
	w.Heartbeats.Tick = 100
	if !still {
		for _, kind := range []string{workload.Split, workload.Merge, workload.Move} {
			load := workload.NewLoad(kind)
			load.PerSecond = 10
			w.Load = append(w.Load, load)
		}
	}
	open := workload.NewLoad(workload.Write)
	open.PerSecond, open.ValueBytes, open.HoldMillis = 100, workload.Fixed(16), workload.LogNormal(20, 200)
	w.Load = append(w.Load, open)
	return w
}

// runStoreHost is a child process: simulated stores with none of the simulator's observers. Now and
// then it kills or freezes one of them, whose regions the others take over, unless they are still.
func runStoreHost(args []string) error {
	dir, address := args[0], args[1]
	var file settings
	if _, err := toml.DecodeFile(args[2], &file); err != nil {
		return err
	}
	var numbers [3]uint64
	for i := range numbers {
		var err error
		if numbers[i], err = strconv.ParseUint(args[3+i], 10, 64); err != nil {
			return err
		}
	}
	index, seed, firstID, still := numbers[0], numbers[1], numbers[2], args[6] == "true"
	cluster, err := client.New(client.Config{Endpoints: file.Endpoints, Timeout: patience})
	if err != nil {
		return err
	}
	server, err := port.Listen(address, nil)
	if err != nil {
		return err
	}
	w := storesWorkload(seed, still)
	host, err := storehost.Open(context.Background(), storehost.Config{
		Dir: dir, Port: server, Client: cluster, Workload: w, Keys: keyspace.New(w, firstID), Index: int(index), Feeds: true, Logger: slog.Default(),
	})
	if err != nil {
		return err
	}
	// Reports name the other hosts' stores, which must have registered.
	for registered := []client.Store(nil); len(registered) < feedStores; time.Sleep(pace()) {
		if registered, err = cluster.Stores(context.Background()); err != nil {
			return err
		}
	}
	if err := host.ReportAll(context.Background()); err != nil {
		return err
	}
	host.Start(time.Now())
	if still {
		return host.Wait()
	}
	go func() {
		rng, takeover := rand.New(rand.NewPCG(seed, index)), workload.Fixed(100)
		for range time.Tick(time.Second) {
			victim := []uint64{1 + rng.Uint64N(feedStores)}
			host.StopStores(victim, rng.IntN(2) == 0, &takeover)
			time.Sleep(time.Duration(rng.IntN(400)) * time.Millisecond)
			host.ReturnStores(victim)
		}
	}()
	return host.Wait()
}
