package stores

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// obey gives the region of a key an order until its result shows.
func (c *raftCluster) obey(key int, step func(region.Region) []client.Step) {
	c.T.Helper()
	require.Eventually(c.T, func() bool {
		r := c.regionOf(key)
		orders, err := c.Client.Orders(c.T.Context())
		if err != nil || len(orders) > 0 || r.ID == 0 {
			return false
		}
		steps := step(r)
		if len(steps) > 0 {
			_, _ = c.Client.AddOrder(c.T.Context(), client.Order{Region: r, Steps: steps})
		}
		return len(steps) == 0
	}, harness.Patience, 50*time.Millisecond)
}

func (c *raftCluster) splitAt(key int) {
	c.obey(key, func(r region.Region) []client.Step {
		if string(r.Range.Start) == checkedKey(key) {
			return nil
		}
		return []client.Step{{Kind: client.Split, Keys: [][]byte{[]byte(checkedKey(key))}}}
	})
}

// growTo gives the region of a key so many peers, among the first four stores.
func (c *raftCluster) growTo(key, peers int) {
	c.obey(key, func(r region.Region) []client.Step {
		if len(r.Peers) >= peers {
			return nil
		}
		return []client.Step{{Kind: client.AddPeer, Store: slices.DeleteFunc([]uint64{1, 2, 3, 4}, func(id uint64) bool { return slices.Contains(r.Peers, id) })[0]}}
	})
}

func TestAPlannerWithNoRuleMergesEmptyRegionsAndDropsTheCopyOfAnUnfinishedMove(t *testing.T) {
	t.Parallel()
	c := startSomeRaftStores(t, 4)
	c.growTo(0, 3)
	for _, key := range []int{10, 20, 30} {
		c.splitAt(key)
	}
	c.growTo(0, 4)
	harness.StartProgram(t, append([]string{"quarry"}, c.Aimed("rebalance", "--apply", "--keep-running")...)...)
	settled := func() bool {
		r := c.regionOf(0)
		return r.Range.Equal(region.Range{}) && len(r.Peers)+len(r.Learners()) == 3
	}
	require.Eventually(t, settled, harness.Patience, 50*time.Millisecond)
}

func TestAStoreThatIsFullOfHistoryIsRelievedUnderLoad(t *testing.T) {
	t.Parallel()
	c := startSomeRaftStores(t, 3, "-capacity=32MiB")
	c.Typed("rule set default --all --peers 1 --no-merge")
	c.Typed("planner set --hot-above 0")
	traffic := startCheckedTraffic(c.Rig)
	// These keys are not checked. Each has a region, and a value of 100 KB.
	const first, regions = checkedKeys, 9
	overwrite := func(key int) bool {
		value := make([]byte, 100_000)
		_, _ = rand.Read(value)
		status, _ := traffic.call(t.Context(), http.MethodPut, key, string(value))
		return status == http.StatusOK
	}
	for key := first; key < first+regions; key++ {
		c.splitAt(key)
		require.Eventually(t, func() bool { return overwrite(key) }, harness.Patience, 50*time.Millisecond)
	}
	harness.StartProgram(t, append([]string{"quarry"}, c.Aimed("rebalance", "--apply", "--keep-running")...)...)
	var own []int
	require.Eventually(t, func() bool {
		own = nil
		for key := first; key < first+regions; key++ {
			if c.regionOf(key).Leader == 2 {
				own = append(own, key)
			}
		}
		_, plan, _ := harness.Run(t, c.Aimed("rebalance")...)
		return len(own) > 1 && len(own) < regions/2+1 && strings.Contains(plan, "nothing to move") && !strings.Contains(plan, "Held up")
	}, harness.Patience, 50*time.Millisecond)
	require.True(t, harness.Within(harness.Patience, func() bool {
		if stores, err := c.Client.Stores(t.Context()); err == nil && stores[1].Available > stores[1].Capacity/20 {
			for _, key := range own {
				overwrite(key)
			}
		}
		return slices.ContainsFunc(own, func(key int) bool { r := c.regionOf(key); return r.ID != 0 && !r.Names(2) })
	}))
	traffic.check()
}

func TestEmptyRegionsAreMergedUnderLoad(t *testing.T) {
	t.Parallel()
	c := startSomeRaftStores(t, 3)
	c.growTo(0, 3)
	traffic := startCheckedTraffic(c.Rig)
	// These lie between two checked keys.
	const first, last = 60, 64
	for key := first; key <= last; key++ {
		c.splitAt(key)
	}
	harness.StartProgram(t, append([]string{"quarry"}, c.Aimed("rebalance", "--apply", "--keep-running")...)...)
	require.Eventually(t, func() bool { return c.regionOf(first).Range.Contains([]byte(checkedKey(last - 1))) }, harness.Patience, 50*time.Millisecond)
	traffic.check()
}

// The store is back for a moment whenever it has come to count as down. Its certificate is not for the address that it then has, so it can never catch up.
func TestAStoreThatKeepsCrashingIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := startSomeRaftStores(t, 4)
	c.growTo(0, 3)
	traffic := startCheckedTraffic(c.Rig)
	var before region.Region
	require.Eventually(t, func() bool { before = c.regionOf(0); return len(before.Peers) == 3 }, harness.Patience, 50*time.Millisecond)
	victim := slices.DeleteFunc(slices.Clone(before.Peers), func(id uint64) bool { return id == before.Leader })[0]
	c.stores[victim-1].Kill()
	harness.StartProgram(t, append([]string{"quarry"}, c.Aimed("rebalance", "--apply", "--keep-running", "--silence=36s")...)...)
	require.True(t, harness.Within(2*harness.Patience, func() bool {
		if stores, err := c.Client.Stores(t.Context()); err == nil && stores[victim-1].Silent > 33*time.Second {
			life := harness.StartProgram(t, harness.BuildExample(t, "raftstore"), fmt.Sprint("-id=", victim), "-data", c.stores[victim-1].DataDir, "-http", harness.OwnLoopback()+":0",
				"-tls", filepath.Join(filepath.Dir(c.TLSDir), fmt.Sprint("store-", victim)), "-endpoints", c.Endpoints()[0])
			c.AwaitStore(victim, func(s client.Store) bool { return s.Silent < stores[victim-1].Silent })
			life.Kill()
		}
		r := c.regionOf(0)
		return len(r.Peers) == 3 && !r.Names(victim)
	}))
	traffic.check()
}
