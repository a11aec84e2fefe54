package storelife

import (
	"math"
	"slices"

	"quarry.example/quarry/region"
)

// demand compares what drains must move with the room for it. A store's room is of no use to a region that it holds already.
// Sizes are summed as floats, which cannot wrap.
type demand struct {
	leaves func(store uint64) bool
	peers  int
	// free is the room of each store that can take regions.
	free map[uint64]float64
	// copies is the bytes to be copied, and regions counts each region of those once. shared is what each store holds of them.
	copies, regions float64
	shared          map[uint64]float64
	// byKeepers has the bytes to be copied, by the sorted stores on which they stay.
	byKeepers map[[region.MaxPeers]uint64]float64
}

func newDemand(c cluster, leaves func(uint64) bool, peers int) *demand {
	d := &demand{leaves: leaves, peers: peers, free: map[uint64]float64{}, shared: map[uint64]float64{}, byKeepers: map[[region.MaxPeers]uint64]float64{}}
	for store, s := range c.stores {
		if !c.obeys(store) || leaves(store) {
			continue
		}
		if d.free[store] = math.Inf(1); s.GetCapacityBytes() > 0 {
			d.free[store] = float64(s.GetAvailableBytes() - min(s.GetAvailableBytes(), s.GetCapacityBytes()/region.SpareShare))
		}
	}
	return d
}

func (d *demand) add(r *region.Region) {
	var space [region.MaxPeers]uint64
	keepers := slices.DeleteFunc(append(space[:0], r.Peers...), d.leaves)
	// One that is moving may have its new peer already.
	wanted := min(len(r.Peers), d.peers) - len(keepers)
	if wanted <= 0 {
		return
	}
	slices.Sort(keepers)
	bytes := float64(r.Bytes)
	d.copies, d.regions = d.copies+float64(wanted)*bytes, d.regions+bytes
	d.byKeepers[space] += float64(wanted) * bytes
	for _, store := range keepers {
		d.shared[store] += bytes
	}
}

// tightest returns the bytes, and the room for them, of all the regions or of those with the same keepers, whichever lack most.
func (d *demand) tightest() (bytes, room float64) {
	bytes = d.copies
	for store, free := range d.free {
		room += min(free, d.regions-d.shared[store])
	}
	for keepers, copies := range d.byKeepers {
		var usable float64
		for store, free := range d.free {
			if !slices.Contains(keepers[:], store) {
				if usable += free; usable >= copies {
					break
				}
			}
		}
		if copies-usable > max(bytes-room, 0) {
			bytes, room = copies, usable
		}
	}
	return bytes, room
}
