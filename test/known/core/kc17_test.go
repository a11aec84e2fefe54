//go:build known

package cases

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A follower is restarted while reports come as fast as the leader takes them. It runs for a
// quarter of the time, as under a CPU quota, to stand in for a replica that is no quicker than its leader.
func TestKC17_SometimesARestartedFollowerServesInASurge(t *testing.T) { restartInASurge(t, true) }

// The same follower, with no reports.
func TestKC17_Control(t *testing.T) { restartInASurge(t, false) }

func restartInASurge(t *testing.T, surge bool) {
	k := newCluster(t, 3)
	k.lead(1)
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	var saved atomic.Int64
	for part := range uint64(2) {
		reporter := k.connect().NewReporter(client.ReporterConfig{MaxPending: 20000, OnAnswers: func(answers []client.Answer) {
			for _, a := range answers {
				if a.Verdict == region.Saved {
					saved.Add(1)
				}
			}
		}})
		load.Go(func() {
			defer reporter.Close()
			reports := make([]region.Report, 100000)
			for i := range reports {
				id := 1 + part*100000 + uint64(i)
				reports[i] = report(id, fmt.Sprintf("%08x", uint32(id*2654435761)), 1)
			}
			for i := 0; surge && ctx.Err() == nil; i++ {
				r := &reports[i%len(reports)]
				r.Epoch.Version++
				for reporter.Heartbeat(r, 0) != nil && ctx.Err() == nil {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	time.Sleep(3 * time.Second)
	follower := k.replicas[2]
	follower.Kill()
	time.Sleep(time.Second)
	follower.start()
	load.Go(func() {
		for ctx.Err() == nil {
			follower.Pause()
			time.Sleep(30 * time.Millisecond)
			follower.Resume()
			time.Sleep(10 * time.Millisecond)
		}
	})
	before, began := saved.Load(), time.Now()
	for range 4 {
		served := serve(5*time.Second, follower)
		t.Logf("%.1f s, %.0f reports a second, the leader at %d: %s", time.Since(began).Seconds(),
			float64(saved.Load()-before)/time.Since(began).Seconds(), k.replicas[0].status().GetApplied(), follower.describe())
		if served {
			return
		}
	}
	t.Error("it did not serve in 20 s")
}
