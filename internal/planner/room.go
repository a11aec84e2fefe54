package planner

import (
	"math"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// roomOf returns how much a store may be given before it is in its spare share.
func roomOf(s *client.Store) int64 {
	if s.Capacity == 0 {
		return math.MaxInt64
	}
	return int64(min(s.Available, 1<<62)) - int64(s.Capacity/region.SpareShare)
}

// usableCapacity is the capacity by which a store is evened out, or 0 if that is unknown. The map's sizes leave out history and
// whatever else shares the disk. So a store in its spare share is taken to be smaller, down to what it holds once no room is left.
func (p *planner) usableCapacity(store place) uint64 {
	s := &p.stores[store]
	if s.Available >= s.Capacity/region.SpareShare {
		return s.Capacity
	}
	return min(s.Capacity, uint64(max(p.loads[store].held, 1))+region.SpareShare*s.Available)
}

// arrivals returns the bytes that pending orders bring to each store. Its last report may be older than any copy that
// they have made, so those count too.
func arrivals(pending []client.Order) map[uint64]int64 {
	bytes := map[uint64]int64{}
	for i := range pending {
		for _, s := range pending[i].Steps {
			if s.Kind == client.AddPeer {
				bytes[s.Store] += int64(pending[i].Region.Bytes)
			}
		}
	}
	return bytes
}
