package independent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/simpb"
)

// feedClients are the writers and subscribers of a run, and the processes that only feeds need.
type feedClients struct {
	*cluster
	servers, hosts []*localcluster.Process
	feeds          []quarryv1.FeedServiceClient
	stores         map[string]simpb.SimStoreServiceClient
	addresses      map[uint64]string
	// keys are few and sorted, so that each is written often and by several writers at once.
	keys      []string
	locate    func(ctx context.Context, key []byte) (region.Span, error)
	writes    tape[write]
	committed atomic.Int64
	// first is before every write.
	first       region.Timestamp
	readers     *crowd
	subscribers []*subscriber
	named       []*named
	troubles    []trouble
	// still keeps every region on its first store.
	still bool
}

func TestFeeds(t *testing.T) {
	t.Parallel()
	f := startFeeds(t, 0, false)
	f.check(append(f.faults(), f.shardFaults()...))
}

func (f *feedClients) check(faults []fault) {
	t := f.t
	f.subscribe()
	f.startNamed(false)
	f.startNamed(true)
	tries, writers := newCrowd(f.ctx, t), newCrowd(f.ctx, t)
	for i := range 12 {
		rng := random(500 + i)
		writers.repeat(2*pace(), func() { f.write(tries, rng) })
	}
	f.suffer(faults)
	f.subscribe()

	// P9: on every server one subscriber reads nothing, while the others must reach the end.
	prompt, wake := slices.Clone(f.subscribers), make(chan struct{})
	f.stall(wake)
	for range 10 {
		f.progress()
	}
	writers.stop()
	tries.stop()
	end := f.timestamp()
	f.awaitResolved(prompt, end)
	close(wake)
	f.awaitResolved(f.subscribers, end)
	f.readers.stop()

	record := feedRecord{keys: f.keys, writes: f.writes.all(), end: end, troubles: f.troubles}
	for _, s := range f.subscribers {
		record.feeds = append(record.feeds, s.feed)
	}
	seen := map[checkpointKind]int{}
	for _, n := range f.named {
		calls := n.calls.all()
		record.feeds, record.named = append(record.feeds, n.feeds.all()...), append(record.named, namedRecord{n.options.Name, f.first, calls})
		for _, c := range calls {
			seen[c.kind]++
		}
	}
	record.check().report(t)
	t.Logf("named subscriptions: %v; generations of shards: %d", seen, f.shards().GetGeneration())
	if !f.still {
		assert.Positive(t, min(seen[confirmed], seen[fenced], seen[listed]), "named subscriptions saw too little")
	}
	f.requireCoverage()
}

func startFeeds(t *testing.T, gateways int, still bool) *feedClients {
	f := &feedClients{cluster: startCluster(t, 3, gateways), stores: map[string]simpb.SimStoreServiceClient{}, addresses: map[uint64]string{}, still: still}
	f.acknowledged = func() int { return int(f.committed.Load()) }
	f.locate = f.client.Locate
	f.first, f.readers = f.timestamp(), newCrowd(f.ctx, t)
	firstID, err := f.client.AllocateIDs(f.ctx, feedRegions)
	require.NoError(t, err)
	for i := range storeHosts {
		host := f.spawn(localcluster.RoleStoreHost, func(p *localcluster.Process) []string {
			return []string{storeHostCommand, p.DataDir, p.Addr, f.settingsPath, fmt.Sprint(i), fmt.Sprint(*seed), fmt.Sprint(firstID), fmt.Sprint(still)}
		})
		f.hosts, f.stores[host.Addr] = append(f.hosts, host), simpb.NewSimStoreServiceClient(dial(t, host.Addr))
	}
	f.await("the stores register", func() bool {
		registered, _ := f.client.Stores(f.ctx)
		for _, store := range registered {
			f.addresses[store.ID] = store.Address
		}
		return len(f.addresses) == feedStores
	})
	// Logs this small send a subscriber that falls behind to the disk, and then to the stores.
	for i := range 3 + min(*rounds, 1) {
		proxies := f.storeProxies(i)
		server := f.spawn(localcluster.RoleFeed, func(p *localcluster.Process) []string {
			return append([]string{"feed", "--data", p.DataDir, "--listen", p.Addr, "--config", f.settingsPath, "--log-memory=1MiB", "--log-disk=2MiB"}, proxies...)
		})
		f.servers, f.feeds = append(f.servers, server), append(f.feeds, quarryv1.NewFeedServiceClient(dial(t, server.Addr)))
	}
	initial := keyspace.New(storesWorkload(*seed, still), firstID)
	for slot := range feedRegions {
		f.keys = append(f.keys, string(initial.AppendKeyIn(nil, f.rng, slot)))
	}
	return f
}

