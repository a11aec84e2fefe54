package storelife

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// demand compares what drains must move with the room for it. A store's room is of no use to a region that it holds already.
// Sizes are summed as floats, which cannot wrap.
type demand struct {
	leaves func(store uint64) bool
	// free is the room of each store that can take regions.
	free map[uint64]float64
	// copies is the bytes to be copied, and regions counts each region of those once. shared is what each store holds of them.
	copies, regions float64
	shared          map[uint64]float64
	// byKeepers has the bytes to be copied, by the sorted stores on which they stay.
	byKeepers map[[region.MaxPeers]uint64]float64
	// smallest and largest are the sizes of the regions to be copied that are not empty.
	smallest, largest float64
	// roomiest has the stores of free, the one with most first. unfit is a region that too few of them have room for, or 0.
	roomiest []uint64
	unfit    uint64
}

func newDemand(c cluster, leaves func(uint64) bool, require placement.Selector) *demand {
	d := &demand{leaves: leaves, free: map[uint64]float64{}, shared: map[uint64]float64{}, byKeepers: map[[region.MaxPeers]uint64]float64{}}
	for store, s := range c.stores {
		if !c.obeys(store) || s.GetCordoned() || leaves(store) || !require.Matches(s.GetLabels()) {
			continue
		}
		if d.free[store] = math.Inf(1); s.GetCapacityBytes() > 0 {
			d.free[store] = float64(s.GetAvailableBytes() - min(s.GetAvailableBytes(), s.GetCapacityBytes()/region.SpareShare))
		}
	}
	d.smallest = math.Inf(1)
	d.roomiest = slices.SortedFunc(maps.Keys(d.free), func(a, b uint64) int { return cmp.Compare(d.free[b], d.free[a]) })
	return d
}

// add takes a region that is to have so many peers.
func (d *demand) add(r *region.Region, peers int) {
	var space [region.MaxPeers]uint64
	keepers := slices.DeleteFunc(append(space[:0], r.Peers...), d.leaves)
	// One that is moving may have its new peer already.
	wanted := min(len(r.Peers), peers) - len(keepers)
	if wanted <= 0 || r.Bytes == 0 {
		return
	}
	slices.Sort(keepers)
	bytes := float64(r.Bytes)
	d.copies, d.regions = d.copies+float64(wanted)*bytes, d.regions+bytes
	d.byKeepers[space] += float64(wanted) * bytes
	for _, store := range keepers {
		d.shared[store] += bytes
	}
	d.smallest, d.largest = min(d.smallest, bytes), max(d.largest, bytes)
	for i := 0; wanted > 0 && i < len(d.roomiest) && d.free[d.roomiest[i]] >= bytes; i++ {
		if !slices.Contains(keepers, d.roomiest[i]) {
			wanted--
		}
	}
	if wanted > 0 {
		d.unfit = r.ID
	}
}

// usable returns the most of some room that whole regions can fill.
func (d *demand) usable(free float64) float64 {
	if d.largest == 0 {
		return 0
	}
	return min(free, math.Floor(free/d.smallest)*d.largest)
}

// tightest returns the bytes, and the room for them, of all the regions or of those with the same keepers, whichever lack most.
func (d *demand) tightest() (bytes, room float64) {
	bytes = d.copies
	for store, free := range d.free {
		room += min(d.usable(free), d.regions-d.shared[store])
	}
	for keepers, copies := range d.byKeepers {
		var usable float64
		for store, free := range d.free {
			if !slices.Contains(keepers[:], store) {
				if usable += d.usable(free); usable >= copies {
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

// checkRoom says why the regions do not fit, if they do not.
func (d *demand) checkRoom() error {
	if held, room := d.tightest(); room < held {
		return fmt.Errorf("it and any that are draining hold %.0f bytes that must move, and the stores without a copy of those have room for %.0f of them", held, room)
	}
	if d.unfit != 0 {
		return fmt.Errorf("too few other stores have room for region %d, which must move: split it, or add a store", d.unfit)
	}
	return nil
}
