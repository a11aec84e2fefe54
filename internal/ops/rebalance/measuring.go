package rebalance

// doubtSizes marks the regions whose size may be unmeasured, given the layout of the plan before, if there was one.
//
// The map does not say which those are. But an unmeasured result of a split or merge keeps the size of its ID, which for a
// new one is 0. So a region with a new version and just that size is in doubt until its size changes, or it has a heartbeat.
func (l *layout) doubtSizes(last *layout) {
	if last == nil {
		return
	}
	indexes := make(map[uint64]int32, len(last.regions))
	for i := range last.regions {
		indexes[last.regions[i].id] = int32(i)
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
		r.unmeasured = r.bytes == was.bytes && (r.epoch.Version != was.epoch.Version || was.unmeasured && !heartbeat)
	}
}
