package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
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

func TestTheNewestFolderWaitsForNoStoreAfterAReset(t *testing.T) {
	t.Parallel()
	f := withOldFolder(t)
	f.quarry("reset-range", "--all", "--yes")
	n, _ := f.startStorenodeAs(2, f.current, 0)
	awaitWrite(t, n)
}

func TestAStorenodeServesNothingOnAVerdictFromBeforeAForcedRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	disk := &regionDisk{regions: []region.Region{{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}}}}
	n, _ := c.startStorenodeAs(1, disk, quickBeat)
	awaitWrite(t, n)
	c.startIdleStore(2)
	func() {
		disk.measuring.Lock()
		defer disk.measuring.Unlock()
		awaitWrite(t, n)
		c.loseWrites(func() {})
		c.claim(region.Region{ID: 9, Epoch: region.Epoch{Version: 50}, Leader: 2, Term: 1, Peers: []uint64{2}})
		_, err := n.Write(t.Context(), region.Change{Key: []byte("a")})
		require.ErrorIs(t, err, storenode.ErrNotLeader)
	}()
	c.quarry("reset-range", "--all", "--yes")
	awaitWrite(t, n)
}
