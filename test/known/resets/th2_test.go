//go:build known

package cases

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// contentsAfter times a read of every key's contents. With reset, the map has forgotten the regions, and no store reports again.
func contentsAfter(t *testing.T, reset bool) {
	stores, regions := setting("STORES", 4), setting("REGIONS", 28000)
	k := newCluster(t)
	key := func(i int) string {
		if i == 0 || i == regions {
			return ""
		}
		return fmt.Sprintf("k%08d", i)
	}
	var saved sync.WaitGroup
	reporter := k.NewReporter(client.ReporterConfig{OnAnswers: func(some []client.Answer) { saved.Add(-len(some)) }})
	defer reporter.Close()
	var reports []region.Report
	owned := make([][]region.Range, stores)
	for i := range regions {
		id, r := uint64(i%stores+1), keys(key(i), key(i+1))
		owned[id-1] = append(owned[id-1], r)
		reports = append(reports, region.Report{Region: region.Region{ID: uint64(i + 1), Range: r, Epoch: region.Epoch{Version: 1}, Leader: id, Term: 1, Peers: []uint64{id}}})
	}
	for s := range stores {
		k.startOn(k.newMachine(), uint64(s+1), owned[s]...)
	}
	report := func(step int) {
		for i := 0; i < regions; i += step {
			saved.Add(1)
			must(t, reporter.Announce(reports[i:i+1], 0))
			if i%2000 == 0 {
				saved.Wait()
			}
		}
		saved.Wait()
	}
	report(1)
	k.awaitShards(k.startFeed())
	if reset {
		k.mustRun("reset-range", "--all", "--yes")
		report(stores) // Only the first store has reported again so far.
	}
	ctx, cancel := context.WithTimeout(k.ctx, 60*time.Second)
	defer cancel()
	t0 := time.Now()
	feed, err := k.Subscribe(ctx, client.SubscribeOptions{Contents: true})
	must(t, err)
	for batch := (client.Batch{}); batch.Resolved == 0 && err == nil; {
		batch, err = feed.Next()
	}
	if t.Logf("the contents took %v: %v", time.Since(t0), err); err != nil || time.Since(t0) > 10*time.Second {
		t.Error("that is longer than stores take to report again")
	}
}

func TestTH2_ContentsAreReadAcrossManyGaps(t *testing.T) { contentsAfter(t, true) }
func TestTH2_Control(t *testing.T)                       { contentsAfter(t, false) }
