//go:build known

package cases

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// down stops a store, and up starts it again with all its data.
func (c *calm) down(n *node) {
	c.w.mu.Lock()
	defer c.w.mu.Unlock()
	n.wakes = time.Now().Add(time.Hour)
	n.Close()
}

func (c *calm) up(n *node) {
	w := c.w
	w.mu.Lock()
	defer w.mu.Unlock()
	w.boot(n.id)
	n.wakes = time.Time{}
	for i := range w.regions {
		if own := &w.regions[i]; own.Leader == n.id {
			own.Term++
			w.adopt(*own, w.inDoubt(*own))
		}
	}
}

func outage(t *testing.T, otherWrites bool) {
	c := newCalm(t, 1)
	must(t, c.SetRetentionLimits(c.ctx, 8*time.Second, time.Hour))
	options := client.SubscribeOptions{After: c.now(), PreviousValues: true}
	j := c.newJudge(options)
	var busy atomic.Bool
	began := time.Now()
	c.background(func(ctx context.Context) error {
		defer func() { t.Logf("the subscriber stopped after %v", time.Since(began)) }()
		return c.inGo(ctx, c.connect(), options, j, func() {
			for busy.Load() {
				time.Sleep(10 * time.Millisecond)
			}
		})
	})
	eventually(t, "the point follows the window", func() bool {
		point, _, _ := c.Retention(c.ctx)
		return time.Since(point.Time()) < time.Minute
	})
	c.put("a/1", 10)
	c.awaitNow(j)

	if otherWrites {
		c.keepWriting("z/", time.Second)
	}

	// The subscriber spends three seconds on one batch. Meanwhile store 1 commits a write, ticks, and dies.
	busy.Store(true)
	time.Sleep(400 * time.Millisecond)
	written := c.put("a/1", 11)
	time.Sleep(3 * time.Second)
	c.down(c.w.nodes[0])
	busy.Store(false)

	for i := 0; i < 10 && !t.Failed(); i++ {
		within(2*time.Second, t.Failed)
		point, _, _ := c.Retention(c.ctx)
		t.Logf("from the write: the retention point %v, the subscriber %v", point.Time().Sub(written.Time()), j.reached().Time().Sub(written.Time()))
	}
	if t.Failed() {
		return
	}
	c.up(c.w.nodes[0])
	c.awaitNow(j)
}
