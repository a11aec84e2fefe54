//go:build known

package cases

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// crowdedFeed has two stores restart while more subscribers, each with its own connection, try one feed server.
func crowdedFeed(t *testing.T, descriptors, more int) {
	k := newCluster(t, 1)
	node := k.startNode(1, "-first")
	second, c := k.startNode(2), k.connect()
	k.awaitOrderTakers(c, 2)
	k.mustRun("order", "split", fmt.Sprint(k.locate(c, "a").ID), "m")
	k.mustRun("order", "move", fmt.Sprint(k.locate(c, "z").ID), "1", "2")
	feed := k.server("feed", "feed", "feed")
	feed.descriptors = descriptors
	feed.start()
	first := follow(k, k.connect(), client.SubscribeOptions{})
	node.put("key", "before")
	eventually(t, "the first value arrives", func() bool { return first.value("key") == "before" })

	var served, overloaded atomic.Int64
	var crowd sync.WaitGroup
	ctx, leave := context.WithCancel(k.ctx)
	defer crowd.Wait()
	defer leave()
	for range more {
		c := k.connect()
		crowd.Go(func() {
			subscription, err := c.Subscribe(ctx, client.SubscribeOptions{ResolvedEvery: time.Second})
			if err == nil {
				if _, err = subscription.Next(); err == nil {
					served.Add(1)
				}
			}
			for err == nil {
				_, err = subscription.Next()
			}
			if errors.Is(err, client.ErrOverloaded) {
				overloaded.Add(1)
			}
		})
		time.Sleep(2 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	t.Logf("of %d more subscribers, %d are served and %d got ErrOverloaded", more, served.Load(), overloaded.Load())

	node.stop()
	second.stop()
	time.Sleep(2 * time.Second)
	node.startServing().put("key", "after")
	second.startServing().put("zebra", "after")
	if !within(30*time.Second, func() bool { return first.value("key") == "after" && first.value("zebra") == "after" }) {
		status, _ := k.run("status")
		t.Errorf("30 s after the stores' restart the first subscriber has key=%q and zebra=%q\n%s\nthe feed server's log:\n%s", first.value("key"), first.value("zebra"), status, feed.log())
	}
}

func TestLI3_ExcessSubscribersStallNoOthers(t *testing.T) { crowdedFeed(t, 256, 245) }
func TestLI3_Control(t *testing.T)                        { crowdedFeed(t, 1024, 245) }
