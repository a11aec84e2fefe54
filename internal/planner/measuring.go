package planner

import "quarry.example/quarry/region"

// estimateSizes works out the room that a copy of each region is likely to need.
//
// An unmeasured piece of a split keeps the size of its ID: one has that of the whole, and the others 0. So each is taken to be
// as large as the largest of the unmeasured regions that it lies among, and of the two beside those.
func (l *layout) estimateSizes() {
	for first := 0; first < len(l.regions); {
		if r := &l.regions[first]; !r.unmeasured {
			r.room, first = r.bytes, first+1
			continue
		}
		end, largest := first, uint64(0)
		for end < len(l.regions) && l.regions[end].unmeasured {
			end++
		}
		for i := max(first-1, 0); i < min(end+1, len(l.regions)); i++ {
			largest = max(largest, l.regions[i].bytes)
		}
		for ; first < end; first++ {
			l.regions[first].room = largest
		}
	}
}

// noteUnexplained works out how much of each store's disk is in use beyond the measured regions that it leads. No unmeasured
// region of its can be larger, though a merge has left that only the size of one part. A store that has never given a size is
// left out, or its regions could never move.
func (p *planner) noteUnexplained() {
	measured, sized := make([]uint64, len(p.loads)), make([]bool, len(p.loads))
	for i := range p.regions {
		r := &p.regions[i]
		if sized[r.leader] = sized[r.leader] || r.bytes > 0; !r.unmeasured {
			measured[r.leader] += r.bytes
		}
	}
	for i, s := range p.stores {
		if used := min(s.Capacity-min(s.Available, s.Capacity), region.MaxRegionSize); sized[i] {
			p.loads[i].unexplained = used - min(used, measured[i])
		}
	}
}

// mostRoom returns the most room that a copy of a region can need.
func (p *planner) mostRoom(r *entry) uint64 {
	if r.unmeasured {
		return max(r.room, p.loads[r.leader].unexplained)
	}
	return r.room
}
