package regiontree

// Beat is a short, measured heartbeat without roles, less its leader.
type Beat = struct{ ID, Version, ConfVer, Term, Counter, Bytes, Keys uint64 }

// Plain saves the leading beats that are what nearly every report is: the next heartbeat of the region that its hint names, with nothing
// new but a modest size. Every version's rules save that in place. It returns how many those were. They share their leader
// and their Seen. The hints must have passed Warm.
func (t *Tree) Plain(leader, seen uint64, beats []Beat, hints []Hint) (saved int) {
	if t.Sweeping() || t.resets.anyAfter(seen) {
		return 0
	}
	for i := range beats {
		b, held := &beats[i], t.records.At(hints[i])
		if b.ID != held.id || b.Version != held.version || b.ConfVer != held.confVer || b.Term != held.term || b.Counter <= held.counter ||
			held.hasRoles() || held.unconfirmed() || leader != t.leaderOf(held) || isLarge(b.Bytes|held.bytes, b.Keys|held.keys) || t.total.Bytes|t.total.Keys >= 1<<63 {
			return i
		}
		t.records.Edit(hints[i])
		t.resize(held, b.Bytes, b.Keys)
		t.hear(b.Counter, held)
	}
	return len(beats)
}
