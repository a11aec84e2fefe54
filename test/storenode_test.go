package test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
)

// regionDisk is a storenode.Engine with regions and no data, and a Courier that reaches nobody.
type regionDisk struct {
	storenode.Engine
	storenode.Courier
	mu      sync.Mutex
	regions []region.Region
	bounds  storenode.Bounds
	// loaded, if set, is called after each Load.
	loaded func()
	// measuring is held to stall Measure, and with it the node's reports.
	measuring sync.Mutex
	leaving   []region.Region
	takeBack  func(back region.Region, lost region.Timestamp)
	// sent, forgot and tookBack say that those have been called.
	sent, forgot, tookBack atomic.Bool
	// noCourier has it be an Engine alone.
	noCourier bool
}

// idleDisk has been used, and has no regions.
func idleDisk() *regionDisk { return &regionDisk{bounds: storenode.Bounds{Timestamp: 1}} }

func (d *regionDisk) Load() ([]region.Region, storenode.Bounds, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.loaded != nil {
		defer d.loaded()
	}
	return slices.Clone(d.regions), d.bounds, nil
}

func (d *regionDisk) SaveRegions(old, next []region.Region) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.regions = append(slices.DeleteFunc(d.regions, func(r region.Region) bool {
		return slices.ContainsFunc(old, func(gone region.Region) bool { return gone.ID == r.ID })
	}), next...)
	return nil
}

func (d *regionDisk) SaveBounds(bounds storenode.Bounds) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.bounds = bounds
	return nil
}

func (*regionDisk) Save([]region.Change) error          { return nil }
func (*regionDisk) Discard(region.Timestamp) error      { return nil }
func (d *regionDisk) Leaving() ([]region.Region, error) { return d.leaving, nil }

func (d *regionDisk) Measure(region.Range) (uint64, uint64, []byte, error) {
	d.measuring.Lock()
	defer d.measuring.Unlock()
	return 0, 0, nil, nil
}

func (d *regionDisk) Send(context.Context, region.Region) error {
	d.sent.Store(true)
	return io.EOF
}

func (d *regionDisk) Forget(region.Region) error {
	d.forgot.Store(true)
	return nil
}

func (d *regionDisk) TakeBack(_, back region.Region, lost region.Timestamp) error {
	if d.tookBack.Store(true); d.takeBack != nil {
		d.takeBack(back, lost)
	}
	return nil
}

// withWholeRegion returns a cluster whose map has one region, on store 1.
func withWholeRegion(t *testing.T) (*cluster, region.Region) {
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	whole := region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}}
	n, stop := c.startStorenode(&regionDisk{regions: []region.Region{whole}})
	awaitWrite(t, n)
	require.Eventually(t, func() bool {
		stores, err := c.Client.Stores(t.Context())
		return err == nil && stores[0].TakesOrders
	}, patience, 10*time.Millisecond)
	stop()
	return c, whole
}

func (c *cluster) startStorenode(disk *regionDisk) (_ *storenode.Node, stop func()) {
	return c.startStorenodeAs(1, disk, 0)
}

func (c *cluster) startStorenodeAs(id uint64, disk *regionDisk, heartbeatEvery time.Duration) (_ *storenode.Node, stop func()) {
	own, err := client.New(client.Config{Endpoints: c.Endpoints(), Timeout: patience})
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	var courier storenode.Courier
	if !disk.noCourier {
		courier = disk
	}
	n, err := storenode.Start(ctx, storenode.Config{
		Client: own, Engine: disk, Courier: courier, Store: client.Store{ID: id, Address: fmt.Sprint("store.invalid:", id)},
		Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"}, HeartbeatEvery: heartbeatEvery,
	})
	require.NoError(c.t, err)
	stop = sync.OnceFunc(func() {
		cancel()
		_ = n.Wait()
		own.Close()
	})
	c.t.Cleanup(stop)
	return n, stop
}

