//go:build known

package cases

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"
)

// afterOutage pauses the replica under writes, and then grows three regions, each led by another store.
func afterOutage(t *testing.T, outage time.Duration) {
	if outage > 0 {
		t.Parallel()
	}
	c := newCluster(t, "raftstore", 3)
	c.place("", 1, 2, 3)
	c.split("b", "c")
	keys := []string{"a", "b", "c"}
	for i, key := range keys {
		c.mustPut(1, key, "v")
		c.place(key, uint64(i+1), uint64((i+1)%3+1), uint64((i+2)%3+1))
	}
	ctx, stop := context.WithTimeout(c.ctx, outage+2*time.Second)
	defer stop()
	var writers sync.WaitGroup
	for i := range 48 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = c.put(uint64(i%3+1), keys[i%3], "v")
			}
		})
	}
	time.Sleep(time.Second)
	c.meta.Pause()
	time.Sleep(outage)
	c.meta.Resume()
	writers.Wait()
	time.Sleep(2 * time.Second)
	for _, key := range keys {
		c.mustPut(1, key+"long", strings.Repeat("x", 1<<20))
	}
	end := time.Now().Add(25 * time.Second)
	for _, key := range keys {
		if !within(time.Until(end), func() bool { return c.region(key).Bytes > 1<<20 }) {
			t.Errorf("25 s after a write of 1 MiB, the map has %s", show(c.region(key)))
		}
	}
	c.noCrash()
}

func TestOW7_SometimesSizesAreReportedAgainAfterAnOutage(t *testing.T) { afterOutage(t, 8*time.Second) }
func TestOW7_Control(t *testing.T)                                     { afterOutage(t, 0) }
