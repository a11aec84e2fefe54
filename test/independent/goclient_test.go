package independent

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// TestGoClient holds the Go client to its own promises, while it has many calls under way.
func TestGoClient(t *testing.T) {
	t.Parallel()
	for gateways := range 2 {
		t.Run(fmt.Sprint("gateways=", gateways), func(t *testing.T) {
			c := startCallers(t, gateways)
			defer func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				t.Logf("saved: %d; seen: %v", c.reports.Load(), c.seen)
				c.found.report(t)
				for what, least := range map[string]int{"lookup": 300, "size": 100, "timestamp": 50, "superseded": 1, "overloaded": 1, "out of time": 1, "closed": 1} {
					assert.GreaterOrEqual(t, c.seen[what], least, "too few of %q", what)
				}
			}()
			idle := c.newClient()
			require.NoError(t, errorOf(idle.Stores(c.ctx)))
			load, stamps := newCrowd(c.ctx, t), new(tape[region.Timestamp])
			caches := []*client.RouteCache{c.startLoad(load, 0, stamps), c.startLoad(load, 1, stamps)}

			c.suffer(c.clientFaults())
			if gateways == 0 {
				for _, old := range c.members() {
					c.addMember(false)
					c.removeMember(old, func() {})
				}
			}
			load.stop()

			c.await("every call and report has ended", func() bool { return c.open.Load() == 0 })
			taken := slices.Sorted(slices.Values(stamps.all()))
			assert.Equal(t, len(taken), len(slices.Compact(taken)), "timestamps: one was handed out twice")
			for i := range meters {
				last := meterReport(i, c.reported[i].Load())
				assert.Equal(t, last.Bytes, c.saved[i].Load(), "verdict: the last report of meter %d was not saved", i)
				span, err := idle.Locate(c.ctx, last.Range.Start)
				require.NoError(t, err, "an idle client lost the cluster")
				assert.Equal(t, last.Bytes, span.Bytes, "fresh: meter %d at the end", i)
				for _, cache := range caches {
					c.await("a route cache has the last epoch", func() bool {
						r, err := cache.Locate(c.ctx, last.Range.Start)
						return err == nil && r.Epoch == last.Epoch
					})
				}
			}
			require.NoError(t, errorOf(idle.Timestamp(c.ctx)), "an idle client lost the leader")
		})
	}
}

// startCallers returns once every meter is in the map.
func startCallers(t *testing.T, gateways int) *callers {
	c := &callers{cluster: startCluster(t, 3, gateways), found: findings{}, seen: map[string]int{}}
	c.acknowledged = func() int { return int(c.reports.Load()) }
	require.NoError(t, c.client.RegisterStore(c.ctx, client.Store{ID: 1, Address: "127.0.0.1:1"}))
	report := c.newMeterReporter(c.client)
	for i := range meters {
		report(i)
	}
	c.await("the meters are saved", func() bool { return c.open.Load() == 0 })
	return c
}

// startLoad starts one of two clients, which reports every other meter and reads them all.
func (c *callers) startLoad(load *crowd, which int, stamps *tape[region.Timestamp]) *client.RouteCache {
	from := c.connect()
	report, writes, reads, routes := c.newMeterReporter(from), random(1000+which), random(1010+which), random(1020+which)
	load.repeat(pace(), func() {
		for range 8 {
			report(2*writes.IntN(meters/2) + which)
		}
	})
	load.repeat(pace(), func() {
		for range 1 + reads.IntN(8) {
			c.read(from, reads)
		}
	})
	for range 3 {
		load.repeat(pace(), func() { c.takeTimestamp(from, stamps) })
	}
	cache := from.NewRouteCache(c.ctx, meters)
	load.repeat(pace(), func() {
		end := c.begin("route", callTimeout)
		end(errorOf(cache.Locate(c.ctx, meterRange(routes.IntN(meters)).Start)))
	})
	return cache
}