func (f *feedClients) timestamp() region.Timestamp {
	stamp, err := f.client.Timestamp(f.ctx)
	require.NoError(f.t, err)
	return stamp
}

// write begins a put or delete, and moves on after tryTimeout. The try stays open, so that a late answer is checked too.
func (f *feedClients) write(tries *crowd, rng *rand.Rand) {
	key, deleted := []byte(oneOf(rng, f.keys[:1+rng.IntN(len(f.keys))])), rng.IntN(10) == 0
	value := fmt.Appendf(nil, "%d%*s", rng.Uint64(), 1<<rng.IntN(13), "")
	waiting, moveOn := context.WithTimeout(f.ctx, tryTimeout)
	tries.Go(func() {
		defer moveOn()
		f.try(tries.ctx, key, value, deleted)
	})
	<-waiting.Done()
}

// try asks the store that the map names, once.
func (f *feedClients) try(ctx context.Context, key, value []byte, deleted bool) {
	span, err := f.locate(ctx, key)
	if err != nil || span.IsGap() {
		return
	}
	store, w := f.stores[f.addresses[span.Leader]], write{change: changeOf(key, value, 0, deleted), sent: now()}
	var answer interface{ GetCommitTimestamp() uint64 }
	if deleted {
		answer, err = store.Delete(ctx, &simpb.DeleteRequest{Key: key})
	} else {
		answer, err = store.Put(ctx, &simpb.PutRequest{Key: key, Value: value})
	}
	w.back = now()
	if err == nil {
		w.stamp = region.Timestamp(answer.GetCommitTimestamp())
		f.committed.Add(1)
	}
	f.writes.add(w)
}

func (f *feedClients) newSubscriber(s feed) *subscriber {
	s.name = fmt.Sprint(s.name, " ", len(f.subscribers))
	f.subscribers = append(f.subscribers, &subscriber{feed: s})
	return f.subscribers[len(f.subscribers)-1]
}

func (f *feedClients) someKeys() region.Range {
	from := f.rng.IntN(len(f.keys) / 2)
	return region.Range{Start: []byte(f.keys[from]), End: []byte(f.keys[from+1+f.rng.IntN(len(f.keys)/2-1)])}
}

// narrowKeys holds one or two of the written keys, so it usually lies within one shard.
func (f *feedClients) narrowKeys() region.Range {
	from := f.rng.IntN(len(f.keys) - 2)
	return region.Range{Start: []byte(f.keys[from]), End: []byte(f.keys[from+1+f.rng.IntN(2)])}
}

// subscribe starts one subscriber of each kind.
func (f *feedClients) subscribe() {
	after := f.first
	f.follow(feed{name: "whole", after: after}, 0)
	f.follow(feed{name: "deduplicating", after: after, keys: f.someKeys(), deduplicate: true}, 0)
	f.follow(feed{name: "slow", after: after, keys: f.someKeys()}, 2*pace())
	for range 8 {
		f.follow(feed{name: "narrow", after: after, keys: f.narrowKeys()}, 0)
	}
	for _, keys := range []region.Range{{}, f.someKeys(), f.narrowKeys(), f.narrowKeys()} {
		s, rng := f.newSubscriber(feed{name: "wandering", after: after, keys: keys}), random(600+len(f.subscribers))
		f.readers.Go(func() { s.followByGRPC(f.readers.ctx, rng, f.feeds) })
	}
}

func (f *feedClients) follow(options feed, dawdle time.Duration) {
	f.run(f.newSubscriber(options), dawdle)
}

// run has all Go subscribers share one client, and so its connections.
func (f *feedClients) run(s *subscriber, dawdle time.Duration) {
	f.readers.Go(func() {
		if err := s.followByClient(f.readers.ctx, f.client, dawdle); f.readers.ctx.Err() == nil {
			f.t.Errorf("%s ended: %v", s.name, err)
		}
	})
}

// stall gives every server a subscriber with all history to read, which reads nothing until wake.
// As many more stall on the Go client that the others use.
func (f *feedClients) stall(wake <-chan struct{}) {
	for _, p := range f.servers {
		s, server := f.newSubscriber(feed{name: "stalled", after: f.first}), quarryv1.NewFeedServiceClient(dial(f.t, p.Addr))
		f.readers.repeat(pace(), func() {
			s.stream(f.readers.ctx, server, func() { awaitClose(f.readers.ctx, wake) })
		})
		sharing := f.newSubscriber(feed{name: "stalled on a shared connection", after: f.first})
		sharing.wake = wake
		f.run(sharing, 0)
		f.await(s.name+" connects", func() bool { return s.connections.Load() > 0 && sharing.connections.Load() > 0 })
	}
}

