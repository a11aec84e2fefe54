//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/region"
)

// P9: a slow subscriber stalls no other. F11: a stalled History delays no key that is attached.
func TestCA4_ASubscriberInHistoryStallsNoLiveOne(t *testing.T) { liveBesideHistory(t, true) }

// The same stalled History, but no earlier subscriber.
func TestCA4_Control(t *testing.T) { liveBesideHistory(t, false) }

// liveBesideHistory subscribes from now, at a feed server that imports the range. Before that, another subscriber
// there may have asked for the same range from a few seconds before the holder's log begins.
func liveBesideHistory(t *testing.T, earlier bool) {
	k := newCluster(t)
	s := k.startStore(1, keys("", "g"))
	k.startStore(2, keys("g", "p"))
	k.startStore(3, keys("p", ""))
	past := k.now()
	s.put("a1", "old")
	time.Sleep(2 * time.Second)
	feeds := []*process{k.startFeed(), k.startFeed(), k.startFeed()}
	k.awaitShards(feeds...)
	time.Sleep(5 * time.Second) // The first server lets go of the others' keys.
	holder, _, others := k.roles("a1", feeds...)
	if len(others) != 1 || time.Since(past.Time()) > 18*time.Second {
		t.Fatal("set-up: too slow, or no server imports the range")
	}
	wanted, importer := keys("a", "b"), k.dial(others[0])
	atHolder := k.subscribeAt(k.dial(holder), wanted, k.now())
	atHolder.expect("set-up", s.put("a1", "attached"))

	s.beforeReads(func(region.Range) error {
		<-k.ctx.Done()
		return nil
	})
	if earlier {
		k.subscribeAt(importer, wanted, past)
	}
	time.Sleep(2 * time.Second)
	live := k.subscribeAt(importer, wanted, k.now())
	change := s.put("a1", "new")
	atHolder.expect("at the holder", change)
	if err := live.receive(change); err != nil {
		t.Fatalf("a subscriber from now, which needs no history (it got the change: %v): %v\n%s", live.has(change), err, k.lag())
	}
}
