package measure

import (
	"testing"
	"time"

	"quarry.example/quarry/internal/transport/hops"
)

// pathOf makes the path that has these parts, as clocks that are hours apart see it.
func pathOf(start time.Duration, parts Parts) *hops.Path {
	var ends Parts
	for hop, at := 0, start; hop < len(parts); hop++ {
		at += parts[hop]
		ends[hop] = at
	}
	const gateway, leader = 5 * time.Hour, -3 * time.Hour
	return &hops.Path{Given: start, Due: ends[Gathering], Delivered: ends[Reading], Gateway: "gateway", Trip: hops.Trip{
		Near: hops.Leg{Sent: ends[StoreTurn], Arrived: ends[ToGateway] + gateway, Left: ends[GatewayAnswer] + gateway, Returned: ends[FromGateway]},
		Far:  hops.Leg{Sent: ends[GatewayTurn] + gateway, Arrived: ends[ToLeader] + leader, Left: ends[Leader] + leader, Returned: ends[FromLeader] + gateway},
	}}
}

func TestAPathIsDividedThoughNoClocksAgree(t *testing.T) {
	calm := Parts{Gathering: 3, StoreTurn: 4, ToGateway: 100, GatewayTurn: 5, ToLeader: 200, Leader: 6, FromLeader: 200, GatewayAnswer: 7, FromGateway: 100, Reading: 8}
	queued := calm
	queued[ToGateway], queued[FromLeader] = 900, 700
	skews := Skews{}
	for i, want := range []Parts{calm, queued, calm} {
		if got, whole := skews.Divide(pathOf(time.Duration(i+1)*time.Millisecond, want)); !whole || got != want {
			t.Errorf("path %d has the parts %d, not %d", i, got, want)
		}
	}
	old := pathOf(time.Second, calm)
	old.Far = hops.Leg{}
	if _, whole := skews.Divide(old); whole {
		t.Error("a path was divided without the leader's stamps")
	}
}

func TestTheSlowestHeartbeatsKeepTheirOwnParts(t *testing.T) {
	bands, others := Bands{}, Bands{}
	for range 99 {
		bands.Add(Parts{Leader: time.Millisecond})
	}
	others.Add(Parts{StoreTurn: time.Second})
	bands.Merge(others)
	if got, want := bands.Between(0.99, 1), (Band{1, Parts{StoreTurn: time.Second}}); got != want {
		t.Errorf("the slowest are %v, not %v", got, want)
	}
	if got, want := bands.Between(0.45, 0.55), (Band{99, Parts{Leader: 99 * time.Millisecond}}); got != want {
		t.Errorf("the typical are %v, not %v", got, want)
	}
}
