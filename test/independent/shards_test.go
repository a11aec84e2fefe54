package independent

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// These ends of routes are feed servers, from 0, and stores, from 1.
const firstFeedServer, firstStore = 2000, 3000

func storeRoute(server int, store uint64) route {
	return route{firstFeedServer + uint64(server), firstStore + store}
}

// storeProxies are the flags that put a proxy between one feed server and each store.
func (f *feedClients) storeProxies(server int) (flags []string) {
	for store, address := range f.addresses {
		f.network.setAddress(firstStore+store, address)
		flags = append(flags, fmt.Sprintf("--store-via=%d=%s", store, f.network.proxy(f.t, storeRoute(server, store))))
	}
	return flags
}

// cutStores cuts the routes from feed servers to stores that which picks.
func (f *feedClients) cutStores(which func(server int, store uint64) bool) {
	for server := range f.servers {
		for store := uint64(1); store <= feedStores; store++ {
			if which(server, store) {
				f.network.sever(storeRoute(server, store))
			}
		}
	}
}

func (f *feedClients) shards() *quarryv1.FeedShards {
	directory, err := f.client.FeedDirectory(f.ctx)
	require.NoError(f.t, err)
	return directory.GetShards()
}

// loseShard stops a feed server until its shard has gone to the others and during has returned.
func (f *feedClients) loseShard(stop func(*localcluster.Process), during func()) {
	victim := oneOf(f.rng, f.servers)
	holds := func() bool {
		return slices.ContainsFunc(f.shards().GetShards(), func(s *quarryv1.FeedShard) bool { return s.GetServer() == victim.Addr })
	}
	f.await(victim.Name+" holds a shard", holds)
	stop(victim)
	f.await(victim.Name+" loses its shard", func() bool { return !holds() })
	during()
	victim.Resume()
	require.NoError(f.t, victim.Start())
}

// shardFaults move shards and cut routes. Where a server keeps a way to every store, every subscriber
// must go on while the fault lasts.
func (f *feedClients) shardFaults() []fault {
	goOn := func() { f.awaitResolved(f.subscribers, f.timestamp()) }
	cut := func(pick func(chosen int) func(int, uint64) bool) func(*cluster, []*replica) {
		return func(*cluster, []*replica) {
			defer f.network.heal()
			f.cutStores(pick(f.rng.IntN(len(f.servers))))
			f.follow(feed{name: "joining", keys: f.narrowKeys(), contents: true}, 0)
			f.hold()
			goOn()
		}
	}
	return []fault{
		{"kill a feed server until its shard moves", false, func(*cluster, []*replica) { f.loseShard((*localcluster.Process).Kill, goOn) }},
		{"freeze a feed server until its shard moves", false, func(*cluster, []*replica) { f.loseShard((*localcluster.Process).Pause, goOn) }},
		{"restart feed servers while shards move", false, func(*cluster, []*replica) {
			for before := f.shards().GetGeneration(); f.shards().GetGeneration() < before+3; {
				f.loseShard((*localcluster.Process).Kill, func() {
					f.interrupt(f.capturing(), (*localcluster.Process).Kill, 1)
				})
			}
		}},
		{"cut a feed server off from the stores", true, cut(func(chosen int) func(int, uint64) bool {
			return func(server int, _ uint64) bool { return server == chosen }
		})},
		{"leave each store one feed server", false, cut(func(chosen int) func(int, uint64) bool {
			return func(server int, store uint64) bool { return server != (chosen+int(store))%len(f.servers) }
		})},
		{"cut stores' routes at random", false, func(*cluster, []*replica) {
			for range 4 {
				f.cutStores(func(int, uint64) bool { return f.rng.IntN(2) == 0 })
				f.hold()
				f.network.heal()
			}
		}},
	}
}

// trouble is what subscribers had reached when the wait for them ended, with some keys still in trouble.
type trouble struct {
	name string
	keys []region.Range
	// mark was taken after the trouble began.
	mark region.Timestamp
	// reached has the resolved timestamp of each of the record's feeds that had started.
	reached []region.Timestamp
}

func (t trouble) touches(keys region.Range) bool { return slices.ContainsFunc(t.keys, keys.Overlaps) }

