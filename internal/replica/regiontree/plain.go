package regiontree

import "quarry.example/quarry/region"

// isPlain reports whether r is what nearly every report is: the next short heartbeat of the region held, with
// nothing new but a modest size. Every version's rules save that in place, so it need not be judged.
func (t *Tree) isPlain(r *region.Report, held *record) bool {
	return r.Short && !r.Unmeasured && r.Roles == nil && !held.hasRoles() &&
		r.ID == held.id && r.Epoch.Version == held.version && r.Epoch.ConfVer == held.confVer && r.Term == held.term &&
		r.Counter > held.counter && r.Leader == t.leaderOf(held) &&
		!isLarge(r.Bytes|held.bytes, r.Keys|held.keys) && t.total.Bytes|t.total.Keys < 1<<63
}

// updatePlain is all that update does for a plain heartbeat.
func (t *Tree) updatePlain(r *region.Report, slot uint32) {
	held := t.records.Edit(slot)
	t.resize(held, r.Bytes, r.Keys)
	t.hear(r, held)
}
