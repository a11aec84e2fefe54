package stores

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/tlsfolder"
)

var raftFaults = flag.Int("raft-faults", 4, "how often stores of examples/raftstore are killed or paused at random")

// raftCluster has several of examples/raftstore, under TLS. Stores 1 to 3 are one zone, and so on.
type raftCluster struct {
	*harness.Rig
	stores []*localcluster.Process
}

func zoneOfStore(id uint64) uint64 { return (id - 1) / 3 }

func startRaftStores(t *testing.T) *raftCluster { return startSomeRaftStores(t, 9) }

func startSomeRaftStores(t *testing.T, count uint64, flags ...string) *raftCluster {
	binary := harness.BuildExample(t, "raftstore")
	c := &raftCluster{Rig: harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true, TLS: true})}
	for id := uint64(1); id <= count; id++ {
		credentials, err := c.Issue(fmt.Sprint("store-", id), security.Identity{Role: security.Store, Stores: security.Stores{First: id, Last: id}})
		require.NoError(t, err)
		store, err := c.Spawn(localcluster.Spec{Role: localcluster.RoleStoreHost, Args: func(p *localcluster.Process) []string {
			p.SetBinary(binary)
			return append([]string{
				fmt.Sprint("-id=", id), fmt.Sprint("-label=zone=", zoneOfStore(id)), "-first",
				"-data", p.DataDir, "-listen", p.Addr, "-http", p.HTTPAddr, "-tls", credentials, "-endpoints", strings.Join(c.Endpoints(), ","),
			}, flags...)
		}})
		require.NoError(t, err)
		c.stores = append(c.stores, store)
	}
	for id := uint64(1); id <= count; id++ {
		c.AwaitStore(id, func(s client.Store) bool { return s.TakesOrders })
	}
	return c
}

func (c *raftCluster) regionOf(key int) region.Region {
	span, _ := c.Client.Locate(c.T.Context(), []byte(checkedKey(key)))
	return span.Region
}

// spread follows single plans until no order is pending, and each region has one peer in each zone.
func (c *raftCluster) spread() {
	c.T.Helper()
	require.Eventually(c.T, func() bool {
		if orders, err := c.Client.Orders(c.T.Context()); err != nil || len(orders) > 0 {
			return false
		}
		for key := range checkedKeys {
			if !isSpread(c.regionOf(key)) {
				harness.Run(c.T, c.Aimed("rebalance", "--apply")...)
				return false
			}
		}
		return true
	}, harness.Patience, 50*time.Millisecond)
	c.awaitCaughtUp()
}

func isSpread(r region.Region) bool {
	return slices.EqualFunc(r.Peers, []uint64{0, 1, 2}, func(peer, zone uint64) bool { return zoneOfStore(peer) == zone })
}

// awaitCaughtUp waits for one region at a time, since on a slow machine there may always be an election somewhere.
func (c *raftCluster) awaitCaughtUp() {
	c.T.Helper()
	require.Eventually(c.T, func() bool { orders, err := c.Client.Orders(c.T.Context()); return err == nil && len(orders) == 0 }, harness.Patience, 50*time.Millisecond)
	for key := range checkedKeys {
		require.Eventually(c.T, func() bool { r := c.regionOf(key); return isSpread(r) && len(r.Lagging()) == 0 }, harness.Patience, 10*time.Millisecond, checkedKey(key))
	}
}

// orderAtRandom gives a region one step that leaves it a peer in each zone. Many are refused, as when it has an order already.
func (c *raftCluster) orderAtRandom(ctx context.Context, rng *rand.Rand) {
	key := rng.IntN(checkedKeys)
	r, next := c.regionOf(key), c.regionOf((key+5)%checkedKeys)
	if len(r.Peers) != 3 || len(next.Peers) != 3 {
		return
	}
	order, goal := client.Order{Region: r}, 1+rng.Uint64N(9)
	if rng.IntN(4) > 0 && next.ID != r.ID {
		// It moves towards a neighbour, to merge with that.
		goal = append(slices.DeleteFunc(slices.Clone(next.Peers), func(id uint64) bool { return slices.Contains(r.Peers, id) }), next.Leader)[0]
	}
	switch present := r.Peers[zoneOfStore(goal)]; {
	case rng.IntN(20) == 0:
		order.Steps = []client.Step{{Kind: client.Split, Keys: [][]byte{[]byte(checkedKey(key))}}}
	case goal == r.Leader:
		order.Steps, order.Other = []client.Step{{Kind: client.Merge}}, next
	case goal == present:
		order.Steps = []client.Step{{Kind: client.TransferLeader, Store: goal}}
	case present == r.Leader:
		order.Steps = []client.Step{{Kind: client.TransferLeader, Store: r.Peers[(zoneOfStore(goal)+1)%3]}}
	default:
		order.Steps = []client.Step{{Kind: client.SwapPeer, Store: goal, Leaving: present}}
	}
	_, _ = c.Client.AddOrder(ctx, order)
}

func TestRaftStoresLoseNothingThroughRebootsAndTheLossOfAZone(t *testing.T) {
	t.Parallel()
	c := startRaftStores(t)
	traffic := startCheckedTraffic(c.Rig)
	c.Quarry("rule", "set", "default", "--all", "--peers=3", "--spread=zone")
	planner := harness.StartProgram(t, append([]string{"quarry"}, c.Aimed("rebalance", "--apply", "--keep-running")...)...)
	c.Quarry("scatter", "--prefix=k", "--pieces=10", "--alphabet=0123456789")
	c.awaitCaughtUp()
	for i, store := range c.stores {
		require.Eventually(t, func() bool { return new(c.regionOf(rand.N(checkedKeys))).CaughtUp(uint64(i + 1)) }, harness.Patience, 5*time.Millisecond, "a store gets no region")
		c.Quarry("store", "cordon", fmt.Sprint(i+1))
		store.Kill()
		require.NoError(t, store.Start())
		c.Quarry("store", "uncordon", fmt.Sprint(i+1))
	}
	planner.Kill()
	c.spread()

	orders, faults := rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
	stopOrders := harness.InBackground(t, 10*time.Millisecond, func(ctx context.Context) { c.orderAtRandom(ctx, orders) })
	require.Eventually(t, func() bool { return len(new(c.regionOf(rand.N(checkedKeys))).Learners()) > 0 }, harness.Patience, time.Millisecond)
	for _, store := range c.stores[:3] {
		store.Kill()
	}
	traffic.awaitEveryKey()
	for _, store := range c.stores[:3] {
		require.NoError(t, store.Start())
	}
	for range *raftFaults {
		victims := faults.Perm(9)
		killed, paused := c.stores[victims[0]], c.stores[victims[1]]
		killed.Kill()
		paused.Pause()
		time.Sleep(time.Duration(faults.IntN(3000)) * time.Millisecond)
		paused.Resume()
		require.NoError(t, killed.Start())
	}
	stopOrders()
	c.awaitCaughtUp()
	traffic.check()

	credentials, err := c.Issue("subscriber", security.Identity{Role: security.Subscriber})
	require.NoError(t, err)
	subscriber, err := tlsfolder.Load(credentials)
	require.NoError(t, err)
	traffic.http = &http.Client{Transport: &http.Transport{TLSClientConfig: subscriber, DisableKeepAlives: true}}
	for method, want := range map[string]int{http.MethodGet: http.StatusOK, http.MethodPut: http.StatusForbidden, http.MethodPost: http.StatusForbidden} {
		require.Eventually(t, func() bool { status, _ := traffic.call(t.Context(), method, 0, ""); return status == want }, harness.Patience, time.Millisecond, method)
	}
}
