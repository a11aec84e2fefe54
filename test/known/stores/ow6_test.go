//go:build known

package cases

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// manyRegions kills a store that leads nothing, and starts it again. The other two are a majority throughout.
func manyRegions(t *testing.T, n int) {
	c := newCluster(t, "raftstore", 3)
	c.place("", 1, 2, 3)
	// round tries 20 writes to random regions, and says how many were confirmed within 3 s.
	round := func() int64 {
		var good atomic.Int64
		var all sync.WaitGroup
		for range 20 {
			all.Go(func() {
				if code, _, _ := c.call(1, "PUT", fmt.Sprintf("%05d", rand.N(n)), "v", 3*time.Second); code == 200 {
					good.Add(1)
				}
			})
		}
		all.Wait()
		return good.Load()
	}
	lagging := func() (regions int) {
		for _, r := range c.regions() {
			regions += min(1, len(r.Lagging()))
		}
		return regions
	}
	for from := 0; from < n; from += 2000 {
		var keys []string
		for i := from; i < from+2000; i++ {
			keys = append(keys, fmt.Sprintf("%05d", i))
		}
		c.split(keys...)
		c.must("the pieces", 40*time.Second, func() bool { return round() == 20 && lagging() == 0 })
	}
	time.Sleep(2 * time.Second)
	c.store(3).Kill()
	time.Sleep(2 * time.Second)
	c.must("writes with one store down", 10*time.Second, func() bool { return round() == 20 })
	c.up(3)
	began, patience := time.Now(), 45*time.Second
	if !within(patience, func() bool {
		time.Sleep(2 * time.Second)
		good, behind := round(), lagging()
		t.Logf("%4.0f s: %d of 20 writes confirmed, %d regions with a lagging peer", time.Since(began).Seconds(), good, behind)
		return good == 20 && behind == 0
	}) {
		t.Errorf("%v after a follower came back, the cluster has not recovered", patience)
	}
	c.noCrash()
}

func TestOW6_SometimesAStoreWithManyRegionsComesBack(t *testing.T) {
	manyRegions(t, 20000)
}
func TestOW6_Control(t *testing.T) { manyRegions(t, 2000) }