// check is P9.
func (t trouble) check(f findings, feeds []feed) {
	for i, reached := range t.reached {
		if reached < t.mark && !t.touches(feeds[i].keys) {
			f.add("independent", "%s was held at %d, short of %d, by other keys' trouble: %s", feeds[i].name, reached, t.mark, t.name)
		}
	}
}

// TestTroubleElsewhere has regions that stay on their stores, each with a subscriber on one shared
// client. While stores are lost, and shards move, those of the other stores must go on.
func TestTroubleElsewhere(t *testing.T) {
	t.Parallel()
	f := startFeeds(t, 0, true)
	var regions []region.Region
	f.await("the map is whole", func() bool {
		regions = nil
		for span, err := range f.client.Scan(f.ctx, region.Range{}, region.Filter{}) {
			if err == nil && !span.IsGap() {
				regions = append(regions, region.Region{Range: span.Range.Clone(), Leader: span.Leader})
			}
		}
		return len(regions) == feedRegions
	})
	for _, r := range regions {
		f.follow(feed{name: "one region", after: f.first, keys: r.Range}, 0)
	}
	loseStore := func(store uint64) (func(uint64) bool, func()) {
		f.cutStores(func(_ int, id uint64) bool { return id == store })
		return func(id uint64) bool { return id == store }, f.network.heal
	}
	loseHost := func(stop func(*localcluster.Process)) func(uint64) (func(uint64) bool, func()) {
		return func(store uint64) (func(uint64) bool, func()) {
			host := f.hosts[slices.IndexFunc(f.hosts, func(p *localcluster.Process) bool { return p.Addr == f.addresses[store] })]
			stop(host)
			return func(id uint64) bool { return f.addresses[id] == host.Addr }, func() {
				host.Resume()
				require.NoError(t, host.Start())
			}
		}
	}
	var faults []fault
	for _, loss := range []struct {
		name  string
		begin func(store uint64) (lost func(uint64) bool, mend func())
	}{
		{"cut a store off", loseStore},
		{"freeze a store host", loseHost((*localcluster.Process).Pause)},
		{"kill a store host", loseHost((*localcluster.Process).Kill)},
	} {
		faults = append(faults, fault{loss.name, len(faults) == 0, func(*cluster, []*replica) {
			lost, mend := loss.begin(1 + f.rng.Uint64N(feedStores))
			defer mend()
			troubled := trouble{name: loss.name}
			for _, r := range regions {
				if lost(r.Leader) {
					troubled.keys = append(troubled.keys, r.Range)
				}
			}
			// New subscribers read history and contents, beside others that wait for the lost stores'.
			for range 4 {
				f.follow(feed{name: "late", after: f.first, keys: oneOf(f.rng, regions).Range}, 0)
				f.follow(feed{name: "joining", keys: oneOf(f.rng, regions).Range, contents: true}, 0)
			}
			f.outlast(troubled)
			if long() {
				f.loseShard(oneOf(f.rng, []func(*localcluster.Process){(*localcluster.Process).Kill, (*localcluster.Process).Pause}), func() { f.outlast(troubled) })
				// Servers that have never heard from the lost stores must not wait for them either.
				for _, server := range f.servers {
					server.Kill()
					require.NoError(t, server.Start())
				}
				f.outlast(troubled)
			}
		}})
	}
	f.check(faults)
}

// outlast waits for the subscribers outside a trouble to pass the present, and records where all stand.
func (f *feedClients) outlast(t trouble) {
	f.hold()
	t.mark = f.timestamp()
	deadline, held := now()+patience, 0
	for _, s := range f.subscribers {
		for !t.touches(s.keys) && s.resolved.Load() < uint64(t.mark) && now() < deadline {
			rest(f.ctx, pace())
		}
	}
	for _, s := range f.subscribers {
		t.reached = append(t.reached, region.Timestamp(s.resolved.Load()))
		if s.resolved.Load() < uint64(t.mark) {
			held++
		}
	}
	f.t.Logf("%d of %d subscribers were held; the rest went on in %v", held, len(f.subscribers), now()+patience-deadline)
	assert.Positive(f.t, held, "the trouble held nobody")
	f.troubles = append(f.troubles, t)
}
