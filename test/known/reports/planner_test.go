//go:build known

package cases

import (
	"context"
	"slices"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

func splitsOnce(t *testing.T, measuresLate bool) {
	k := newCluster(t, 1)
	f := k.newFleet()
	f.measuresLate = measuresLate
	f.startAll(3).fill(1100*mib, []uint64{1, 2, 3}, []uint64{2, 3, 1}, []uint64{3, 1, 2})
	f.heartbeat()
	planner := k.startPlanner()
	rested := k.rest(3*time.Second, 35*time.Second)
	planner.kill()
	splits, merges := f.steps(client.Split), f.steps(client.Merge)
	f.mu.Lock()
	defer f.mu.Unlock()
	if !rested || splits != 3 || merges != 0 {
		t.Errorf("three regions of 1,100 MiB took %d splits and %d merges. The largest that a merge made has %d MiB. It came to rest: %v", splits, merges, f.largest/mib, rested)
	}
}

// No merge makes a region over a quarter of the split size, and nothing moves back (G14).
func TestPR1_ASplitIsNotUndone(t *testing.T) { splitsOnce(t, true) }
func TestPR1_Control(t *testing.T)           { splitsOnce(t, false) }

func healthyStoreIsDrained(t *testing.T, diesMoving bool) {
	k := newCluster(t, 1)
	f := k.newFleet()
	// Store 1 does not live to finish a copy.
	f.before = func(ctx context.Context, o client.Order) {
		if o.Store == 1 {
			<-ctx.Done()
		}
	}
	f.startAll(3).fill(600*mib, []uint64{1}, []uint64{1}, []uint64{1}, []uint64{2}, []uint64{2})
	if diesMoving {
		planner := k.startPlanner()
		eventually(t, "a move has begun", func() bool { orders, _ := k.Orders(k.ctx); return len(orders) > 0 })
		time.Sleep(time.Second)
		planner.kill()
	}
	f.kill(1)
	k.awaitDown(1)
	k.mustRun("store", "drain", "2")
	planner := k.startPlanner()
	if !within(15*time.Second, func() bool { return f.held(2) == 0 }) {
		t.Errorf("store 2 still holds %d MiB, though it and store 3 are idle.\n%s%s", f.held(2)/mib, k.mustRun("order", "list"), planner.output())
	}
}

// The planner empties a store whose drain was accepted, or says what holds that up (G14, G15).
func TestPR3_ADeadStoresOrderStopsNoOtherDrain(t *testing.T) { healthyStoreIsDrained(t, true) }
func TestPR3_Control(t *testing.T)                           { healthyStoreIsDrained(t, false) }

func lostPeerIsReplaced(t *testing.T, mergeBelow string) {
	k := newCluster(t, 1)
	f := k.newFleet()
	f.mergeNeedsAll = true
	f.startAll(3).fill(mib, slices.Repeat([][]uint64{{1, 2, 3}, {1, 2, 3}, {2, 1, 3}, {2, 1, 3}}, 10)...)
	// The only store that could take store 3's place joins once that is down.
	f.kill(3)
	planner := k.startPlanner("--silence", "1s", "--tolerance", "100", "--merge-below", mergeBelow)
	k.awaitDown(3)
	f.start(4, roomy, "")
	if !within(15*time.Second, func() bool { return f.held(3) == 0 }) {
		t.Errorf("%d of 40 regions still have the lost peer.\n%s%s", f.held(3)/mib, k.mustRun("order", "list", "--limit", "3"), planner.output())
	}
}

// The planner replaces the peers of a store that is down for long (G14).
func TestPR4_AWaitingMergeKeepsNoLostPeer(t *testing.T) { lostPeerIsReplaced(t, "16MiB") }
func TestPR4_Control(t *testing.T)                      { lostPeerIsReplaced(t, "0") }

func drainIsRefusedOrFinishes(t *testing.T, fourth uint64) {
	k := newCluster(t, 1)
	f := k.newFleet().startAll(3)
	f.start(4, fourth, "")
	f.fill(100*mib, slices.Repeat([][]uint64{{1, 2, 3}, {2, 3, 1}, {3, 1, 2}}, 10)...)
	answer, err := k.run("store", "drain", "1")
	if err != nil && fourth < 3000*mib {
		return
	}
	must(t, err)
	_, err = k.run("rebalance", "--apply")
	if left := f.held(1); left > 0 {
		t.Errorf("the drain was accepted, and %d of 3000 MiB can go nowhere. The rebalance gave the error %v.\n%s", left/mib, err, answer)
	}
}

// A drain is refused if the other stores have too little room (G2).
func TestPR5_ADrainWithoutRoomIsRefused(t *testing.T) { drainIsRefusedOrFinishes(t, 1000*mib) }
func TestPR5_Control(t *testing.T)                    { drainIsRefusedOrFinishes(t, 4000*mib) }

// noZoneHasAMajority lays a shape out over nine stores, three to a zone, and turns it so that all hold and lead alike.
func noZoneHasAMajority(t *testing.T, shape ...uint64) {
	k := newCluster(t, 1)
	f := k.newFleet()
	for id := range uint64(9) {
		f.start(id+1, roomy, string(rune('a'+id/3)))
	}
	var peers [][]uint64
	for turn := range uint64(9) {
		var one []uint64
		for _, at := range shape {
			one = append(one, 1+(at/3+turn/3)%3*3+(at+turn)%3)
		}
		peers = append(peers, one)
	}
	f.fill(100*mib, slices.Repeat(peers, 4)...)
	k.startPlanner()
	k.rest(3*time.Second, 2*patience)
	crowded := 0
	for _, r := range f.list() {
		var inZone [3]int
		for _, peer := range r.Peers {
			inZone[(peer-1)/3]++
		}
		if 2*slices.Max(inZone[:]) > len(r.Peers) {
			crowded++
		}
	}
	if crowded > 0 {
		t.Errorf("%d of 36 regions have most of their peers in one of three zones.\n%s", crowded, k.mustRun("rebalance", "--why", "1"))
	}
}

// The planner spreads each region's peers over the zones (G14). These lie 3, 1 and 1.
func TestPR6_NoZoneKeepsMostOfFivePeers(t *testing.T) { noZoneHasAMajority(t, 0, 1, 2, 3, 6) }

// These lie 3, 2 and 0.
func TestPR6_Control(t *testing.T) { noZoneHasAMajority(t, 0, 1, 2, 3, 4) }