// clientFaults are those of the replicas that leave the members as they are, the gateways', and the clients' own.
func (c *callers) clientFaults() []fault {
	faults := []fault{
		{"a flood of lookups, while each follower freezes", true, func(_ *cluster, m []*replica) {
			from, rng, flood := c.connect(), random(1030), newCrowd(c.ctx, c.t)
			defer from.Close()
			flood.repeat(pace(), func() {
				// A client takes 65,536 calls of one kind.
				for sent := 0; sent < 70_000 && flood.ctx.Err() == nil; sent++ {
					c.lookUp(c.ctx, callTimeout, from, rng, 1+rng.IntN(4))
				}
			})
			defer flood.stop()
			before := c.overloaded()
			for c.await("the flood is refused", func() bool { return c.overloaded() > before }); len(m) > 1; m = m[1:] {
				m[1].Pause()
				c.hold()
				m[1].Resume()
			}
		}},
		{"freeze all for longer than a call may take, and close a client meanwhile", true, func(_ *cluster, m []*replica) {
			from, rng := c.connect(), random(1031)
			c.read(from, rng)
			for _, r := range m {
				r.Pause()
				defer r.Resume()
			}
			rest(c.ctx, callTimeout)
			for range 1000 {
				c.read(from, rng)
			}
			c.hold()
			from.Close()
		}},
	}
	for i, name := range []string{"kill the leader", "freeze the leader", "isolate the leader", "freeze a follower", "deafen the leader", "kill all", "transfer leadership", "cut routes at random"} {
		faults = append(faults, fault{name, i < 3 && len(c.gateways) == 0, replicaFault(name).run})
	}
	for _, o := range outages[:len(outages)*len(c.gateways)] {
		faults = append(faults, fault{"the gateway: " + o.name, o.name == "killed" || o.name == "frozen", func(_ *cluster, m []*replica) {
			c.awaitListing(m, c.gateways, true)
			c.hold()
			defer o.begin(c.cluster, m, c.gateways)()
			c.progress()
			c.hold()
		}})
	}
	return faults
}

func (c *callers) overloaded() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seen["overloaded"]
}

// TestNoCallIsLeftOnAFrozenFollower holds a client to "reads in flight there move to another replica", where
// one kind of call finds the follower frozen and later calls of another kind are answered elsewhere.
func TestNoCallIsLeftOnAFrozenFollower(t *testing.T) {
	t.Parallel()
	c := startCallers(t, 0)
	followers := c.settle()[1:]
	// A client holds later lookups back once several are overdue, so the second pace leaves fewer.
	for i := range 2 * len(followers) {
		frozen, apart := followers[i%2], []time.Duration{10 * time.Millisecond, 30 * time.Millisecond}[i/2]
		// Each client has chosen one of the two followers.
		var clients []*client.Client
		for range 4 {
			from, err := client.New(client.Config{Endpoints: addressesOf(c.members()), Timeout: lateAfter})
			require.NoError(t, err)
			defer from.Close()
			require.NoError(t, errorOf(from.Size(c.ctx, region.Range{})))
			clients = append(clients, from)
		}
		rest(c.ctx, 200*time.Millisecond)
		frozen.Pause()
		for _, from := range clients {
			from.SizeFunc(c.ctx, region.Range{}, func(region.Size, error) {})
		}
		rest(c.ctx, 70*time.Millisecond)
		var outcomes tape[error]
		sent := 0
		for until := now() + time.Second; now() < until || len(outcomes.all()) < sent && now() < until+lateAfter; sent += len(clients) {
			for _, from := range clients {
				from.LookupFunc(c.ctx, []region.Query{{By: region.ByID, ID: 1}}, func(_ []region.Span, err error) { outcomes.add(err) })
			}
			rest(c.ctx, apart)
		}
		c.await("every lookup has ended", func() bool { return len(outcomes.all()) == sent })
		frozen.Resume()
		require.Empty(t, slices.DeleteFunc(outcomes.all(), func(err error) bool { return err == nil }), "of %d lookups", sent)
		c.settle()
	}
}

// TestAllocationsEndWithinTheirTimeout has callers whose counts do not fit in one request.
func TestAllocationsEndWithinTheirTimeout(t *testing.T) {
	t.Parallel()
	c := &callers{cluster: startCluster(t, 1, 0), found: findings{}, seen: map[string]int{}}
	from, waiting := c.connect(), newCrowd(c.ctx, t)
	require.NoError(t, errorOf(from.Timestamp(c.ctx)))
	c.kill(c.members()...)
	for range 5 {
		waiting.Go(func() {
			end := c.begin("call for timestamps", callTimeout)
			assert.False(t, end(errorOf(from.Timestamps(c.ctx, region.MaxTimestamps))))
		})
	}
	waiting.Wait()
	c.found.report(t)
}

// TestAWatchLeavesEveryFrozenFollower has one watch outlive many faults, which must not make it slower to move.
// It runs alone, since under the race detector the other tests can hold up this process for most of the time allowed.
func TestAWatchLeavesEveryFrozenFollower(t *testing.T) {
	c := startCluster(t, 3, 0)
	var updates atomic.Int64
	watching := newCrowd(c.ctx, t)
	watching.Go(func() {
		err := c.client.WatchMap(watching.ctx, client.MapWatch{}, func(client.MapUpdate) error { updates.Add(1); return nil })
		assert.Error(t, watching.ctx.Err(), "the watch ended: %v", err)
	})
	awaitUpdates := func() {
		before := updates.Load()
		c.await("the watch goes on", func() bool { return updates.Load() > before+1 })
	}
	followers := c.settle()[1:]
	for i := range 7 {
		awaitUpdates()
		followers[i%2].Pause()
		from := now()
		awaitUpdates()
		require.Less(t, now()-from, lateAfter, "freeze %d", i+1)
		followers[i%2].Resume()
		c.settle()
	}
}
