package storehost

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storeclient"
	"quarry.example/quarry/server/internal/sim/workload"
	"quarry.example/quarry/storefeed"
)

const (
	smallCluster = `"cluster": {"stores": 9, "store_hosts": 3, "regions": 300, "region_bytes": {"min": 1000, "max": 9000}},
		"heartbeats": {"interval_s": 0.3, "changed_fraction": 0.5}`
	unreliable = `"delivery": {"late_fraction": 0.1, "duplicate_fraction": 0.1, "late_ms": {"min": 1, "max": 100}}`
	storm      = `"load": [
		{"kind": "split", "per_s": 60, "batch": {"min": 1, "max": 3}, "pick": "zipf", "skew": 0.5},
		{"kind": "merge", "per_s": 100},
		{"kind": "move", "per_s": 100, "pick": "zipf", "skew": 0.9},
		{"kind": "write", "per_s": 500, "pick": "zipf", "skew": 0.9, "value_bytes": 4, "delete_fraction": 0.2, "hold_ms": {"min": 0, "max": 80}},
		{"kind": "write", "per_s": 100, "batch": {"min": 2, "max": 5}, "value_bytes": 4, "hold_ms": 5}]`
)

func TestAllOfferedWorkIsDoneAndReachesTheMapAndTheFeed(t *testing.T) {
	for _, where := range []string{
		`"pick": "uniform", "span": [0.2, 0.6]`, `"pick": "zipf", "skew": 1.2`, `"pick": "tail", "points": 3`, `"pick": "sweep", "points": 2`,
	} {
		t.Run(where, func(t *testing.T) {
			c := startCluster(t, fmt.Sprintf(`%s, %s, "load": [
				{"kind": "split", "per_s": 60, "batch": {"min": 1, "max": 2}, %[3]s}, {"kind": "merge", "per_s": 60, %[3]s},
				{"kind": "move", "per_s": 60, %[3]s}, {"kind": "write", "per_s": 300, "hold_ms": {"min": 0, "max": 60}, %[3]s},
				{"kind": "write", "per_s": 60, "batch": 3, %[3]s}]`, smallCluster, unreliable, where))
			requireSameWrites := c.follow()
			c.start()
			c.workFor(60)
			c.quiesce()
			for i, work := range c.work() {
				require.InEpsilon(t, work.Offered, work.Done, 0.01, "load entry %d", i)
			}
			c.requireSameMap()
			requireSameWrites()
		})
	}
}

func TestARegionMovesThoughItsOpenWritesDoNotFitInAMessage(t *testing.T) {
	c := startCluster(t, `"cluster": {"stores": 2, "regions": 1}, "load": [
		{"kind": "write", "per_s": 100, "to_s": 0.2, "value_bytes": 1500000, "hold_ms": 1000}]`)
	c.start()
	c.until("the writes are open", func() bool { return c.work()[0].Offered*1500000 > region.MaxMessageBytes })
	c.moveLeader(nil, 3-c.configs[0].Keys.Leader(0))
	c.quiesce()
	writes := c.work()[0]
	require.Equal(t, writes.Offered, writes.Done)
}

func TestWorkThatAStoppedStoreMakesImpossibleIsNotOffered(t *testing.T) {
	for _, hosts := range []int{1, 2} {
		c := startCluster(t, fmt.Sprintf(`"cluster": {"stores": 2, "store_hosts": %d, "regions": 20},
			"load": [{"kind": "move", "per_s": 100}]`, hosts))
		for _, h := range c.hosts {
			h.StopStores([]uint64{2}, true, nil)
		}
		c.start()
		c.until("moves are offered", func() bool { return c.work()[0].Offered > 10 })
		c.quiesce()
		require.Equal(t, Work{}, c.work()[0])
	}
}

func TestWorkLostToAHostThatNoEventStoppedStaysOffered(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		c := startCluster(t, `"cluster": {"stores": 2, "store_hosts": 2, "regions": 20}, "load": [{"kind": "move", "per_s": 100}]`)
		require.NoError(t, c.hosts[1].Close())
		c.hosts = c.hosts[:1]
		if stopped {
			c.hosts[0].HostStopped(1)
		}
		c.start()
		c.until("moves are offered", func() bool { return c.work()[0].Offered > 10 })
		c.quiesce()
		require.Zero(t, c.work()[0].Done)
		require.Equal(t, stopped, c.work()[0].Offered == 0)
	}
}

func TestAKilledHostsOpenWritesWereNotOffered(t *testing.T) {
	c := startCluster(t, `"cluster": {"stores": 1}, "load": [{"kind": "write", "per_s": 500, "hold_ms": 1e6}]`)
	c.start()
	c.until("writes are open", func() bool { return c.work()[0].Offered > 10 })
	require.Equal(t, []Work{{}}, c.hosts[0].LastWork())
}

