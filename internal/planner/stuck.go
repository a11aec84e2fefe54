package planner

import (
	"maps"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/majority"
	"quarry.example/quarry/internal/transport/wire"
)

// roster says which stores can be counted on at one moment.
type roster struct {
	byID map[uint64]*client.Store
	// twoReports is the longest silence of a store that has missed none.
	twoReports time.Duration
	// stalled count as down, for the one region whose order is being judged.
	stalled []uint64
}

func newRoster(stores []client.Store) roster {
	r := roster{byID: make(map[uint64]*client.Store, len(stores)), twoReports: wire.TwoStoreReports(len(stores))}
	for i := range stores {
		r.byID[stores[i].ID] = &stores[i]
	}
	return r
}

// isDown includes the stores that have been removed. One that takes no orders need not report, so its silence says nothing.
func (r roster) isDown(id uint64) bool {
	s := r.byID[id]
	return s == nil || s.TakesOrders && s.Down || slices.Contains(r.stalled, id)
}

// isSilent says whether a store has missed a report, which is long before it is down.
func (r roster) isSilent(id uint64) bool {
	s := r.byID[id]
	return r.isDown(id) || s.TakesOrders && s.Silent > r.twoReports
}

func (r roster) isCordoned(id uint64) bool { return r.byID[id] != nil && r.byID[id].Cordoned }

// reshapes says whether an order ends with a split or a merge, for which a store may need every peer.
func reshapes(o *client.Order) bool {
	last := o.Steps[len(o.Steps)-1].Kind
	return last == client.Split || last == client.Merge
}

// waitsInVain says whether an order needs a store that is down.
func (r roster) waitsInVain(o *client.Order) bool {
	return r.isDown(o.Store) || reshapes(o) && slices.ContainsFunc(slices.Concat(o.Region.Peers, o.Other.Peers), r.isDown) ||
		slices.ContainsFunc(o.Steps[o.Index:], func(s client.Step) bool {
			return s.Store != 0 && s.Kind != client.RemovePeer && (r.isDown(s.Store) || !r.byID[s.Store].TakesOrders)
		})
}

func (r roster) weigh(id uint64) majority.Peer {
	switch {
	case r.isSilent(id):
		return majority.Ailing
	case r.isCordoned(id):
		return majority.Cordoned
	default:
		return majority.Healthy
	}
}

// costsMajority says whether an order has yet to drop a peer that its region may need for a majority.
func (r roster) costsMajority(o *client.Order) bool {
	peers := map[uint64]majority.Peer{}
	for _, id := range o.Region.Peers {
		peers[id] = r.weigh(id)
	}
	drop := func(id uint64, joins majority.Peer) (endangers bool) {
		leaves, isPeer := peers[id]
		delete(peers, id)
		return isPeer && majority.Endangered(slices.Collect(maps.Values(peers)), leaves, joins)
	}
	for _, s := range o.Steps[o.Index:] {
		if s.Kind == client.RemovePeer && drop(s.Store, majority.None) || drop(s.Leaving, r.weigh(s.Store)) {
			return true
		}
		if s.Kind == client.AddPeer {
			peers[s.Store] = r.weigh(s.Store)
		}
	}
	return false
}

// costsCopy says whether an order has yet to drop a live peer that it has not replaced, and so leave fewer live ones than
// the region is to have in the end.
func (r roster) costsCopy(o *client.Order) bool {
	live, wanted, gained := 0, len(o.Region.Peers), 0
	for _, peer := range o.Region.Peers {
		if !r.isDown(peer) {
			live++
		}
	}
	for _, s := range o.Steps[o.Index:] {
		wanted += peersGained(s)
	}
	for i, s := range o.Steps {
		if r.isDown(s.Store) {
			continue
		}
		if gained += peersGained(s); i < o.Index {
			continue
		}
		if live += peersGained(s); s.Kind == client.RemovePeer && gained < 0 && live < wanted {
			return true
		}
	}
	return false
}

func peersGained(s client.Step) int {
	switch s.Kind {
	case client.AddPeer:
		return 1
	case client.RemovePeer:
		return -1
	default:
		return 0
	}
}

// isStuck says whether a pending order should be cancelled. A move that is half done is kept for its region's next
// leader, since it would otherwise leave a peer too many.
func (r roster) isStuck(o *client.Order) bool {
	halfDone := o.Index > 0 && !reshapes(o) && r.isDown(o.Store)
	return !o.Cancelled && !halfDone && (r.waitsInVain(o) || r.costsMajority(o) || r.costsCopy(o))
}
