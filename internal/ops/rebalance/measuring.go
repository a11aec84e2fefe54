package rebalance

// boundSizes works out the room that a copy of each region needs.
//
// An unmeasured piece of a split keeps the size of its ID: one has that of the whole, and the others 0. So each is taken to be
// as large as the largest of the unmeasured regions that it lies among, and of the two beside those.
func (l *layout) boundSizes() {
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
