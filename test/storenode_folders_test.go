package test

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
)

// oldFolder is store 1's disk from before it passed a region to store 2, which has stopped since.
type oldFolder struct {
	*cluster
	old, current *regionDisk
	// backup is from before that too.
	backup string
}

func withOldFolder(t *testing.T) oldFolder {
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	r := region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1, 2}}
	f := oldFolder{cluster: c, old: &regionDisk{regions: []region.Region{r}}, backup: filepath.Join(t.TempDir(), "backup")}
	c.startIdleStore(1)()
	c.startIdleStore(2)()
	c.claim(r)
	c.quarry("backup", f.backup)
	r.Leader, r.Term = 2, 2
	f.current = &regionDisk{regions: []region.Region{r}}
	n, stop := c.startStorenodeAs(2, f.current, 0)
	awaitWrite(t, n)
	stop()
	return f
}

// hearOutdated runs store 1 until it has saved that.
func (f oldFolder) hearOutdated() {
	_, stop := f.startStorenode(f.old)
	defer stop()
	require.Eventually(f.t, func() bool {
		_, bounds, _ := f.old.Load()
		return bounds.Outdated
	}, patience, 10*time.Millisecond)
}

func TestAnOldFolderIsNotServedWhileItsTrueLeaderIsAway(t *testing.T) {
	t.Parallel()
	reset := func(f *oldFolder) { f.quarry("reset-range", "--all", "--yes") }
	for name, upset := range map[string]func(*oldFolder){
		"restarts": func(f *oldFolder) {
			for range 3 {
				_, stop := f.startStorenode(f.old)
				stop()
			}
		},
		"a reset": reset,
		"a wrong report and a reset": func(f *oldFolder) {
			f.startIdleStore(3)
			f.claim(region.Region{ID: 9, Epoch: region.Epoch{Version: 50}, Leader: 3, Term: 1, Peers: []uint64{3}})
			reset(f)
			f.awaitStore(3, func(s client.Store) bool { return !s.Awaited })
		},
		"a restore, once it has been outdated": func(f *oldFolder) {
			f.hearOutdated()
			f.cluster = restored(f.t, f.backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := withOldFolder(t)
			upset(&f)
			stale, _ := f.startStorenodeAs(1, f.old, quickBeat)
			f.awaitStore(1, func(s client.Store) bool { return s.TakesOrders && !s.Awaited })
			require.Never(t, serving(t, stale), timeToErr, 10*time.Millisecond)
			leader, _ := f.startStorenodeAs(2, f.current, 0)
			awaitWrite(t, leader)
			f.awaitStore(2, func(s client.Store) bool { return !s.Awaited })
			require.Never(t, serving(t, stale), timeToErr, 10*time.Millisecond)
		})
	}
}

func TestAnEmptyDiskCannotAnswerForAStoreThatHasRun(t *testing.T) {
	t.Parallel()
	for name, upset := range map[string]func(*oldFolder){
		"the map shows its region": func(*oldFolder) {},
		"a reset":                  func(f *oldFolder) { f.quarry("reset-range", "--all", "--yes") },
		"a restore":                func(f *oldFolder) { f.cluster = restored(f.t, f.backup) },
		"a wrong report": func(f *oldFolder) {
			f.claim(region.Region{ID: 9, Epoch: region.Epoch{Version: 50}, Leader: 1, Term: 1, Peers: []uint64{1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := withOldFolder(t)
			upset(&f)
			f.requireRefusesEmptyDisk(2)
		})
	}
}

func TestAnEmptyDiskCannotAnswerForAStoreOfWhichOnlyItsRegionsAreKnown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	c.registered(client.Store{ID: 1, Address: "store.invalid:1"})
	c.registered(client.Store{ID: 2, Address: "store.invalid:2"})
	c.claim(region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 2, Term: 1, Peers: []uint64{1, 2}})
	c.requireRefusesEmptyDisk(2)
	c.quarry("reset-range", "--all", "--yes")
	c.requireRefusesEmptyDisk(2)
	c.startStorenodeAs(1, new(regionDisk), 0)
}

func (c *cluster) requireRefusesEmptyDisk(id uint64) {
	_, err := storenode.Start(c.t.Context(), storenode.Config{
		Client: c.Client, Engine: new(regionDisk), Store: client.Store{ID: id, Address: "empty.invalid:1"}, Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"},
	})
	require.ErrorContains(c.t, err, fmt.Sprint("quarry store remove ", id))
	c.awaitStore(id, func(s client.Store) bool { return s.Address == fmt.Sprint("store.invalid:", id) })
}

