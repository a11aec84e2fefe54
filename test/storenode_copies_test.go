package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storenode"
)

const (
	// timeToErr is how long a node is given to do what it must not.
	timeToErr = 2 * time.Second
	quickBeat = 20 * time.Millisecond
)

func (c *cluster) awaitStore(id uint64, wanted func(client.Store) bool) {
	require.Eventually(c.t, func() bool {
		stores, _ := c.Client.AllStores(c.t.Context())
		return slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == id && wanted(s) })
	}, patience, 10*time.Millisecond)
}

// startIdleStore returns once the cluster has heard from a node that holds nothing.
func (c *cluster) startIdleStore(id uint64) (stop func()) {
	_, stop = c.startStorenodeAs(id, idleDisk(), 0)
	c.awaitStore(id, func(s client.Store) bool { return s.TakesOrders })
	return stop
}

func (c *cluster) withRemovedStore(id uint64) {
	defer c.startIdleStore(id)()
	c.quarry("store", "drain", fmt.Sprint(id))
	c.quarry("store", "remove", fmt.Sprint(id))
}

func (c *cluster) claim(r region.Region) {
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	require.NoError(c.t, reporter.Announce([]region.Report{{Region: r}}, 0))
	require.Eventually(c.t, func() bool {
		held, err := c.Client.Locate(c.t.Context(), r.Range.Start)
		return err == nil && held.ID == r.ID && held.Epoch == r.Epoch
	}, patience, 10*time.Millisecond)
}

func leavingFor(from, to, confVer uint64) *regionDisk {
	return &regionDisk{leaving: []region.Region{{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: confVer}, Leader: to, Term: 2, Peers: []uint64{from, to}}}}
}

func serving(t *testing.T, n *storenode.Node) func() bool {
	return func() bool {
		_, err := n.Write(t.Context(), region.Change{Key: []byte("a")})
		return !errors.Is(err, storenode.ErrNotLeader)
	}
}

func TestOnlyTheNewestCopyIsTakenBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	c.withRemovedStore(2)
	c.startIdleStore(4)
	c.quarry("store", "drain", "4")
	older, newer := leavingFor(1, 2, 1), leavingFor(3, 4, 5)
	c.startStorenodeAs(3, newer, 0)
	c.quarry("reset-range", "--all", "--yes")
	c.startStorenode(older)
	for _, id := range []uint64{1, 3, 4} {
		c.awaitStore(id, func(s client.Store) bool { return !s.Awaited })
	}
	require.Never(t, older.tookBack.Load, timeToErr, 10*time.Millisecond)
	c.quarry("store", "remove", "4")
	require.Eventually(t, older.forgot.Load, patience, 10*time.Millisecond)
	require.True(t, newer.tookBack.Load())
}

func TestAWrongReportIsNoReceipt(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string]region.Range{"some keys": {Start: []byte("x"), End: []byte("y")}, "all": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := withWholeRegion(t)
			c.withRemovedStore(2)
			c.startIdleStore(3)
			c.claim(region.Region{ID: 9, Range: keys, Epoch: region.Epoch{Version: 50}, Leader: 3, Term: 1, Peers: []uint64{3}})
			disk := leavingFor(1, 2, 1)
			n, _ := c.startStorenode(disk)
			require.Never(t, disk.forgot.Load, timeToErr, 10*time.Millisecond)
			c.quarry("reset-range", "--all", "--yes")
			awaitWrite(t, n)
		})
	}
}

func TestAWrongReportAndAGiveUpAreNoReceipt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	c.withRemovedStore(2)
	c.startIdleStore(3)
	reset := func() {
		c.quarry("reset-range", "--all", "--yes")
		c.awaitStore(3, func(s client.Store) bool { return !s.Awaited })
		c.quarry("store", "remove", "2", "--give-up-keys")
	}
	reset()
	c.claim(region.Region{ID: 9, Range: region.Range{Start: []byte("x"), End: []byte("y")}, Epoch: region.Epoch{Version: 50}, Leader: 3, Term: 1, Peers: []uint64{3}})
	disk := leavingFor(1, 2, 1)
	n, _ := c.startStorenode(disk)
	c.awaitStore(1, func(s client.Store) bool { return !s.Awaited })
	require.Never(t, disk.forgot.Load, timeToErr, 10*time.Millisecond)
	reset()
	awaitWrite(t, n)
}

func TestARegionIsNotSentWhileItsReportsAreOnTheirWay(t *testing.T) {
	t.Parallel()
	c, whole := withWholeRegion(t)
	disk := &regionDisk{regions: []region.Region{whole}}
	n, _ := c.startStorenodeAs(1, disk, quickBeat)
	awaitWrite(t, n)
	replica := c.Processes()[0]
	replica.Pause()
	defer replica.Resume()
	// Some heartbeats go unanswered.
	time.Sleep(timeToErr)
	order := client.Order{Region: whole, Steps: []client.Step{{Kind: client.TransferLeader, Store: 2}}}
	require.NoError(t, n.Release(t.Context(), order, func(region.Region) error { return nil }))
	require.Never(t, disk.sent.Load, timeToErr, 10*time.Millisecond)
	replica.Resume()
	require.Eventually(t, disk.sent.Load, patience, 10*time.Millisecond)
}

func TestAnOutdatedCopyWaitsForItsRivalAfterAReset(t *testing.T) {
	t.Parallel()
	c, whole := withWholeRegion(t)
	n, _ := c.startStorenodeAs(1, &regionDisk{regions: []region.Region{whole}}, quickBeat)
	awaitWrite(t, n)
	serves := serving(t, n)
	c.startIdleStore(2)()
	c.claim(region.Region{ID: 9, Epoch: region.Epoch{Version: 50}, Leader: 2, Term: 1, Peers: []uint64{2}})
	require.Eventually(t, func() bool { return !serves() }, patience, 10*time.Millisecond)
	c.quarry("reset-range", "--all", "--yes")
	c.awaitStore(1, func(s client.Store) bool { return !s.Awaited })
	require.Never(t, serves, timeToErr, 10*time.Millisecond)
	// The rival turns out to have nothing.
	c.startIdleStore(2)
	awaitWrite(t, n)
}

func TestARegionIsTakenBackIfOnlyABackupShowsItsMove(t *testing.T) {
	t.Parallel()
	c, backup := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}), filepath.Join(t.TempDir(), "backup")
	c.withRemovedStore(2)
	c.startIdleStore(3)()
	c.claim(region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 4}, Leader: 3, Term: 3, Peers: []uint64{3}})
	c.quarry("backup", backup)
	c = restored(t, backup)
	disk := leavingFor(1, 2, 1)
	disk.takeBack = func(_ region.Region, lost region.Timestamp) { assert.NotZero(t, lost, "it has been served elsewhere") }
	n, _ := c.startStorenode(disk)
	c.startIdleStore(3)
	require.Never(t, disk.tookBack.Load, timeToErr, 10*time.Millisecond)
	c.quarry("store", "remove", "2", "--give-up-keys")
	awaitWrite(t, n)
}
