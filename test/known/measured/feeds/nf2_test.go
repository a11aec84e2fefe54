//go:build known

package cases

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

func TestNF2_OpenWritesStayWithinMemory(t *testing.T) { manyOpenWrites(t, envInt("COUNT", 750)) }

// In the control they are within the limit on open writes.
func TestNF2_Control(t *testing.T) { manyOpenWrites(t, 200) }

// manyOpenWrites has each of 32 stores make one transaction of so many keys of 16 KiB.
func manyOpenWrites(t *testing.T, count int) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(4 << 30))
	stores, memory := envInt("STORES", 32), envInt("MEMORY", 512)
	var edges []string
	for i := 1; i < stores; i++ {
		edges = append(edges, fmt.Sprintf("k%03d", i))
	}
	k := newCluster(t, 1)
	c := &calm{cluster: k, w: k.newWorld(stores, edges...)}
	p := c.newFeed("--memory", fmt.Sprint(memory, "MiB"), "--log-disk", "1GiB").start()
	c.feeds = append(c.feeds, p)
	options := client.SubscribeOptions{After: c.now()}
	j := c.newJudge(options)
	c.background(func(ctx context.Context) error { return c.inGo(ctx, c.Client, options, j, noPause) })
	c.awaitNow(j)
	var writers sync.WaitGroup
	for s := range stores {
		writers.Go(func() {
			var writes []write
			for i := range count {
				writes = append(writes, write{key: pad(fmt.Sprintf("k%03d/%d", s, i), 16384), size: 1})
			}
			c.w.put(writes, 8*time.Second, true)
		})
	}
	writers.Wait()
	now := c.now()
	caughtUp := within(30*time.Second, func() bool { return j.reached() >= now || t.Failed() || p.peakMemory() > memory*5/4 })
	if name := os.Getenv("PROFILE"); name != "" {
		if response, err := http.Get("http://" + p.http + "/debug/pprof/heap?gc=1"); err == nil {
			profile, _ := io.ReadAll(response.Body)
			must(t, os.WriteFile(name, profile, 0o600))
		}
	}
	if t.Logf("peak %d MiB, with --memory %d; ended early: %v", p.peakMemory(), memory, caughtUp); p.peakMemory() > memory {
		t.Error("that is past --memory")
	}
}