func TestAStorenodeThatStopsAtOnceCanStartAgain(t *testing.T) {
	t.Parallel()
	c, disk := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}), new(regionDisk)
	_, stop := c.startStorenode(disk)
	_, bounds, _ := disk.Load()
	require.NotZero(t, bounds.Timestamp, "it may have reported by now")
	c.awaitStore(1, func(s client.Store) bool { return s.AnswersRollCalls })
	stop()
	c.startStorenode(disk)
}

func TestTheNewestFolderWaitsForNoStoreAfterAReset(t *testing.T) {
	t.Parallel()
	f := withOldFolder(t)
	f.quarry("reset-range", "--all", "--yes")
	n, _ := f.startStorenodeAs(2, f.current, 0)
	awaitWrite(t, n)
}

func TestAnOldFolderIsServedAfterAGiveUpOnlyOnceItsFeedsExpire(t *testing.T) {
	t.Parallel()
	reset := func(f *oldFolder) { f.quarry("reset-range", "--all", "--yes") }
	giveUp := func(f *oldFolder) {
		f.awaitStore(2, func(s client.Store) bool { return s.Down })
		f.quarry("store", "remove", "2", "--give-up-keys")
	}
	for name, upset := range map[string]func(*oldFolder){
		"a reset before": func(f *oldFolder) { reset(f); giveUp(f) },
		"a reset after":  func(f *oldFolder) { giveUp(f); reset(f) },
		"a restore":      func(f *oldFolder) { f.hearOutdated(); f.cluster = restored(f.t, f.backup); giveUp(f) },
		"a reset, after a restore": func(f *oldFolder) {
			f.quarry("backup", f.backup)
			f.cluster = restored(f.t, f.backup)
			reset(f)
			giveUp(f)
		},
		"no courier": func(f *oldFolder) { f.old.noCourier = true; reset(f); giveUp(f) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := withOldFolder(t)
			upset(&f)
			_, written := f.issue()
			var lost atomic.Uint64
			f.old.takeBack = func(_ region.Region, at region.Timestamp) { lost.Store(uint64(at)) }
			n, _ := f.startStorenodeAs(1, f.old, quickBeat)
			awaitWrite(t, n)
			_, bounds, _ := f.old.Load()
			require.Greater(t, max(region.Timestamp(lost.Load()), bounds.Lost), written)
			held, err := f.Client.Locate(t.Context(), nil)
			require.NoError(t, err)
			if name == "a restore" {
				require.Greater(t, held.Term, uint64(2), "it must not go through the lost store's states again")
				requireGivesWayToALateLeader(f, held.Region)
			} else {
				require.Greater(t, held.Epoch.Version, uint64(2), "a split by the lost store, after a restore, must not outdate it")
			}
			if f.old.noCourier {
				order := client.Order{Region: held.Region, Steps: []client.Step{{Kind: client.TransferLeader, Store: 3}}}
				require.ErrorContains(t, n.Release(t.Context(), order, func(region.Region) error { return nil }), "retention point")
			}
		})
	}
}

// requireGivesWayToALateLeader starts a store that the restore has lost, and that had taken the old folder's region over.
func requireGivesWayToALateLeader(f oldFolder, old region.Region) {
	taken := region.Region{ID: old.ID, Epoch: region.Epoch{Version: 1, ConfVer: old.Epoch.ConfVer + 2}, Leader: 3, Term: 3, Peers: []uint64{3}}
	n, _ := f.startStorenodeAs(3, &regionDisk{regions: []region.Region{taken}}, quickBeat)
	awaitWrite(f.t, n)
}

