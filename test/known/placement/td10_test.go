//go:build known

package cases

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Four stores, ten regions of three peers. An order that ended half way left one region with a fourth (L20). Store 1 is drained.
func drainWith(t *testing.T, leftover bool) {
	k := newCluster(t, 1)
	c := k.connect()
	var mu sync.Mutex
	regions := map[uint64]*region.Report{}
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) {}})
	defer reporter.Close()
	report := func(r *region.Report) {
		r.Counter++
		_ = reporter.Heartbeat(&region.Report{Region: r.Clone(), Counter: r.Counter}, 0)
	}
	obey := func(_ context.Context, o client.Order) error {
		mu.Lock()
		defer mu.Unlock()
		r, step := regions[o.Region.ID], o.Step()
		if r.Epoch != o.Region.Epoch {
			return client.ErrOutdated
		}
		switch step.Kind {
		case client.AddPeer:
			r.Peers, r.Epoch.ConfVer = append(r.Peers, step.Store), r.Epoch.ConfVer+1
		case client.RemovePeer:
			r.Peers, r.Epoch.ConfVer = slices.DeleteFunc(r.Peers, func(p uint64) bool { return p == step.Store }), r.Epoch.ConfVer+1
		default:
			r.Leader, r.Term = step.Store, r.Term+1
		}
		report(r)
		return nil
	}
	for id := uint64(1); id <= 4; id++ {
		require.NoError(t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: fmt.Sprint(k.host, ":", id)}))
		go c.RunStore(k.ctx, client.StoreConfig{ID: id, Obey: obey})
	}
	k.awaitOrderTakers(c, 4)
	key := func(i uint64) []byte { return []byte("123456789"[max(i, 1)-1 : i%10]) }
	for i := range uint64(10) {
		r := &region.Report{Region: region.Region{ID: i + 1, Epoch: region.Epoch{Version: 1, ConfVer: 1}, Leader: 2, Term: 1, Peers: []uint64{1, 2, 3}, Bytes: 1 << 26}}
		if r.Range.Start = key(i); i < 9 {
			r.Range.End = key(i + 1)
		}
		if leftover && i == 0 {
			r.Peers = append(r.Peers, 4)
		}
		regions[r.ID] = r
		report(r)
	}
	k.awaitRegions(c, len(regions))
	k.mustRun("store", "drain", "1")
	out, err := k.run("rebalance", "--apply")
	mu.Lock()
	defer mu.Unlock()
	for _, r := range regions {
		if slices.Contains(r.Peers, 1) {
			t.Fatalf("region %d stays on the drained store, with the peers %v, though three of them stay (%v)\n%s", r.ID, r.Peers, err, out)
		}
	}
}

func TestTD10_ADrainFinishesThoughAnOrderLeftAnExtraPeer(t *testing.T) { drainWith(t, true) }
func TestTD10_Control(t *testing.T)                                    { drainWith(t, false) }
