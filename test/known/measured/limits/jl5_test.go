//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/region"
)

func TestJL5_ATakeoverStaysWithinMemory(t *testing.T) { largeTakeover(t, setting("DEAD", 100)) }

func TestJL5_Control(t *testing.T) { largeTakeover(t, 10) }

// largeTakeover has some of 300 stores die, under a feed server that is within its limit of 6 million regions.
func largeTakeover(t *testing.T, dead int) {
	const limit = 1536 // MiB, the default
	k := newCluster(t, 1)
	w := k.newWorld(shape{stores: 300, regions: setting("REGIONS", 5_700_000), keyBytes: setting("KEY_BYTES", 30), feeds: true})
	server := k.addFeedServer()
	all := w.subscribe(region.Range{})
	if !within(4*patience, all.current) {
		t.Fatal("the feed does not start")
	}
	time.Sleep(6 * time.Second)
	k.logf("the feed server takes %d MiB", server.memory("VmRSS"))

	w.takeOver(dead)
	ended := time.Now()
	resumed := within(8*patience, func() bool { return all.resolvedAt.Load() > ended.UnixMilli() })
	peak := server.memory("VmHWM")
	k.logf("resumed: %v, after %v. The feed server's peak was %d MiB", resumed, time.Since(ended).Round(100*time.Millisecond), peak)
	if peak > limit {
		t.Errorf("the feed server took %d MiB, and its --memory is %d", peak, limit)
	}
}
