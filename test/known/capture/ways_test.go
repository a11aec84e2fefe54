//go:build known

package cases

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Feed servers that have good ways to a store are not held up by its relay's.
func TestTU3_ARelayWhoseWayToTheStoreIsSlowIsLeft(t *testing.T) { slowRelaysWay(t, 4<<10) }

// The values are long.
func TestTU3_Control(t *testing.T) { slowRelaysWay(t, 1<<20) }

// A store whose link is 30% used keeps its feeds up to date, though the link freezes now and then.
func TestTU4_LongValuesOnANarrowLinkOutlastAHiccup(t *testing.T) { narrowLinkWithHiccups(t, 8<<20) }

// As many bytes, in short values.
func TestTU4_Control(t *testing.T) { narrowLinkWithHiccups(t, 64<<10) }

// A burst of long values crosses a store's narrow link once.
func TestTU9_ABurstOnANarrowLinkIsSentOnce(t *testing.T) { burstOnANarrowLink(t, 4) }

// There is one feed server.
func TestTU9_Control(t *testing.T) { burstOnANarrowLink(t, 1) }

func slowRelaysWay(t *testing.T, valueBytes int) {
	t.Parallel()
	k := newCluster(t)
	s := k.startStore(1, keys("", ""))
	var feeds []*process
	var ways []*way
	for i := range 3 {
		ways = append(ways, k.newWay(s.machine.address, ""))
		feeds = append(feeds, k.startFeed("--store-via", "1="+ways[i].address))
	}
	k.awaitShards(feeds...)
	subscriber := k.subscribe(client.SubscribeOptions{})
	// The relay's way is the only one that carries a value, once the servers have settled on it.
	var relays []*way
	eventually(t, "set-up: the store has one relay", func() bool {
		for _, w := range ways {
			w.passed.Store(0)
		}
		subscriber.expect("set-up", s.put("a", strings.Repeat("v", 4<<10)))
		time.Sleep(time.Second)
		relays = nil
		for _, w := range ways {
			if w.passed.Load() > 0 {
				relays = append(relays, w)
			}
		}
		return len(relays) == 1
	})
	relays[0].limit.SetLimit(50 << 10)
	writeAndFollow(s, subscriber, valueBytes, 300<<10, func() {})
}

func narrowLinkWithHiccups(t *testing.T, valueBytes int) {
	t.Parallel()
	k := newCluster(t)
	s := k.startStore(1, keys("", ""))
	w := k.newWay(s.machine.address, "")
	var feeds []*process
	for range 4 {
		feeds = append(feeds, k.startFeed("--store-via", "1="+w.address))
	}
	k.awaitShards(feeds...)
	subscriber := k.subscribe(client.SubscribeOptions{})
	subscriber.expect("set-up", s.put("a", "before"))
	w.limit.SetLimit(5000 << 10)
	written := 0
	writeAndFollow(s, subscriber, valueBytes, 1500<<10, func() {
		if written += valueBytes; written%(8<<20) == 0 {
			time.Sleep(300 * time.Millisecond)
			w.frozen.Lock()
			time.AfterFunc(time.Second, w.frozen.Unlock)
		}
	})
}

// burstOnANarrowLink writes at once what the link carries in 5 s.
func burstOnANarrowLink(t *testing.T, servers int) {
	const values, valueBytes = 5, 3 << 20
	t.Parallel()
	k := newCluster(t)
	s := k.startStore(1, keys("", ""))
	w := k.newWay(s.machine.address, "")
	var feeds []*process
	for range servers {
		feeds = append(feeds, k.startFeed("--store-via", "1="+w.address))
	}
	k.awaitShards(feeds...)
	subscriber := k.subscribe(client.SubscribeOptions{})
	subscriber.expect("set-up", s.put("a", "before"))
	w.limit.SetLimit(valueBytes)
	var last region.Change
	for i := range values {
		last = s.put(fmt.Sprint("k", i), strings.Repeat("v", valueBytes))
	}
	sentAgain := func() bool { return w.passed.Load() > values*valueBytes*3/2 }
	within(longPatience, func() bool { return subscriber.has(last) || sentAgain() })
	if sentAgain() {
		t.Fatalf("the link has carried %d MiB, for %d written", w.passed.Load()>>20, values*valueBytes>>20)
	}
	subscriber.expect("the burst", last)
}

// writeAndFollow writes so many bytes a second, and fails once the feed is further behind than patience.
func writeAndFollow(s *store, subscriber *reader, valueBytes, perSecond int, afterEach func()) {
	value, written := strings.Repeat("v", valueBytes), 0
	for began := time.Now(); time.Since(began) < 3*patience; time.Sleep(2 * time.Millisecond) {
		for ; float64(written) <= time.Since(began).Seconds()*float64(perSecond); written += valueBytes {
			s.put(fmt.Sprint("k", written/valueBytes), value)
			afterEach()
		}
		resolved, err := subscriber.state()
		if must(s.k.t, err); time.Since(resolved.Time()) > patience {
			s.k.t.Fatalf("the feed has fallen over %v behind", patience)
		}
	}
}
