package storelife

import (
	"cmp"
	"maps"
	"slices"

	"quarry.example/quarry/internal/spread"
	"quarry.example/quarry/region"
)

// sites is where the stores are, by the labels that a rule spreads over.
type sites struct {
	*spread.Topology
	ids []uint64
}

func newSites(c cluster, over []string) *sites {
	ids := slices.Sorted(maps.Keys(c.stores))
	labels := make([]map[string]string, len(ids))
	for i, id := range ids {
		labels[i] = c.stores[id].GetLabels()
	}
	return &sites{spread.NewTopology(over, labels), ids}
}

// places leaves out the stores that have been removed.
func (s *sites) places(stores []uint64) (places []int32) {
	for _, id := range stores {
		if at, found := slices.BinarySearch(s.ids, id); found {
			places = append(places, int32(at))
		}
	}
	return places
}

// neededButFull returns a store without which a region's peers would end up closer together, and which has no room
// for it, or 0. A planner waits for such a store.
func (s *sites) neededButFull(d *demand, r *region.Region, wanted int) (store uint64) {
	fitting := slices.IndexFunc(d.roomiest, func(id uint64) bool { return d.free[id] < float64(r.Bytes) })
	if fitting < 0 {
		return 0
	}
	takers, peers := s.places(d.roomiest), s.places(slices.DeleteFunc(slices.Clone(r.Peers), d.leaves))
	for len(peers) < wanted {
		taker, _ := s.leastCrowded(takers[:fitting], peers)
		if taker < 0 {
			return 0
		}
		if full, least := s.leastCrowded(takers[fitting:], peers); full >= 0 && least < s.KnownCrowding(peers, taker) {
			store = cmp.Or(store, s.ids[full])
		}
		peers = append(peers, taker)
	}
	if s.TotalCrowding(peers) <= s.TotalCrowding(s.places(r.Peers)) {
		return 0
	}
	return store
}

// leastCrowded returns the taker that goes best with peers, or -1.
func (s *sites) leastCrowded(takers, peers []int32) (best int32, least spread.Crowding) {
	best = -1
	for _, taker := range takers {
		if c := s.Crowding(peers, taker); (best < 0 || c < least) && !slices.Contains(peers, taker) {
			if best, least = taker, c; c == 0 {
				break
			}
		}
	}
	return best, least
}