func TestAWriteCommitsThoughItsHoldEndsWhileItsBatchIsBeingStamped(t *testing.T) {
	const keys = 20_000
	c := startCluster(t, `"cluster": {"stores": 1, "regions": 1}`)
	c.start()
	h := c.hosts[0]
	h.run.locked(func() {
		for i := range 2 * keys {
			w := &write{Change: region.Change{Key: fmt.Append(nil, i%keys)}, hold: time.Microsecond * time.Duration(1-i/keys)}
			require.NoError(t, h.stamper.beginSingle(w, h.regions.table.Find(w.Key)))
		}
	})
	c.quiesce()
	require.Len(t, c.observers[0].saved, 2*keys)
}

func TestCrashesLoseNoRegionAndNoWrite(t *testing.T) {
	c := startCluster(t, smallCluster+","+unreliable+","+storm)
	requireSameWrites := c.follow()
	c.start()
	for round := range 6 {
		c.workFor(10)
		c.crash(round % len(c.hosts))
	}
	c.quiesce()
	c.requireSameMap()
	requireSameWrites()
	requireOneMeaningForEachReport(t, c)
}

// requireOneMeaningForEachReport fails if a restart made a host use an epoch, term and counter twice.
func requireOneMeaningForEachReport(t *testing.T, c *cluster) {
	meanings := map[string]string{}
	for _, w := range c.observers {
		sent, _ := w.reports()
		for _, r := range sent {
			name := fmt.Sprint(r.ID, r.Epoch, r.Term, r.Counter)
			if meanings[name] == "" {
				meanings[name] = fmt.Sprint(r)
			}
			require.Equal(t, meanings[name], fmt.Sprint(r))
		}
	}
}

func TestStoppedStoresAreTakenOverAndReturnOutdated(t *testing.T) {
	// Stores 1, 4 and 7 are a whole host, so their regions must go to other hosts.
	for name, stopped := range map[string][]uint64{"some of a host": {1, 2}, "all of a host": {1, 4, 7}} {
		for _, pause := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " pause=", pause), func(t *testing.T) {
				c := startCluster(t, smallCluster+","+storm)
				requireSameWrites := c.follow()
				c.start()
				c.workFor(10)
				takeover := workload.Uniform(0, 100)
				for _, h := range c.hosts {
					h.StopStores(stopped, pause, &takeover)
				}
				c.until("the stopped stores lead nothing", func() bool {
					c.spareSwampedHosts()
					return !slices.ContainsFunc(c.regions(), func(r region.Region) bool { return slices.Contains(stopped, r.Leader) })
				})
				c.workFor(10)
				_, before := c.observers[0].reports()
				for _, h := range c.hosts {
					h.ReturnStores(stopped)
				}
				c.workFor(10)
				c.quiesce()
				_, after := c.observers[0].reports()
				require.Greater(t, after[region.Outdated], before[region.Outdated]+10)
				c.requireSameMap()
				requireSameWrites()
				requireOneMeaningForEachReport(t, c)
				c.hosts[0].run.locked(func() { require.Zero(t, c.observers[0].leaderless) })
			})
		}
	}
}

func TestTheEventLoopGoesOnWhileAStoreStopsAndReturns(t *testing.T) {
	c := startCluster(t, `"cluster": {"stores": 2, "store_hosts": 1, "regions": 2000}`)
	c.start()
	h := c.hosts[0]
	requireAStepDuring := func(what string, do func()) {
		h.run.lockedInTurn(func() {
			stepped := false
			h.run.after(-time.Hour, func() { stepped = true })
			do()
			require.True(t, stepped, what)
		})
	}
	requireAStepDuring("the stop", func() { h.faults.stopStores([]uint64{1}, true, &takeovers{delay: new(workload.Fixed(0))}) })
	c.until("the stopped store leads nothing", func() bool {
		return !slices.ContainsFunc(c.regions(), func(r region.Region) bool { return r.Leader == 1 })
	})
	requireAStepDuring("the return", func() { h.faults.returnStore(1) })
	c.quiesce()
	c.requireSameMap()
	h.run.locked(func() { require.Zero(t, c.observers[0].leaderless) })
}

func TestRegionsOnTheirWayToAHostWhoseStoresStopAreTakenOver(t *testing.T) {
	for _, pause := range []bool{false, true} {
		c := startCluster(t, `"cluster": {"stores": 3, "regions": 300}, "heartbeats": {"interval_s": 0.3},
			"load": [{"kind": "move", "per_s": 1500}, {"kind": "write", "per_s": 1000, "hold_ms": 100}]`)
		requireSameWrites := c.follow()
		c.start()
		c.workFor(200)
		for _, h := range c.hosts {
			h.StopStores([]uint64{1, 2}, pause, new(workload.Fixed(0)))
		}
		c.quiesce()
		for _, r := range c.regions() {
			require.EqualValues(t, 3, r.Leader)
		}
		c.requireSameMap()
		requireSameWrites()
	}
}

