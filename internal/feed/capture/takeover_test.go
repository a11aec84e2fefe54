package capture

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/storefeed"
)

// BenchmarkTakeover has 400 stores take over, all at once, the regions of 200 that have frozen. The
// stores share the process, so their work is in the time.
func BenchmarkTakeover(b *testing.B) {
	const stores, deposed = 600, 200
	var ranges int
	var adopting, cpu time.Duration
	for b.Loop() {
		b.StopTimer()
		c, rng := newTestCluster(b, stores, 2_000_000), rand.New(rand.NewPCG(1, 0))
		r := startCapture(b, c, 1)
		r.through(c.tick())
		inherited := make([][]storefeed.Handover, stores-deposed)
		for i, leader := range c.leaders {
			if heir := rng.IntN(len(inherited)); leader < deposed {
				inherited[heir], ranges = append(inherited[heir], storefeed.Handover{Range: c.regions(i, i+1)}), ranges+1
			}
		}
		c.stores = c.stores[deposed:]
		now := c.tick()
		time.Sleep(time.Second)
		began, used := time.Now(), cpuTime(b)
		b.StartTimer()
		var heirs sync.WaitGroup
		for i, handovers := range inherited {
			heirs.Go(func() {
				for _, handover := range handovers {
					if err := c.stores[i].Adopt(handover); err != nil {
						b.Error(err)
					}
				}
			})
		}
		heirs.Wait()
		for adopting += time.Since(began); r.Advance() < now; time.Sleep(15 * time.Millisecond) {
			require.Less(b, time.Since(began), time.Minute)
		}
		cpu += cpuTime(b) - used
	}
	b.ReportMetric(float64(ranges)/b.Elapsed().Seconds(), "ranges/s")
	b.ReportMetric(float64(cpu)/float64(ranges), "cpu-ns/range")
	b.ReportMetric(adopting.Seconds()/float64(b.N), "adopting-s")
}
