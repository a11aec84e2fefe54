package rebalance

import (
	"slices"

	"quarry.example/quarry/client"
)

// noteLeftovers finds the regions that a move has left with a peer too many by ending half way. Their number of peers need
// not be inferred: it is what they had before the order and were to have after it, if they are still as it left them.
func (l *layout) noteLeftovers(ended []client.Order) {
	byRegion := map[uint64][]*client.Order{}
	for i := range ended {
		if o := &ended[i]; slices.ContainsFunc(o.Steps, func(s client.Step) bool { return peersGained(s) != 0 }) {
			byRegion[o.Region.ID] = append(byRegion[o.Region.ID], o)
		}
	}
	for i := 0; i < len(l.regions) && len(byRegion) > 0; i++ {
		r := &l.regions[i]
		for _, o := range slices.Backward(byRegion[r.id]) {
			if !l.isAsLeftBy(r, o) {
				break
			}
			// One that changed nothing leaves it to the one before.
			if o.Index > 0 || len(o.Region.Peers) < int(r.count) {
				r.meant = min(uint8(peersMeant(o)), r.count)
				break
			}
		}
	}
}

// isAsLeftBy allows for the order's last step, which may have happened.
func (l *layout) isAsLeftBy(r *entry, o *client.Order) bool {
	if o.Outcome == client.OrderDone || r.epoch.Version != o.Region.Epoch.Version {
		return false
	}
	kept := 0
	for _, peer := range l.peersOf(r) {
		if id := l.ids[peer]; slices.Contains(o.Region.Peers, id) {
			kept++
		} else if o.Step().Kind != client.AddPeer || o.Step().Store != id {
			return false
		}
	}
	return kept == len(o.Region.Peers)
}

// peersMeant returns how many peers a region had before an order or was to have after it, whichever is more.
func peersMeant(o *client.Order) int {
	before, after := len(o.Region.Peers), len(o.Region.Peers)
	for i, s := range o.Steps {
		if i < o.Index {
			before -= peersGained(s)
		} else {
			after += peersGained(s)
		}
	}
	return max(before, after)
}
