package rebalance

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
