//go:build known

package cases

import (
	"fmt"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// --memory is the limit for the whole process.
func TestKB4_ManyRegionsTakeNoServerPastItsMemory(t *testing.T) { followRegions(t, 150_000) }

// A hundredth as many.
func TestKB4_Control(t *testing.T) { followRegions(t, 1500) }

// followRegions has one feed server follow stores that own regions in turn. Long keys stand in for millions of regions.
func followRegions(t *testing.T, regions int) {
	const limitMiB, stores = 512, 16
	k := newCluster(t)
	border := func(i int) string { return fmt.Sprintf("%09d%4000d", i, 0) }
	owned := [stores][]region.Range{{keys(border(regions), "")}, {keys("", border(0))}}
	for i := range regions {
		owned[i%stores] = append(owned[i%stores], keys(border(i), border(i+1)))
	}
	last := k.startOn(k.newMachine(), 1, owned[0]...)
	for i := 1; i < stores; i++ {
		k.startOn(k.newMachine(), uint64(i+1), owned[i]...)
	}
	feed := k.startFeed("--memory", fmt.Sprint(limitMiB, "MiB"))
	k.awaitShards(feed)
	all := k.subscribe(client.SubscribeOptions{})
	change := last.put("z", "v")
	if !within(2*time.Minute, func() bool {
		resolved, _ := all.state()
		return resolved >= change.Timestamp || feed.peakMiB() > limitMiB
	}) {
		t.Fatal("the feed does not catch up")
	}
	if feed.peakMiB() > limitMiB {
		t.Errorf("the feed server has taken %d MiB, past its limit of %d", feed.peakMiB(), limitMiB)
	}
}