func TestAKilledStoreReturnsWithHigherTerms(t *testing.T) {
	c := startCluster(t, smallCluster)
	c.start()
	c.hosts[0].StopStores([]uint64{1}, false, nil)
	c.hosts[0].ReturnStores([]uint64{1})
	c.quiesce()
	c.requireSameMap()
	for _, r := range c.regions() {
		require.Equal(t, r.Leader == 1, r.Term == 2)
	}
}

func TestResizeShowsAtTheNextHeartbeatUntilItIsUndone(t *testing.T) {
	c := startCluster(t, `"cluster": {"stores": 2, "store_hosts": 1, "regions": 100, "region_bytes": 10},
		"heartbeats": {"interval_s": 0.1, "phase": "per_store", "burst_ms": 5, "tick_ms": 20}`)
	c.start()
	sizeIs := func(bytes uint64) func() bool {
		return func() bool {
			size, err := c.client.Size(c.ctx, region.Range{})
			return err == nil && size.Bytes == bytes
		}
	}
	undo := c.hosts[0].Resize(workload.Span{0.5, 0.75}, workload.Fixed(0))
	c.until("a quarter of the bytes are gone", sizeIs(750))
	undo()
	c.until("they are back", sizeIs(1000))
}

func TestUsersWriteAndMove(t *testing.T) {
	c := startCluster(t, smallCluster)
	c.start()
	stores := storeclient.New(c.client, nil)
	defer stores.Close()
	key := []byte("key")
	put, err := stores.Put(c.ctx, key, []byte("value"))
	require.NoError(t, err)
	span, err := c.client.Locate(c.ctx, key)
	require.NoError(t, err)
	to := span.Leader%9 + 1
	c.moveLeader(key, to)
	deleted, err := stores.Delete(c.ctx, key)
	require.NoError(t, err)

	owner := c.configs[0].Keys.HostOf(to)
	c.crash(owner)
	contents := func(at region.Timestamp) (values []string, err error) {
		err = c.hosts[owner].history.Contents(span.Range, at, func(change region.Change) error {
			values = append(values, string(change.Value))
			return nil
		})
		return values, err
	}
	values, err := contents(put)
	require.NoError(t, err)
	require.Equal(t, []string{"value"}, values, "the history moved with the region")
	values, err = contents(deleted)
	require.NoError(t, err)
	require.Empty(t, values)
	c.hosts[owner].run.locked(func() { c.hosts[owner].history.raiseTrimmed(uint64(deleted)) })
	_, err = contents(put)
	require.ErrorIs(t, err, storefeed.ErrExpired)

	_, err = stores.Put(c.ctx, key, make([]byte, maxPutBytes+1))
	require.ErrorIs(t, err, client.ErrInvalid)
}

func TestAStoreIsFoundAfterAnotherServerTakesItsAddress(t *testing.T) {
	c := startCluster(t, smallCluster)
	c.start()
	other, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	go other.Serve(c.ctx)
	stores, key := storeclient.New(c.client, nil), []byte("key")
	defer stores.Close()
	span, err := c.client.Locate(c.ctx, key)
	require.NoError(t, err)
	putWithStoreAt := func(address string) error {
		require.NoError(t, c.client.RegisterStore(c.ctx, client.Store{ID: span.Leader, Address: address, Labels: map[string]string{Label: "0"}}))
		_, err := stores.Put(c.ctx, key, nil)
		return err
	}
	require.ErrorIs(t, putWithStoreAt(other.Address()), client.ErrInvalid)
	require.NoError(t, putWithStoreAt(c.configs[c.configs[0].Keys.HostOf(span.Leader)].Address))
}

// BenchmarkQuietHistory asks for the history of regions that have none, on a host that has some.
func BenchmarkQuietHistory(b *testing.B) {
	w := workload.Default()
	w.Cluster.Regions, w.Keys.Groups = 2_000_000, 1000
	keys := keyspace.New(w, 1)
	h := &history{batches: &batchWriter{}, index: &versionIndex{keys: keys, cells: make([]atomic.Uint64, keys.Regions())}}
	h.batches.newestVersion.Store(2)
	var ranges []region.Range
	for slot := 0; slot < keys.Regions(); slot += 8 {
		ranges = append(ranges, keys.Range(slot, slot+1))
	}
	for i := 0; b.Loop(); i++ {
		if err := h.History(ranges[i%len(ranges)], 1, 2, nil); err != nil {
			b.Fatal(err)
		}
	}
}
