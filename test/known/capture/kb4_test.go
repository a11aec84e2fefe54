//go:build known

package cases

import (
	"fmt"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// --memory is the limit for the whole process.
func TestKB4_ManyRegionsTakeNoServerPastItsMemory(t *testing.T) { followRegions(t, 150_000) }

// A hundredth as many.
func TestKB4_Control(t *testing.T) { followRegions(t, 1500) }

// followRegions has one feed server follow two stores that own every other region. Long keys stand in for millions of regions.
func followRegions(t *testing.T, regions int) {
	const limitMiB = 512
	k := newCluster(t)
	border := func(i int) string { return fmt.Sprintf("%09d%4000d", i, 0) }
	owned := [2][]region.Range{{keys("", border(0))}, {keys(border(regions), "")}}
	for i := range regions {
		owned[i%2] = append(owned[i%2], keys(border(i), border(i+1)))
	}
	k.startOn(k.newMachine(), 1, owned[0]...)
	last := k.startOn(k.newMachine(), 2, owned[1]...)
	feed := k.startFeed("--memory", fmt.Sprint(limitMiB, "MiB"))
	k.awaitShards(feed)
	all := k.subscribe(client.SubscribeOptions{})
	change := last.put("z", "v")
	eventually(t, "following", func() bool {
		resolved, _ := all.state()
		return resolved >= change.Timestamp || feed.peakMiB() > limitMiB
	})
	if feed.peakMiB() > limitMiB {
		t.Errorf("the feed server has taken %d MiB, past its limit of %d", feed.peakMiB(), limitMiB)
	}
}
