//go:build known

package cases

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// The planner fills no store into its last tenth.
func TestPR1_AnUnmeasuredRegionIsRepairedOnlyWhereItFits(t *testing.T) { repairAfterAMerge(t, true) }

// The merge is reported with its size.
func TestPR1_Control(t *testing.T) { repairAfterAMerge(t, false) }

// repairAfterAMerge asks for a second copy of what store 1 has merged from two regions of 600 MiB. Store 2 has 1,000 MiB left.
func repairAfterAMerge(t *testing.T, unmeasured bool) {
	const half, available = 600 << 20, 1000 << 20
	k := newCluster(t, 1)
	c := k.connect()
	var ordered atomic.Bool
	for id := uint64(1); id <= 2; id++ {
		must(t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: fmt.Sprint(k.host, ":", id)}))
		go c.RunStore(k.ctx, client.StoreConfig{
			ID:       id,
			Capacity: func() (uint64, uint64, error) { return 3 * available, available, nil },
			Obey: func(_ context.Context, o client.Order) error {
				if o.Step().Kind == client.AddPeer {
					ordered.Store(true)
				}
				return errors.New("it does not fit")
			},
		})
	}
	k.awaitOrderTakers(c, 2)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) {}})
	defer reporter.Close()
	save := func(id, version uint64, keys region.Range, bytes uint64, unmeasured bool) {
		r := region.Region{ID: id, Range: keys, Epoch: region.Epoch{Version: version, ConfVer: 1}, Leader: 1, Term: 1, Peers: []uint64{1}, Bytes: bytes}
		must(t, reporter.Announce([]region.Report{{Region: r, Unmeasured: unmeasured}}, 0))
		eventually(t, "a report is saved", func() bool { return k.at(c, string(keys.Start)).Epoch == r.Epoch })
	}
	save(1, 1, region.Range{End: []byte("m")}, half, false)
	save(2, 1, region.Range{Start: []byte("m")}, half, false)
	save(1, 2, region.Range{}, 2*half, unmeasured)

	t.Log(k.run("rebalance", "--apply", "--peers", "2", "--split-above", "2GiB"))
	if ordered.Load() {
		t.Errorf("a region of %d MiB is ordered to a store that has %d left", 2*half>>20, available>>20)
	}
}
