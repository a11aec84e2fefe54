//go:build known

package cases

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
)

// model is stores that keep several copies of a region and no data. They take orders through RunStore.
type model struct {
	k        *cluster
	reporter *client.Reporter
	// copying is how long it takes to add a peer to a region.
	copying func(region.Region) time.Duration
	stops   map[uint64]context.CancelFunc

	mu      sync.Mutex
	regions map[uint64]region.Region
	// fullest is the most bytes that each store has held, and reports how often it has reported on itself.
	fullest, reports map[uint64]uint64
}

func (k *cluster) newModel() *model {
	m := &model{
		k: k, reporter: k.NewReporter(client.ReporterConfig{}), copying: func(region.Region) time.Duration { return 0 },
		stops: map[uint64]context.CancelFunc{}, regions: map[uint64]region.Region{}, fullest: map[uint64]uint64{}, reports: map[uint64]uint64{},
	}
	k.t.Cleanup(m.reporter.Close)
	return m
}

// start runs a store, whose disk holds nothing but its regions.
func (m *model) start(id, capacity uint64) *client.Client {
	k, c := m.k, m.k.connect()
	must(k.t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: k.freeAddress()}))
	_, err := c.Timestamp(k.ctx)
	must(k.t, err)
	m.run(c, id, capacity)
	return c
}

// run calls RunStore, which reports at once, and then ever more rarely up to the period that the cluster asks for.
func (m *model) run(c *client.Client, id, capacity uint64) {
	k := m.k
	ctx, stop := context.WithCancel(k.ctx)
	m.stops[id] = stop
	go func() {
		_ = c.RunStore(ctx, client.StoreConfig{ID: id, Obey: m.obey, Capacity: func() (uint64, uint64, error) {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.reports[id]++
			return capacity, capacity - min(capacity, m.held(id)), nil
		}})
	}()
	k.eventually("the store takes orders", func() bool { return k.store(id).TakesOrders })
}

func (m *model) held(store uint64) (bytes uint64) {
	for _, r := range m.regions {
		if slices.Contains(r.Peers, store) {
			bytes += r.Bytes
		}
	}
	return bytes
}

// fill makes a region of a size for each list of peers, of which the first leads.
func (m *model) fill(bytes uint64, peers ...[]uint64) {
	first, err := m.k.AllocateIDs(m.k.ctx, uint64(len(peers)))
	must(m.k.t, err)
	m.mu.Lock()
	for i, peers := range peers {
		r := region.Region{ID: first + uint64(i), Range: keys(fmt.Sprintf("%04d", i), fmt.Sprintf("%04d", i+1)), Epoch: region.Epoch{Version: 1}, Term: 1, Leader: peers[0], Peers: peers, Bytes: bytes}
		m.save(r)
	}
	m.mu.Unlock()
	m.k.eventually("the regions are in the map", func() bool { return len(m.k.regions()) == len(peers) })
}

func (m *model) save(r region.Region) {
	m.regions[r.ID] = r
	for _, peer := range r.Peers {
		m.fullest[peer] = max(m.fullest[peer], m.held(peer))
	}
	_ = m.reporter.Announce([]region.Report{{Region: r}}, 0)
}

func (m *model) obey(ctx context.Context, o client.Order) error {
	step := o.Step()
	if step.Kind == client.AddPeer {
		select {
		case <-time.After(m.copying(o.Region)):
		case <-ctx.Done():
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.regions[o.Region.ID]
	if r = r.Clone(); r.Epoch != o.Region.Epoch || r.Term != o.Region.Term {
		return client.ErrOutdated
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	switch step.Kind {
	case client.AddPeer:
		r.Peers, r.Epoch.ConfVer = append(r.Peers, step.Store), r.Epoch.ConfVer+1
	case client.RemovePeer:
		r.Peers, r.Epoch.ConfVer = slices.DeleteFunc(r.Peers, func(peer uint64) bool { return peer == step.Store }), r.Epoch.ConfVer+1
	case client.TransferLeader:
		r.Leader, r.Term = step.Store, r.Term+1
	case client.Recreate:
		r = storenode.Recreated(o)
		r.Bytes = 0
	default:
		return fmt.Errorf("this store cannot %s", step.Kind)
	}
	m.save(r)
	return nil
}

// rest waits until no order has been pending for three seconds.
func (k *cluster) rest(limit time.Duration) {
	last := time.Now()
	within(limit, func() bool {
		if orders, err := k.Orders(k.ctx); err != nil || len(orders) > 0 {
			last = time.Now()
		}
		return time.Since(last) > 3*time.Second
	})
}

func lastTenthIsSpared(t *testing.T, flags ...string) {
	k := newCluster(t, 1)
	m := k.newModel()
	const size, capacity = 1 << 20, 20 << 20
	giver := m.start(1, 1<<40)
	m.fill(size, slices.Repeat([][]uint64{{1}}, 200)...)
	// In a cluster of the rated size, stores report on themselves every few seconds. These take no part otherwise.
	others := k.connect()
	var registering sync.WaitGroup
	for first := range uint64(40) {
		registering.Go(func() {
			for id := 100 + first; id < 900; id += 40 {
				if err := others.RegisterStore(k.ctx, client.Store{ID: id, Address: k.host + ":1"}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	registering.Wait()
	// Stores report out of step. Here the taker has just done so, and the giver is about to.
	m.start(2, capacity)
	k.eventually("store 2 reports at its usual period", func() bool { m.mu.Lock(); defer m.mu.Unlock(); return m.reports[2] >= 4 })
	time.Sleep(200 * time.Millisecond)
	m.stops[1]()
	m.run(giver, 1, 1<<40)
	k.newProcess("quarry", "planner", append([]string{"rebalance", "--apply", "--peers", "1", "--merge-below", "0"}, flags...)...).start()
	time.Sleep(10 * time.Second)
	k.rest(40 * time.Second)
	m.mu.Lock()
	defer m.mu.Unlock()
	if t.Logf("store 2 has held %d MiB of %d", m.fullest[2]>>20, capacity>>20); m.fullest[2] == 0 || m.fullest[2] > capacity-capacity/10 {
		t.Fail()
	}
}

// The planner fills no store into its last tenth (G14).
func TestPL13_NoStoreIsFilledIntoItsLastTenth(t *testing.T) { lastTenthIsSpared(t, "--keep-running") }
func TestPL13_Control(t *testing.T)                         { lastTenthIsSpared(t) }
