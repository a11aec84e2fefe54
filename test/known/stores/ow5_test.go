//go:build known

package cases

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// busyReturn pauses a follower, whose link has 400 Mbit/s. Its region has 32 MiB, and takes 3,000 small writes a second.
// In the control they end before the follower returns.
func busyReturn(t *testing.T, stillBusy bool) {
	c := newCluster(t, "raftstore", 3)
	var writes atomic.Int64
	c.cut(cut{to: "store3", calls: true, rate: 400_000_000 / 8})
	c.behindProxies(3)
	c.place("", 1, 2, 3)
	for i := range 256 {
		c.mustPut(1, fmt.Sprint("fill", i), strings.Repeat("x", 128<<10))
	}
	ctx, stop := context.WithTimeout(c.ctx, 50*time.Second)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 64 {
		writers.Go(func() {
			time.Sleep(rand.N(100 * time.Millisecond))
			for pace := time.Tick(64 * time.Second / 3000); ctx.Err() == nil; <-pace {
				if _, err := c.put(1, fmt.Sprint("key", rand.N(1000)), "value"); err == nil {
					writes.Add(1)
				}
			}
		})
	}
	c.store(3).Pause()
	c.must("writes that the follower misses", 20*time.Second, func() bool { r := c.region(""); return writes.Load() > 2000 && len(r.Lagging()) > 0 })
	time.Sleep(2 * time.Second)
	if !stillBusy {
		stop()
	}
	c.store(3).Resume()
	began := time.Now()
	writes.Store(0)
	lagged := began
	caughtUp := within(30*time.Second, func() bool {
		if r := c.region(""); !r.CaughtUp(3) {
			lagged = time.Now()
		}
		return time.Since(lagged) > 2*time.Second
	})
	t.Logf("%.0f writes a second; %s", float64(writes.Load())/time.Since(began).Seconds(), show(c.region("")))
	if !caughtUp {
		t.Error("a follower that was paused has not caught up in 30 s")
	}
	c.noCrash()
}

func TestOW5_SometimesAFollowerOfABusyRegionCatchesUp(t *testing.T) { busyReturn(t, true) }
func TestOW5_Control(t *testing.T)                                  { busyReturn(t, false) }
