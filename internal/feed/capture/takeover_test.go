package capture

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// takeover is a cluster a third of whose stores have frozen, and the regions that each of the others is to inherit.
type takeover struct {
	*running
	inherited map[*storefeed.Store][]storefeed.Handover
	ranges    int
	// now is a timestamp that only the live stores have promised.
	now region.Timestamp
}

// newTakeover leaves the frozen stores connected, and puts their heirs in the map.
func newTakeover(tb testing.TB, stores, regions int) *takeover {
	c, rng, deposed := newTestCluster(tb, stores, regions), rand.New(rand.NewPCG(1, 0)), stores/3
	t := &takeover{running: startCapture(tb, c, 1), inherited: map[*storefeed.Store][]storefeed.Handover{}}
	t.through(c.tick())
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, leader := range c.leaders {
		if heir := deposed + rng.IntN(stores-deposed); int(leader) < deposed {
			t.ranges++
			c.leaders[i] = uint16(heir)
			t.inherited[c.stores[heir]] = append(t.inherited[c.stores[heir]], storefeed.Handover{Range: c.regions(i, i+1), Epoch: region.Epoch{Version: 1}, Term: 2})
		}
	}
	c.clock++
	t.now = c.clock
	for _, store := range c.stores[deposed:] {
		store.Tick(t.now)
	}
	return t
}

// run returns, once the capture is current again, how long the stores took over their part.
func (t *takeover) run() (adopting time.Duration) {
	began := time.Now()
	var heirs sync.WaitGroup
	for heir, handovers := range t.inherited {
		heirs.Go(func() {
			for _, handover := range handovers {
				assert.NoError(t.tb, heir.Adopt(handover))
			}
		})
	}
	heirs.Wait()
	for adopting = time.Since(began); t.Advance() < t.now; time.Sleep(15 * time.Millisecond) {
		require.Less(t.tb, time.Since(began), time.Minute)
	}
	return adopting
}

func TestACaptureGetsPastFrozenStoresThatStayConnected(t *testing.T) {
	frozen := newTakeover(t, 6, 600)
	require.Less(t, frozen.Advance(), frozen.now)
	frozen.run()
}

// BenchmarkTakeover has 400 stores take over, all at once, the regions of 200 that have frozen. The
// stores share the process, so their work is in the time.
func BenchmarkTakeover(b *testing.B) {
	var ranges int
	var adopting, cpu time.Duration
	for b.Loop() {
		b.StopTimer()
		frozen := newTakeover(b, 600, 2_000_000)
		ranges += frozen.ranges
		time.Sleep(time.Second)
		used := cpuTime(b)
		b.StartTimer()
		adopting += frozen.run()
		cpu += cpuTime(b) - used
	}
	b.ReportMetric(float64(ranges)/b.Elapsed().Seconds(), "ranges/s")
	b.ReportMetric(float64(cpu)/float64(ranges), "cpu-ns/range")
	b.ReportMetric(adopting.Seconds()/float64(b.N), "adopting-s")
}
