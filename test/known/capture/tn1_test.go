//go:build known

package cases

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Slow stores delay only those who read their keys, also on a server that reaches them through another.
func TestTN1_SlowStoresBehindARelayKeepNoOtherReadWaiting(t *testing.T) {
	readBesideSlowStores(t, true)
}

// The server reaches them itself.
func TestTN1_ControlWithoutARelay(t *testing.T) { readBesideSlowStores(t, false) }

// --memory is the limit for the whole process.
func TestTN1_AnswersThatWaitForStreamsTakeNoServerPastItsMemory(t *testing.T) {
	attachAheadOfStreams(t, 72)
}

// There are few stores.
func TestTN1_ControlWithFewStores(t *testing.T) { attachAheadOfStreams(t, 8) }

// readBesideSlowStores reads a long value of a healthy store's, while two others each take minutes over two.
func readBesideSlowStores(t *testing.T, relayed bool) {
	t.Parallel()
	k := newCluster(t)
	slow, healthy := []*store{k.startStore(1, keys("", "1")), k.startStore(2, keys("1", "2"))}, k.startStore(3, keys("2", ""))
	before, value := k.now(), strings.Repeat("v", region.MaxValueBytes)
	var ways []*way
	var relayFlags, readerFlags []string
	for i, s := range slow {
		s.put(fmt.Sprint(i, "a"), value)
		s.put(fmt.Sprint(i, "b"), value)
		ways = append(ways, k.newWay(s.machine.address, ""))
		relayFlags = append(relayFlags, "--store-via", fmt.Sprintf("%d=%s", s.id, ways[i].address))
		readerFlags = append(readerFlags, "--store-via", fmt.Sprintf("%d=%s", s.id, k.newMachine().address))
	}
	if !relayed {
		readerFlags = relayFlags
	}
	long := healthy.put("2", value)
	time.Sleep(2 * time.Second)
	relay, reader := k.startFeed(relayFlags...), k.startFeed(readerFlags...)
	k.awaitShards(relay, reader)
	conn := k.dial(reader)
	for i, w := range ways {
		w.limit.SetLimit(50 << 10)
		k.subscribeAt(conn, keys(fmt.Sprint(i, "a"), fmt.Sprint(i, "b")), before)
		k.subscribeAt(conn, keys(fmt.Sprint(i, "b"), fmt.Sprint(i, "c")), before)
	}
	time.Sleep(5 * time.Second)
	subscriber := k.subscribeAt(conn, keys("2", ""), before)
	if !within(limitIf(relayed), func() bool { return subscriber.has(long) }) {
		t.Error("the healthy store's value has not come")
	}
}

// attachAheadOfStreams has each store offer a key, and write a long value to it. That comes at once in the answer
// that attaches the key, and takes minutes in the store's stream.
func attachAheadOfStreams(t *testing.T, stores int) {
	const limitMiB = 512
	k := newCluster(t)
	var all []*store
	var ways []*way
	flags := []string{"--memory", fmt.Sprint(limitMiB, "MiB")}
	for i := range stores {
		all = append(all, k.startOn(k.newMachine(), uint64(i+1)))
		ways = append(ways, k.newWay(all[i].machine.address, string(storewire.AppendFollow(nil, storewire.Cursor{}))))
		ways[i].limit.SetLimit(20 << 10)
		flags = append(flags, "--store-via", fmt.Sprintf("%d=%s", i+1, ways[i].address))
	}
	feed := k.startFeed(flags...)
	value := make([]byte, region.MaxValueBytes)
	for i, s := range all {
		eventually(t, "set-up: the store is followed", func() bool { return ways[i].passed.Load() > 0 })
		key := fmt.Sprintf("%02d", i)
		ways[i].frozen.Lock()
		must(t, s.Adopt(storefeed.Handover{Range: keys(key, key+"0")}))
		time.Sleep(storefeed.TickInterval) // The offer must have a batch of its own.
		s.commit(s.stamp(region.Change{Key: []byte(key), Value: value}))
		ways[i].frozen.Unlock()
	}
	if within(time.Duration(stores)*time.Second/3, func() bool { return feed.peakMiB() > limitMiB }) {
		t.Errorf("the feed server has taken %d MiB, past its limit of %d", feed.peakMiB(), limitMiB)
	}
}
