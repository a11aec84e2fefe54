//go:build known

package cases

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// The planner fills no store into its last tenth.
func TestPR1_AnUnmeasuredRegionIsRepairedOnlyWhereItFits(t *testing.T) {
	planAfterAMerge(t, 600<<20, true, "--peers", "2")
}

// The merge is reported with its size.
func TestPR1_Control(t *testing.T) { planAfterAMerge(t, 600<<20, false, "--peers", "2") }

// The region whose ID stays was empty, so its store seems to give no sizes.
func TestPR1_AnUnmeasuredRegionIsDrainedOnlyWhereItFits(t *testing.T) {
	planAfterAMerge(t, 0, true, "--drain", "1")
}

// It had one byte.
func TestPR1_ControlOfTheDrain(t *testing.T) { planAfterAMerge(t, 1, true, "--drain", "1") }

// planAfterAMerge plans for 1,200 MiB that store 1 has merged into a region which had first bytes. Store 2 has 1,000 MiB left.
func planAfterAMerge(t *testing.T, first uint64, unmeasured bool, flags ...string) {
	const whole, available = 1200 << 20, 1000 << 20
	k := newCluster(t, 1)
	c := k.connect()
	var ordered atomic.Bool
	for id := uint64(1); id <= 2; id++ {
		require.NoError(t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: fmt.Sprint(k.host, ":", id)}))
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
		require.NoError(t, reporter.Announce([]region.Report{{Region: r, Unmeasured: unmeasured}}, 0))
		eventually(t, "a report is saved", func() bool { return k.at(c, string(keys.Start)).Epoch == r.Epoch })
	}
	save(1, 1, region.Range{End: []byte("m")}, first, false)
	save(2, 1, region.Range{Start: []byte("m")}, whole-first, false)
	save(1, 2, region.Range{}, whole, unmeasured)

	t.Log(k.run(append([]string{"rebalance", "--apply", "--split-above", "2GiB"}, flags...)...))
	if ordered.Load() {
		t.Errorf("a region of %d MiB is ordered to a store that has %d left", whole>>20, available>>20)
	}
}
