//go:build known

package cases

import (
	"bytes"
	"context"
	"path/filepath"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

func TestJL7_OrdersAtTheirLimitFitAReplica(t *testing.T) { pendingSplits(t, 16_000) }

func TestJL7_Control(t *testing.T) { pendingSplits(t, 100) }

// pendingSplits orders 4,096 splits at four keys each, which the stores are slow to carry out. Then it takes a backup.
func pendingSplits(t *testing.T, keyBytes int) {
	const sized = 2048 // MiB, for 2 million regions
	k := newCluster(t, 3)
	w := k.newWorld(shape{stores: 4, regions: 5000, keyBytes: 30})
	w.heartbeats(1000)
	for _, s := range w.stores {
		go s.client.RunStore(t.Context(), client.StoreConfig{ID: s.id, Obey: func(ctx context.Context, _ client.Order) error {
			<-ctx.Done()
			return nil
		}})
	}
	time.Sleep(3 * time.Second)
	term := k.replicas[0].status().GetTerm()
	for n := range 4096 {
		split := client.Step{Kind: client.Split}
		for i := range 4 {
			split.Keys = append(split.Keys, append(w.key(n+1), bytes.Repeat([]byte{byte(i)}, keyBytes)...))
		}
		_, err := k.AddOrder(t.Context(), client.Order{Region: w.region(n + 1), Steps: []client.Step{split}})
		must(t, err)
	}
	for range 2 {
		if output, err := k.run("backup", filepath.Join(t.TempDir(), "backup")); err != nil {
			t.Errorf("the backup failed: %s", output)
		}
	}
	k.logf("the term rose by %d, and the longest time without a saved report was %v",
		k.replicas[0].status().GetTerm()-term, time.Duration(w.longestPause.Load()).Round(time.Millisecond))
	for i, r := range k.replicas {
		if peak := r.memory("VmHWM"); peak > sized {
			t.Errorf("replica %d took %d MiB", i+1, peak)
		} else {
			k.logf("replica %d took %d MiB", i+1, peak)
		}
	}
}
