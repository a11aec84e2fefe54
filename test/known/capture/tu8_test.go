//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/relay"
)

// History has no deadline, though feed servers cannot reach each other and a later write is open.
func TestTU8_AHeldSubscriberReadsSlowHistoryWhileServersAreApart(t *testing.T) {
	readWhileApart(t, true)
}

// No write is open.
func TestTU8_Control(t *testing.T) { readWhileApart(t, false) }

func readWhileApart(t *testing.T, held bool) {
	const cutOffAfter = 6 * time.Second
	t.Parallel()
	k := newCluster(t)
	s := k.startStore(1, keys("", ""))
	before := k.now()
	old := s.put("a", "old")
	time.Sleep(2 * time.Second)
	var feeds []*process
	for range 2 {
		feed := k.newProcess("feed")
		w := k.newWay(feed.address, relay.Protocol)
		w.frozen.Lock()
		t.Cleanup(w.frozen.Unlock)
		feed.front = w.address
		feeds = append(feeds, k.join(feed))
	}
	apart := time.Now()
	k.awaitShards(feeds...)
	if held {
		s.stamp(region.Change{Key: []byte("b")})
	}
	time.Sleep(max(time.Until(apart.Add(cutOffAfter+2*time.Second)), 3*time.Second))
	s.beforeReads(func(region.Range) error { time.Sleep(2 * time.Second); return nil })
	subscriber := k.subscribe(client.SubscribeOptions{After: before})
	if !within(limitIf(held), func() bool { return subscriber.has(old) }) {
		t.Error("a change from before the open write has not come")
	}
}