func awaitWrite(t *testing.T, n *storenode.Node) {
	require.Eventually(t, func() bool {
		_, err := n.Write(t.Context(), region.Change{Key: []byte("a")})
		return err == nil
	}, patience, time.Millisecond)
}

func TestAStorenodeTakesUpWhatItsPredecessorLeftAtTheFence(t *testing.T) {
	t.Parallel()
	c, whole := withWholeRegion(t)
	disk := &regionDisk{regions: []region.Region{whole}}
	// The predecessor releases the region just after its successor's first look.
	disk.loaded = func() { disk.regions, disk.loaded = nil, nil }
	n, stop := c.startStorenode(disk)
	_, err := n.Write(t.Context(), region.Change{Key: []byte("a")})
	require.ErrorIs(t, err, storenode.ErrNotLeader)
	stop()
	require.Empty(t, disk.regions)
}

func TestAStorenodeThatRestartsAnnouncesASplitWhole(t *testing.T) {
	t.Parallel()
	c, whole := withWholeRegion(t)
	const count = 3000
	disk, rest := new(regionDisk), whole
	rest.Epoch.Version++
	for i := range count - 1 {
		piece := rest
		piece.ID, piece.Range.End = uint64(2+i), fmt.Appendf(nil, "k%04d", i)
		disk.regions, rest.Range.Start = append(disk.regions, piece), piece.Range.End
	}
	disk.regions = append(disk.regions, rest)

	var halves atomic.Int64
	var readers sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for range 4 {
		readers.Go(func() {
			for size := (region.Size{}); size.Regions != count && ctx.Err() == nil; {
				if size, _ = c.Client.Size(ctx, region.Range{}); size.HasGaps {
					halves.Add(1)
				}
			}
		})
	}
	c.startStorenode(disk)
	readers.Wait()
	require.NoError(t, ctx.Err())
	require.Zero(t, halves.Load())
}

func TestAStorenodeThatHasLostARegionDeclinesItsOrders(t *testing.T) {
	t.Parallel()
	c, whole := withWholeRegion(t)
	id, err := c.Client.AddOrder(t.Context(), client.Order{Region: whole, Steps: []client.Step{{Kind: client.Split}}})
	require.NoError(t, err)
	c.startStorenode(idleDisk())
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	ended, err := c.Client.AwaitOrder(ctx, id)
	require.NoError(t, err)
	require.Equal(t, client.OrderDeclined, ended.Outcome)
	require.Contains(t, ended.Detail, "does not have region 1")
}

func TestAStorenodeTakesBackARegionThatTheMapDoesNotShow(t *testing.T) {
	t.Parallel()
	for _, taker := range []struct{ givenUp, waitsForTheMap bool }{{false, true}, {true, true}, {false, false}} {
		givenUp, mayHaveServed := taker.givenUp, taker.givenUp || !taker.waitsForTheMap
		c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
		leaving := region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 1}, Leader: 2, Term: 2, Peers: []uint64{1, 2}}
		var removing atomic.Bool
		n, _ := c.startStorenode(&regionDisk{leaving: []region.Region{leaving}, takeBack: func(back region.Region, lost region.Timestamp) {
			assert.True(t, removing.Load(), "its taker has not been removed")
			assert.Equal(t, mayHaveServed, lost != 0)
			assert.Greater(t, back.Epoch.Version, leaving.Epoch.Version+1, "a split by the taker, even after a restore, must not outdate it")
		}})
		// It has time to act on a taker that is not listed.
		time.Sleep(time.Second)
		if taker.waitsForTheMap {
			c.startIdleStore(2)
		} else {
			c.registered(client.Store{ID: 2, Address: "store.invalid:2"})
		}
		c.quarry("store", "drain", "2")
		removing.Store(true)
		c.quarry("store", "remove", "2", fmt.Sprint("--give-up-keys=", givenUp))
		awaitWrite(t, n)
	}
}
