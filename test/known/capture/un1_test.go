//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A reset does not interrupt a feed, nor does trouble outside its range.
func TestUN1_HistoryIsReadAtAGapBesideAnOpenWriteAndADeadStore(t *testing.T) { readAtAGap(t, true) }

// The other store is up.
func TestUN1_Control(t *testing.T) { readAtAGap(t, false) }

// readAtAGap reads a change that only its store has, after a reset and before that store's next heartbeat. A later write is open.
func readAtAGap(t *testing.T, otherIsDown bool) {
	t.Parallel()
	k := newCluster(t)
	owner, other := k.startStore(1, keys("", "m")), k.startStore(2, keys("m", ""))
	before := k.now()
	old := owner.put("a", "old")
	time.Sleep(2 * time.Second)
	k.awaitShards(k.startFeed())
	k.subscribe(client.SubscribeOptions{}).expect("set-up", owner.put("b", "live"))
	owner.stamp(region.Change{Key: []byte("c")})
	if otherIsDown {
		other.stopTick()
		other.machine.set(nil, nil)
	}
	k.mustRun("reset-range", "--all", "--yes")
	subscriber := k.subscribe(client.SubscribeOptions{Range: keys("", "m"), After: before})
	if !within(patience, func() bool { return subscriber.has(old) }) {
		// It must be the gap that it waits at.
		k.place(1, keys("", "m"), 1)
		eventually(t, "the change comes once its owner has reported", func() bool { return subscriber.has(old) })
		t.Errorf("a change from before the open write did not come in %v, until its owner reported", patience)
	}
}
