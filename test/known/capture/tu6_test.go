//go:build known

package cases

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Slow stores delay only those who read their keys, also while a feed server's disk takes no writes.
func TestTU6_SlowStoresKeepNoOtherFromALongValueWithoutADisk(t *testing.T) { slowStoresAndNoDisk(t, 3) }

// Two are slow.
func TestTU6_Control(t *testing.T) { slowStoresAndNoDisk(t, 2) }

// slowStoresAndNoDisk has some stores take minutes over a value of the longest kind, and then another 2 s.
func slowStoresAndNoDisk(t *testing.T, slow int) {
	t.Parallel()
	k := newCluster(t)
	var stores []*store
	var ways []*way
	var flags []string
	for i, owned := range []region.Range{keys("", "1"), keys("1", "2"), keys("2", "3"), keys("3", "")} {
		stores = append(stores, k.startStore(uint64(i+1), owned))
		ways = append(ways, k.newWay(stores[i].machine.address, ""))
		flags = append(flags, "--store-via", fmt.Sprintf("%d=%s", i+1, ways[i].address))
	}
	feed := k.startFeed(flags...)
	k.awaitShards(feed)
	must(t, exec.CommandContext(k.ctx, "prlimit", fmt.Sprint("--pid=", feed.pid.Load()), "--fsize=0").Run())
	subscriber, value := k.subscribe(client.SubscribeOptions{Range: keys("3", "")}), strings.Repeat("v", region.MaxValueBytes)
	for i := range slow {
		ways[i].limit.SetLimit(50 << 10)
		stores[i].put(fmt.Sprint(i), value)
	}
	eventually(t, "set-up: the slow values are arriving", func() bool { return ways[slow-1].passed.Load() > 128<<10 })
	ways[3].limit.SetLimit(region.MaxValueBytes / 2)
	if long := stores[3].put("3", value); !within(limitIf(slow == 3), func() bool { return subscriber.has(long) }) {
		t.Errorf("the value has not come, though its store's link has carried %d MiB", ways[3].passed.Load()>>20)
	}
}