func TestAnOldFolderWaitsThroughRestartsForARivalThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	c, whole := withWholeRegion(t)
	f := oldFolder{cluster: c, old: &regionDisk{regions: []region.Region{whole}}, backup: filepath.Join(t.TempDir(), "backup")}
	f.quarry("backup", f.backup)
	f.startIdleStore(2)()
	f.claim(region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 2}, Leader: 2, Term: 2, Peers: []uint64{2}})
	f.hearOutdated()
	f.cluster = restored(t, f.backup)
	for range 2 {
		n, stop := f.startStorenodeAs(1, f.old, quickBeat)
		f.awaitStore(1, func(s client.Store) bool { return s.TakesOrders && !s.Awaited })
		require.Never(t, serving(t, n), timeToErr, 10*time.Millisecond)
		stop()
	}
	_, bounds, _ := f.old.Load()
	stores, err := f.Client.AllStores(t.Context())
	require.NoError(t, err)
	require.Less(t, bounds.Served, stores[0].RestoredAt)

	// It turns out to have nothing.
	n, _ := f.startStorenodeAs(1, f.old, quickBeat)
	f.startIdleStore(2)
	awaitWrite(t, n)
	require.Eventually(t, func() bool {
		_, bounds, _ := f.old.Load()
		return bounds.Rivals == "" && bounds.Served > stores[0].RestoredAt
	}, patience, 10*time.Millisecond)
}

func TestAnOutdatedCopyHoldsUpNoOtherRegionOfItsStore(t *testing.T) {
	t.Parallel()
	c, epoch := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}), region.Epoch{Version: 2}
	low := region.Region{ID: 1, Range: region.Range{End: []byte("m")}, Epoch: epoch, Leader: 1, Term: 1, Peers: []uint64{1}}
	high := region.Region{ID: 2, Range: region.Range{Start: []byte("m")}, Epoch: epoch, Leader: 1, Term: 1, Peers: []uint64{1}}
	disk, backup := &regionDisk{regions: []region.Region{low, high}}, filepath.Join(t.TempDir(), "backup")
	n, stop := c.startStorenodeAs(1, disk, quickBeat)
	awaitWrite(t, n)
	c.quarry("backup", backup)
	c.startIdleStore(2)()
	c.claim(region.Region{ID: 2, Range: high.Range, Epoch: region.Epoch{Version: 2, ConfVer: 2}, Leader: 2, Term: 2, Peers: []uint64{2}})
	require.Eventually(t, func() bool {
		_, bounds, _ := disk.Load()
		return bounds.Doubted == "2"
	}, patience, 10*time.Millisecond)
	stop()

	n, _ = restored(t, backup).startStorenodeAs(1, disk, quickBeat)
	awaitWrite(t, n)
	_, err := n.Write(t.Context(), region.Change{Key: []byte("x")})
	require.ErrorIs(t, err, storenode.ErrNotLeader)
}

func TestAStorenodeKeepsNoRollCallThatIsAheadOfARestoredCluster(t *testing.T) {
	t.Parallel()
	f := withOldFolder(t)
	f.current.bounds.Checked, f.current.bounds.Served = 1<<62, 1<<62
	c := restored(t, f.backup)
	n, _ := c.startStorenodeAs(2, f.current, 0)
	awaitWrite(t, n)
	stores, err := c.Client.AllStores(t.Context())
	require.NoError(t, err)
	_, bounds, _ := f.current.Load()
	require.Less(t, max(bounds.Checked, bounds.Served), 2*stores[0].ForgottenAt)
}

func TestAStorenodeSavesThatItWentOnServingAfterAGiveUp(t *testing.T) {
	t.Parallel()
	f := withOldFolder(t)
	n, _ := f.startStorenodeAs(2, f.current, 0)
	awaitWrite(t, n)
	f.startIdleStore(3)
	f.quarry("store", "drain", "3")
	f.quarry("store", "remove", "3", "--give-up-keys")
	stores, err := f.Client.AllStores(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, bounds, _ := f.current.Load()
		return bounds.Checked > stores[2].LostAt
	}, patience, 10*time.Millisecond)
}

// A store remembers the last roll call, so that what was given up before it costs its regions nothing at a restart.
func TestAStorenodeSavesARollCallOnceNoRegionWaits(t *testing.T) {
	t.Parallel()
	f := withOldFolder(t)
	f.quarry("reset-range", "--all", "--yes")
	stores, err := f.Client.AllStores(t.Context())
	require.NoError(t, err)
	checked := func() bool {
		_, bounds, _ := f.old.Load()
		return bounds.Checked >= stores[0].ForgottenAt
	}
	f.startStorenodeAs(1, f.old, quickBeat)
	f.awaitStore(1, func(s client.Store) bool { return !s.Awaited })
	require.Never(t, checked, timeToErr, 10*time.Millisecond)
	f.startStorenodeAs(2, f.current, 0)
	require.Eventually(t, checked, patience, 10*time.Millisecond)
}
