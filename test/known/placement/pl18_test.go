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

// Regions of 3 and 5 kB are on store 1, and of 7 and 5 kB on store 2. Store 3 is new, and the planner is run again and again.
func rebalanceWith(t *testing.T, maxMoves string) {
	k := newCluster(t, 1)
	c := k.connect()
	var mu sync.Mutex
	left := map[[2]uint64]bool{}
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
			if left[[2]uint64{r.ID, step.Store}] {
				t.Errorf("region %d moves back to store %d", r.ID, step.Store)
			}
			r.Peers, r.Epoch.ConfVer = append(r.Peers, step.Store), r.Epoch.ConfVer+1
		case client.RemovePeer:
			left[[2]uint64{r.ID, step.Store}] = true
			r.Peers, r.Epoch.ConfVer = slices.DeleteFunc(r.Peers, func(p uint64) bool { return p == step.Store }), r.Epoch.ConfVer+1
		default:
			r.Leader, r.Term = step.Store, r.Term+1
		}
		report(r)
		return nil
	}
	for id := uint64(1); id <= 3; id++ {
		require.NoError(t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: fmt.Sprint(k.host, ":", id)}))
		go c.RunStore(k.ctx, client.StoreConfig{ID: id, Obey: obey})
	}
	k.awaitOrderTakers(c, 3)
	for i, bytes := range []uint64{3000, 5000, 7000, 5000} {
		store, keys := uint64(1+i/2), region.Range{Start: []byte{byte(i)}, End: []byte{byte(i + 1)}}
		r := &region.Report{Region: region.Region{ID: uint64(i + 1), Range: keys, Epoch: region.Epoch{Version: 1}, Leader: store, Term: 1, Peers: []uint64{store}, Bytes: bytes}}
		regions[r.ID] = r
		report(r)
	}
	k.awaitRegions(c, len(regions))
	for range 5 {
		k.mustRun("rebalance", "--apply", "--merge-below", "0", "--max-moves", maxMoves)
	}
}

func TestPL18_NothingMovesBackThoughPlansAreCut(t *testing.T) { rebalanceWith(t, "1") }
func TestPL18_Control(t *testing.T)                           { rebalanceWith(t, "100") }
