package restores

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// copies is a store that keeps no claims, as one that replicates by Raft.
type copies struct {
	held []client.Claim
	// joining is held to keep the store from answering.
	joining, mu sync.Mutex
	standing    client.Standing
	plans       []client.Plan
}

func (s *copies) Standing() client.Standing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.standing
}

func (s *copies) save(change func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	return nil
}

func (s *copies) Join(_ context.Context, cluster, survey uint64) ([]client.Claim, error) {
	s.joining.Lock()
	defer s.joining.Unlock()
	return s.held, s.save(func() { s.standing.Cluster, s.standing.Survey, s.standing.Paused = cluster, survey, true })
}

func (s *copies) Resume(context.Context) error { return s.save(func() { s.standing.Paused = false }) }

func (s *copies) Adopt(_ context.Context, plan client.Plan) error {
	return s.save(func() { s.standing.Plan, s.standing.Paused, s.plans = plan.PlanName, false, append(s.plans, plan) })
}

func runHolder(c *harness.Rig, id uint64, holder client.Holder) (stop func()) {
	store := c.NewClient(c.Endpoints()...)
	require.NoError(c.T, store.RegisterStore(c.T.Context(), client.Store{ID: id, Address: "store.invalid:1"}))
	ctx, cancel := context.WithCancel(c.T.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = store.RunStore(ctx, client.StoreConfig{ID: id, Holder: holder}) })
	stop = func() { cancel(); running.Wait() }
	c.T.Cleanup(stop)
	return stop
}

func TestKeysOfReplicatedStoresAreMadeAnewOnlyOnceAllHaveAnswered(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	// Store 1's list takes several pages. Store 2 has other copies of those keys, at a lower version, and the last of some more.
	first, second := &copies{}, &copies{held: []client.Claim{{Region: harness.RegionOf(1, "", "k", 1, 0)}, {Region: harness.RegionOf(2, "k", "m", 1, 0)}}}
	for i := range 2000 {
		first.held = append(first.held, client.Claim{Region: harness.RegionOf(uint64(10+i), fmt.Sprintf("m%0300d", i), fmt.Sprintf("m%0300d", i+1), 1, 0)})
	}
	first.held[0].Region.Range.Start, first.held[1999].Region.Range.End = []byte("m"), []byte("x")
	first.held = append(first.held, client.Claim{Region: region.Region{Range: region.Range{End: []byte("k")}, Epoch: region.Epoch{Version: 9}}})
	runHolder(c, 1, first)
	stopSecond := runHolder(c, 2, second)
	awaitResumed := func() {
		require.Eventually(t, func() bool { return !first.Standing().Paused && !second.Standing().Paused }, harness.Patience, 10*time.Millisecond)
	}

	stop := runHolder(c, 3, nil)
	harness.Fails(t, "answers no surveys: 3", c.Aimed("survey", "--give-up-keys")...)
	stop()
	harness.Fails(t, "nothing has changed", c.Aimed("survey", "--give-up-keys", "--wait=1s")...)
	require.NoError(t, c.Client.DrainStore(t.Context(), 3))
	c.Quarry("store", "remove", "3", "--give-up-keys")
	harness.Fails(t, `no store owns the keys of 1 range:
  x .. (end) would go`, c.Aimed("survey")...)
	awaitResumed()
	require.Zero(t, first.Standing().Plan.Generation)

	second.joining.Lock()
	printed := make(chan string)
	go func() {
		_, stdout, stderr := harness.Run(t, c.Aimed("survey", "--give-up-keys", "--timeout=1m")...)
		printed <- stdout + stderr
	}()
	c.AwaitAdvice("waits for these stores, and no region moves meanwhile: 2.")
	c.AwaitLeader().Kill()
	second.joining.Unlock()
	require.Contains(t, <-printed, "goes to store 2, empty")
	awaitResumed()
	require.Len(t, first.plans, 1)
	require.Empty(t, first.plans[0].Grants)
	require.Len(t, second.plans, 1)
	require.Empty(t, second.plans[0].Outranked, "no plan picks among peers")
	require.Len(t, second.plans[0].Grants, 1)
	granted := second.plans[0].Grants[0].Region
	require.True(t, granted.Range.Equal(region.Range{Start: []byte("x")}))
	c.Claim(granted)

	// By now the region may have writes, and peers that keep them.
	stopSecond()
	empty := new(copies)
	runHolder(c, 2, empty)
	require.Eventually(t, func() bool { return empty.Standing().Plan.Generation != 0 }, harness.Patience, 10*time.Millisecond)
	require.Empty(t, empty.plans[0].Grants, "a store that comes back on an empty disk makes them anew a second time")
}

func TestLeavingAStoreOutOfARestoreNeedsConsent(t *testing.T) {
	t.Parallel()
	old := harness.StartCluster(t, harness.Alone)
	for id := range uint64(3) {
		old.Registered(client.Store{ID: id + 1, Address: "store.invalid:1"})
	}
	harness.Fails(t, "leave out --stores", old.Aimed("survey", "--stores=1")...)
	c := replace(old)
	for _, bad := range []string{"", "0", "3-1", "one", "1-99999999999"} {
		harness.Fails(t, "--stores", c.Aimed("survey", "--stores="+bad)...)
	}
	harness.Fails(t, "quarry survey --stores 1-3", c.Aimed("survey")...)
	runHolder(c, 1, nil)
	harness.Fails(t, `leaves out these stores: 3`, c.Aimed("survey", "--stores=2, 1")...)
	harness.Fails(t, "until these stores have registered: 2", c.Aimed("survey", "--stores=1 - 2", "--yes", "--wait=1s")...)
	runHolder(c, 2, nil)
	c.Timestamp()
}