func (f *feedClients) awaitResolved(subscribers []*subscriber, stamp region.Timestamp) {
	for _, s := range subscribers {
		f.await(s.name+" is resolved to the end", func() bool { return s.resolved.Load() >= uint64(stamp) })
	}
}

// capturing is a feed server that holds a shard, or any while that is being settled.
func (f *feedClients) capturing() []*localcluster.Process {
	for i, server := range f.feeds {
		ctx, cancel := context.WithTimeout(f.ctx, tryTimeout)
		status, err := server.FeedStatus(ctx, &quarryv1.FeedStatusRequest{})
		cancel()
		if err == nil && status.GetShard() != nil {
			return f.servers[i : i+1]
		}
	}
	return f.servers[:1]
}

func (f *feedClients) faults() (faults []fault) {
	for _, target := range []struct {
		name string
		pick func() []*localcluster.Process
	}{
		{"the capturing feed server", f.capturing},
		{"a store host", func() []*localcluster.Process { return f.hosts[f.rng.IntN(storeHosts):][:1] }},
		{"a feed server", func() []*localcluster.Process { return f.servers[f.rng.IntN(len(f.servers)):][:1] }},
		{"every feed server", func() []*localcluster.Process { return f.servers }},
		{"every store host", func() []*localcluster.Process { return f.hosts }},
	} {
		short := len(faults) < 4
		faults = append(faults,
			fault{"kill " + target.name, short, func(*cluster, []*replica) { f.interrupt(target.pick(), (*localcluster.Process).Kill, 1) }},
			fault{"freeze " + target.name, short, func(*cluster, []*replica) {
				// Long runs freeze for longer than the 2.5 s after which a silent server is left.
				f.interrupt(target.pick(), (*localcluster.Process).Pause, 1+min(*rounds, 1)*f.rng.IntN(8))
			}})
	}
	for _, other := range replicaFaults {
		if slices.Contains([]string{"kill all", "freeze the leader", "isolate the leader", "wipe a minority", "replace a member"}, other.name) {
			other.short = other.name == "kill all"
			faults = append(faults, other)
		}
	}
	return faults
}

// interrupt starts a subscriber just before it stops processes, so that its contents are cut short too.
func (f *feedClients) interrupt(victims []*localcluster.Process, stop func(*localcluster.Process), holds int) {
	f.follow(feed{name: "joining", keys: f.someKeys(), contents: true}, 0)
	rest(f.ctx, time.Duration(f.rng.IntN(5000))*time.Microsecond)
	for _, p := range victims {
		stop(p)
	}
	for range holds {
		f.hold()
	}
	for _, p := range victims {
		p.Resume()
		require.NoError(f.t, p.Start())
	}
	if f.rng.IntN(2) == 0 {
		f.awaitResolved(f.subscribers[:1], f.timestamp())
	}
}

// requireCoverage fails a run that saw too little to prove anything.
func (f *feedClients) requireCoverage() {
	var changes, resolved, connections, reshaped, moved uint64
	for _, s := range f.subscribers {
		connections += s.connections.Load()
		for _, d := range s.deliveries {
			changes, resolved = changes+uint64(len(d.changes)), resolved+min(uint64(d.resolved), 1)
		}
	}
	for span, err := range f.client.Scan(f.ctx, region.Range{}, region.Filter{}) {
		require.NoError(f.t, err)
		reshaped, moved = reshaped+span.Epoch.Version-1, moved+max(span.Term, 1)-1
	}
	f.t.Logf("seen: %d writes acknowledged of %d; %d subscribers got %d changes and %d resolved timestamps, and connected anew %d times; versions rose by %d and terms by %d",
		f.committed.Load(), len(f.writes.all()), len(f.subscribers), changes, resolved, connections, reshaped, moved)
	assert.Greater(f.t, changes, uint64(2000), "too few changes")
	assert.Greater(f.t, resolved, uint64(50), "too few resolved timestamps")
	assert.Greater(f.t, connections, uint64(5), "too few connections")
	if !f.still {
		assert.Greater(f.t, min(reshaped, moved), uint64(10), "too few splits, merges or moves")
	}
}
