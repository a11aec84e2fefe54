package rebalance

// doubtSizes marks the regions whose size may be unmeasured, given the layout of the plan before, if there was one.
//
// The map does not say which those are. But an unmeasured result of a split or merge keeps the size of its ID, which for a
// new one is 0. So a region with a new version and just that size is in doubt until its size changes, or it has a heartbeat.
// A heartbeat may have changed the size before a split, so the piece that keeps the ID is also in doubt if it has grown, or
// a new one beside it is empty.
func (l *layout) doubtSizes(last *layout) {
	if last == nil {
		return
	}
	indexes := make(map[uint64]int32, len(last.regions))
	for i := range last.regions {
		indexes[last.regions[i].id] = int32(i)
	}
	// betrays says whether the region at an index is new, and casts doubt on its neighbour's size.
	betrays := func(i int, grown bool) bool {
		if i < 0 || i == len(l.regions) {
			return false
		}
		_, known := indexes[l.regions[i].id]
		return !known && (grown || l.regions[i].bytes == 0)
	}
	for i := range l.regions {
		r := &l.regions[i]
		at, known := indexes[r.id]
		if !known {
			r.unmeasured = r.bytes == 0
			continue
		}
		was := &last.regions[at]
		heartbeat := r.heard != was.heard && r.epoch == was.epoch && l.ids[r.leader] == last.ids[was.leader]
		if grown := r.bytes > was.bytes; r.epoch.Version != was.epoch.Version {
			r.unmeasured = r.bytes == was.bytes || betrays(i-1, grown) || betrays(i+1, grown)
		} else {
			r.unmeasured = r.bytes == was.bytes && was.unmeasured && !heartbeat
		}
	}
}
