package regiontree

// Beat is a short, measured heartbeat without roles, less its leader.
type Beat = struct{ ID, Version, ConfVer, Term, Counter, Bytes, Keys uint64 }

// PlainGroup is the most beats that Plain takes.
const PlainGroup = 32

// Plain saves the leading beats that are what nearly every report is: the next heartbeat of the region that its hint names, with nothing
// new but a modest size. Every version's rules save that in place. It returns how many those were. They share their leader
// and their Seen. The hints must have passed Warm.
func (t *Tree) Plain(leader, seen uint64, beats []Beat, hints []Hint) (saved int) {
	if t.Sweeping() || t.resets.anyAfter(seen) || t.total.Bytes|t.total.Keys >= 1<<62 {
		return 0
	}
	var found [PlainGroup]*record
	count := 0
	for number := t.stores.find(leader); count < len(beats); count++ {
		b, held := &beats[count], t.records.At(hints[count])
		if b.ID != held.id || b.Version != held.version || b.ConfVer != held.confVer || b.Term != held.term || b.Counter <= held.counter ||
			held.hasRoles() || held.unconfirmed() || number != t.leaderNumber(held) || isLarge(b.Bytes|held.bytes, b.Keys|held.keys) {
			break
		}
		found[count] = held
	}
	t.records.EditAll(hints[:count])
	var bytes, keys, reported uint64
	// A region may come twice.
	for ; saved < count && beats[saved].Counter > found[saved].counter; saved++ {
		b, held := &beats[saved], found[saved]
		bytes, keys, reported = bytes+b.Bytes-held.bytes, keys+b.Keys-held.keys, reported+bit(!t.isFresh(held))
		held.counter, held.bytes, held.keys, held.heard = b.Counter, b.Bytes, b.Keys, t.stamp
	}
	t.total.Bytes, t.total.Keys, t.tombstones.reported = t.total.Bytes+bytes, t.total.Keys+keys, t.tombstones.reported+reported
	return saved
}
