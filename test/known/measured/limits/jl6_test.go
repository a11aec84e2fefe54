//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/region"
)

func TestJL6_FeedsFollowAnHeirAtAHighVersion(t *testing.T) { cutOff(t, 1<<23) }

func TestJL6_Control(t *testing.T) { cutOff(t, 1<<23-1) }

// cutOff has a store get no more timestamps, so that it does not tick. Feed servers still reach it. Others take its regions over.
func cutOff(t *testing.T, version uint64) {
	k := newCluster(t, 1)
	w := k.newWorld(shape{stores: 3, regions: 30, keyBytes: 30, version: version, feeds: true})
	k.addFeedServer()
	k.addFeedServer()
	all := w.subscribe(region.Range{})
	eventually(t, "the feed starts", all.current)
	time.Sleep(3 * time.Second)

	w.depose(1)
	ended := time.Now()
	if !within(patience, func() bool { return all.resolvedAt.Load() > ended.UnixMilli() }) {
		lag, _ := k.run("lag")
		t.Fatalf("the feed has stood still for %v since the map has the heirs:\n%.300s", patience, lag)
	}
	k.logf("the feed went on after %v", time.Since(ended).Round(100*time.Millisecond))
}
