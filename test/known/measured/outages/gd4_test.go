//go:build known

package cases

import (
	"context"
	"fmt"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

func fullOutage(t *testing.T, grpc bool, size int, age time.Duration) {
	t.Parallel()
	outageOf(newCalm(t, 1), grpc, size, age)
}

// The subscriber can reach only one server of three, which may have to gather for it.
func TestGD4_SometimesThroughAServerThatGathers(t *testing.T) { gathered(t, 3*time.Second) }

// In the control the transaction is young.
func TestGD4_Control(t *testing.T) { gathered(t, 100*time.Millisecond) }

func TestGD4_AtAnOldServer(t *testing.T)        { atAnOldServer(t, 3*time.Second) }
func TestGD4_ControlAtAnOldServer(t *testing.T) { atAnOldServer(t, 100*time.Millisecond) }

// quarry-53a99d6f ignores leaves_out.
func atAnOldServer(t *testing.T, age time.Duration) {
	t.Parallel()
	c := newCalm(t, 0)
	p := c.newFeed()
	p.old = true
	c.feeds = append(c.feeds, p.start())
	c.awaitFeed(p.public)
	outageOf(c, false, 10, age)
}

func gathered(t *testing.T, age time.Duration) {
	t.Parallel()
	for open := range 3 {
		t.Run(fmt.Sprint(open), func(t *testing.T) {
			t.Parallel()
			c := newCalm(t, 3)
			for i, p := range c.feeds {
				if i != open {
					c.net.cut(self(), p.public)
				}
			}
			outageOf(c, false, 10, age)
		})
	}
}

func outageOf(c *calm, grpc bool, size int, age time.Duration) {
	t := c.t
	must(t, c.SetRetentionLimits(c.ctx, 8*time.Second, time.Hour))
	options := client.SubscribeOptions{After: c.now(), PreviousValues: true}
	j := c.newJudge(options)
	c.background(func(ctx context.Context) error {
		if grpc {
			return c.overGRPC(ctx, c.grpcServers(), j, noPause)
		}
		return c.inGo(ctx, c.connect(), options, j, noPause)
	})
	eventually(t, "the point follows the window", func() bool {
		point, _, _ := c.Retention(c.ctx)
		return time.Since(point.Time()) < time.Minute
	})
	c.awaitNow(j)

	opened := time.Now()
	go c.w.put([]write{{key: "y", size: 10}}, age+3*time.Second, true)
	time.Sleep(age)
	// Store 1 commits a hundred writes, and dies before its next tick.
	c.w.mu.Lock()
	c.w.nodes[0].wakes = time.Now().Add(time.Hour)
	c.w.mu.Unlock()
	var writes []write
	for i := range 100 {
		writes = append(writes, write{key: fmt.Sprint("a/", i), size: size})
	}
	c.w.put(writes, 0, true)
	time.Sleep(300 * time.Millisecond)
	c.down(c.w.nodes[0])

	story := ""
	for i := 0; i < 9 && !t.Failed(); i++ {
		within(2*time.Second, t.Failed)
		point, _, _ := c.Retention(c.ctx)
		story += fmt.Sprintf("%.1f/%.1f ", point.Time().Sub(opened).Seconds(), j.reached().Time().Sub(opened).Seconds())
	}
	t.Log("the retention point/the subscriber, in seconds from the transaction:", story)
	c.up(c.w.nodes[0])
	c.awaitNow(j)
}
