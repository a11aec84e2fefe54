//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/region"
)

func TestJL1_AFewLongKeysDoNotStopFeedsInATakeover(t *testing.T) {
	takeover(t, setting("LONG_KEYS", 60))
}

func TestJL1_Control(t *testing.T) { takeover(t, 0) }

// takeover has a third of the stores die. The bystander follows one region with short keys, which stays on a healthy store.
func takeover(t *testing.T, longKeys int) {
	k, stores := newCluster(t, 1), setting("STORES", 30)
	w := k.newWorld(shape{stores: stores, regions: setting("REGIONS", 1_000_000), keyBytes: 30, longKeys: longKeys, feeds: true})
	k.addFeedServer()
	k.addFeedServer()
	all, bystander := w.subscribe(region.Range{}), w.subscribe(w.region(w.regions/2/stores*stores+stores-1).Range)
	if !within(4*patience, func() bool { return all.current() && bystander.current() }) {
		t.Fatal("the feeds do not start")
	}
	time.Sleep(8 * time.Second)
	bystander.longestWait.Store(0)
	before := k.feeds[0].coreSeconds()

	w.takeOver(stores / 3)
	ended := time.Now()
	resumed := within(8*patience, func() bool { return all.resolvedAt.Load() > ended.UnixMilli() })
	took, waited := time.Since(ended).Round(100*time.Millisecond), time.Duration(bystander.longestWait.Load())*time.Millisecond
	k.logf("resumed: %v, after %v. A feed server took %.0f core-seconds. The bystander waited %v", resumed, took, k.feeds[0].coreSeconds()-before, waited)
	if took > 10*time.Second {
		t.Errorf("the feed of every key stood still for %v after the map had all the heirs", took)
	}
	if waited > 5*time.Second {
		t.Errorf("the feed of a region that was not taken over stood still for %v", waited)
	}
}
