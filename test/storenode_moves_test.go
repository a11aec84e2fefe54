package test

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storenode"
)

func (*regionDisk) Taken(region.Region) (bool, error) { return false, nil }

// saves says whether Take lets a region onto the disk.
func saves(ctx context.Context, n *storenode.Node, r region.Region) (saved bool) {
	_ = n.Take(ctx, r, func() error {
		saved = true
		return nil
	})
	return saved
}

func TestNoRegionIsTakenFromAStoreThatWasGivenUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	c.withRemovedStore(1)
	c.quarry("store", "remove", "1", "--give-up-keys")
	taker, _ := c.startStorenodeAs(2, idleDisk(), 0)
	parcel := func(id uint64, start string, peers ...uint64) region.Region {
		return region.Region{ID: id, Range: region.Range{Start: []byte(start), End: []byte(start + "z")}, Epoch: region.Epoch{Version: 1}, Leader: 2, Term: 2, Peers: peers}
	}
	led, named := parcel(1, "a", 1, 2, 3), parcel(2, "b", 1, 2, 3)
	c.startStorenodeAs(3, &regionDisk{leaving: []region.Region{named}}, 0)
	c.quarry("reset-range", "--all", "--yes")
	c.awaitStore(3, func(s client.Store) bool { return len(s.Kept) > 0 })

	require.False(t, saves(t.Context(), taker, parcel(3, "c", 1, 2)))
	require.False(t, saves(t.Context(), taker, parcel(3, "c", 9, 2)), "a store that is not listed names no copy")
	require.False(t, saves(t.Context(), taker, led), "either of the other peers may have sent it")
	before := led
	before.Leader, before.Term = 3, 1
	c.claim(before)
	require.True(t, saves(t.Context(), taker, led), "the map shows that store 3 sent it")
	require.True(t, saves(t.Context(), taker, named), "store 3 has said that it is sending it")
	require.True(t, saves(t.Context(), taker, parcel(4, "d", 2, 3)))
}

func TestKeysAreNotMadeAnewOnceTheOrderHasEnded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	n, _ := c.startStorenode(idleDisk())
	made := storenode.Recreated(client.Order{Region: region.Region{ID: 1}, Steps: []client.Step{{Kind: client.Recreate, Store: 1}}})
	ended, end := context.WithCancel(t.Context())
	end()
	require.False(t, saves(ended, n, made))
	require.True(t, saves(t.Context(), n, made))
}

func TestAfterARestoreAForgottenRegionIsTakenBackOnlyOnAGiveUp(t *testing.T) {
	t.Parallel()
	c, backup := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}), filepath.Join(t.TempDir(), "backup")
	c.withRemovedStore(2)
	c.quarry("backup", backup)
	c = restored(t, backup)
	c.quarry("reset-range", "--all", "--yes")
	disk := leavingFor(1, 2, 1)
	disk.takeBack = func(_ region.Region, lost region.Timestamp) {
		assert.NotZero(t, lost, "it may have been served elsewhere")
	}
	n, _ := c.startStorenode(disk)
	c.awaitStore(1, func(s client.Store) bool { return !s.Awaited })
	require.Never(t, disk.tookBack.Load, timeToErr, 10*time.Millisecond)
	c.quarry("store", "remove", "2", "--give-up-keys")
	awaitWrite(t, n)
}

func TestNoRegionIsTakenFromAStoreWhoseGiveUpMayBeUnrecorded(t *testing.T) {
	t.Parallel()
	c, backup := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}), filepath.Join(t.TempDir(), "backup")
	c.withRemovedStore(1)
	c.startIdleStore(3)()
	from := func(giver uint64) region.Region {
		keys := region.Range{Start: []byte{byte(giver)}, End: []byte{byte(giver + 1)}}
		return region.Region{ID: giver, Range: keys, Epoch: region.Epoch{Version: 1}, Leader: 2, Term: 2, Peers: []uint64{giver, 2}}
	}
	before := from(3)
	before.Leader, before.Term, before.Peers = 3, 1, []uint64{3}
	c.claim(before)
	c.quarry("backup", backup)
	c = restored(t, backup)
	taker, _ := c.startStorenodeAs(2, idleDisk(), 0)
	require.False(t, saves(t.Context(), taker, from(1)), "earlier releases do not record that a removal gave up keys")
	require.False(t, saves(t.Context(), taker, from(3)), "the restore may have lost its give-up")
	c.startIdleStore(3)
	c.awaitStore(3, func(s client.Store) bool { return !s.Awaited })
	require.True(t, saves(t.Context(), taker, from(3)))
}

func TestARegionIsTakenFromAGiverThatAnswersNoRollCallsThoughTheMapLacksIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	c.withRemovedStore(1)
	c.quarry("store", "remove", "1", "--give-up-keys")
	require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 3, Address: "127.0.0.1:1"}))
	taker, _ := c.startStorenodeAs(2, idleDisk(), 0)
	require.True(t, saves(t.Context(), taker, region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 2, Term: 2, Peers: []uint64{2, 3}}))
}

func TestNoRegionIsTakenOnceAStoreHasBeenToldToMakeItsKeysAnew(t *testing.T) {
	t.Parallel()
	for _, told := range []bool{false, true} {
		c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
		c.withRemovedStore(1)
		// The order is held back while this store is down.
		if stop := c.startIdleStore(3); !told {
			stop()
		}
		taker, _ := c.startStorenodeAs(2, idleDisk(), 0)
		require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 4, Address: "127.0.0.1:1"}))
		var atWork atomic.Bool
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() {
			_ = c.Client.RunStore(t.Context(), client.StoreConfig{
				ID: 4, RollCall: func(context.Context, uint64) ([]region.Region, error) { return nil, nil },
				Obey: func(ctx context.Context, _ client.Order) error {
					atWork.Store(true)
					<-ctx.Done()
					return ctx.Err()
				},
			})
		})
		c.awaitStore(4, func(s client.Store) bool { return s.TakesOrders })
		c.quarry("reset-range", "--all", "--yes")
		c.quarry("store", "remove", "1", "--give-up-keys")
		_, err := c.Client.AddOrder(t.Context(), client.Order{Steps: []client.Step{{Kind: client.Recreate, Store: 4}}})
		require.NoError(t, err)
		require.Eventually(t, func() bool { return atWork.Load() == told }, patience, 10*time.Millisecond)
		parcel := region.Region{ID: 1 << 20, Epoch: region.Epoch{Version: 1}, Leader: 2, Term: 2, Peers: []uint64{2, 3}}
		require.Equal(t, !told, saves(t.Context(), taker, parcel), "told: %v", told)
	}
}
