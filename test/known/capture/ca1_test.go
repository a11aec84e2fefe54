//go:build known

package cases

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// F11 and P9. docs/storefeed.md: each History call that stalls "delays the store's other ranges that are
// being attached by up to 200 ms, unless 32 are stalled at once".
func TestCA1_TwoStalledHistoryCallsDelayNoOtherMove(t *testing.T) { stalledMoves(t, 2) }

// One stalled call is got round.
func TestCA1_Control(t *testing.T) { stalledMoves(t, 1) }

// stalledMoves moves some regions whose History stalls to a store, one after another, and then a healthy one.
func stalledMoves(t *testing.T, count int) {
	k := newCluster(t)
	sick, healthy := []region.Range{keys("b", "c"), keys("e", "f")}[:count], keys("m", "n")
	from, to := k.startStore(1, keys("", "x")), k.startStore(2, keys("x", ""))
	k.awaitShards(k.startFeed())

	everything, narrow := k.subscribe(client.SubscribeOptions{}), k.subscribe(client.SubscribeOptions{Range: healthy})
	first := from.put("m1", "before")
	everything.expect("set-up", first)
	narrow.expect("set-up", first)

	var stalled atomic.Int64
	to.beforeReads(func(keys region.Range) error {
		if slices.ContainsFunc(sick, keys.Overlaps) {
			stalled.Add(1)
			<-k.ctx.Done()
		}
		return nil
	})
	for i, keys := range sick {
		from.move(uint64(10+i), keys, to)
		time.Sleep(time.Second)
	}
	from.move(20, healthy, to)
	if err := narrow.receive(to.put("m1", "after")); err != nil {
		t.Fatalf("a healthy region moved to a store with %d stalled History calls, all of other ranges: %v\n%s", stalled.Load(), err, k.lag())
	}
}
