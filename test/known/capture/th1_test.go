//go:build known

package cases

import (
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/storefeed"
)

// A feed follows keys to the store that has taken them over, however late its report is.
func TestTH1_ATakeoverFromAFrozenStoreWaitsForNoReport(t *testing.T) { takeOver(t, true) }

// The old store's connections have ended.
func TestTH1_Control(t *testing.T) { takeOver(t, false) }

func takeOver(t *testing.T, staysConnected bool) {
	t.Parallel()
	k := newCluster(t)
	old, next := k.startStore(1, keys("", "m")), k.startStore(2, keys("m", ""))
	k.awaitShards(k.startFeed())
	subscriber := k.subscribe(client.SubscribeOptions{})
	subscriber.expect("set-up", old.put("a", "before"), next.put("z", "before"))
	if old.stopTick(); !staysConnected {
		old.machine.set(nil, nil)
	}
	must(t, next.Adopt(storefeed.Handover{Range: keys("", "m")}))
	after := next.put("a", "after")
	if !within(limitIf(staysConnected), func() bool { return subscriber.passed(after.Timestamp) }) {
		// It must be the report that it waits for.
		k.place(1, keys("", "m"), 2)
		subscriber.expect("once the new leader has reported", after)
		t.Error("the feed stood still until the new leader reported")
	}
}
