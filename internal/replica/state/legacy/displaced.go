package legacy

import (
	"bytes"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A reset or a wrong report takes regions out of the map, and leaves their data where it was. So from version 5 on, each
// store's record keeps what was taken from it, until it has answered a later roll call. Meanwhile it is removed only
// with its keys, and nobody is to serve an older copy of them. A store that is given up never answers, so its record
// stays, and tells whoever has an older copy that writes were lost.

// Past either limit, a store's displaced regions are joined into one.
const (
	MaxDisplaced      = 256
	maxDisplacedBytes = 16 << 10
)

// displacement is what has been taken from one store.
type displacement struct {
	// regions have a range, an epoch and a term. Their keys are never changed.
	regions []region.Region
	// keyBytes adds up the lengths of those keys.
	keyBytes int
	// after is at least the number of every roll call that began before the last of them was taken, or the store was given up.
	after uint64
}

func (d *displacement) add(r *region.Region, after uint64) {
	d.after = after
	if d.push(region.Region{Range: r.Range, Epoch: r.Epoch, Term: r.Term}); len(d.regions) > MaxDisplaced || d.keyBytes > maxDisplacedBytes {
		all := join(d.regions)
		d.regions, d.keyBytes = nil, 0
		d.push(all)
	}
}

func (d *displacement) push(r region.Region) {
	d.regions = append(d.regions, r)
	d.keyBytes += len(r.Range.Start) + len(r.Range.End)
}

// join returns a region that covers others, and is as new as any of them.
func join(regions []region.Region) region.Region {
	all := slices.MaxFunc(regions, func(a, b region.Region) int { return a.CompareState(&b) })
	for i := range regions {
		keys := regions[i].Range
		all.Term = max(all.Term, regions[i].Term)
		if bytes.Compare(keys.Start, all.Range.Start) < 0 {
			all.Range.Start = keys.Start
		}
		if len(all.Range.End) > 0 && keys.EndsAfter(all.Range.End) {
			all.Range.End = keys.End
		}
	}
	return all
}

// NoteDisplaced ends an entry that has displaced regions, or reset a range.
func (old *Table) NoteDisplaced(displaced []region.Region, reset bool) {
	var anyones []region.Region
	for i := range displaced {
		if r := &displaced[i]; r.Leader == 0 {
			anyones = append(anyones, *r)
		} else if s := old.stores.byID[r.Leader]; old.stores.exists(r.Leader) || s != nil && s.roll.givenUp && (reset || !old.madeAnew(r)) {
			s.displaced.add(r, old.orders.LastID)
		}
	}
	if len(anyones) > 0 {
		all := join(anyones)
		for _, s := range old.stores.sorted {
			if !s.record.GetRemoved() || s.roll.givenUp {
				s.displaced.add(&all, old.orders.LastID)
			}
		}
	}
	if reset {
		// Lists were made between the first call and now, and lack these regions.
		old.Forget()
		old.lastReset = old.roll.forgot
	}
}

// listDisplaced is empty, for a store that can still answer, unless a reset has followed: nothing else lets an older copy into the map.
func (old *Table) listDisplaced(s *store) (regions []*quarryv1.Region) {
	for i := 0; i < len(s.displaced.regions) && (s.roll.givenUp || s.roll.answered < old.lastReset); i++ {
		regions = append(regions, wire.CopyToProto(&s.displaced.regions[i]))
	}
	return regions
}

func (s *store) lostAt() uint64 {
	if !s.roll.givenUp {
		return 0
	}
	return s.displaced.after
}

// madeAnew says whether an order has had a region that was given up replaced. Its successor then keeps older copies out.
func (old *Table) madeAnew(r *region.Region) bool {
	held := old.spanAt(r.Range.Start)
	o, found := old.orders.OfRegion(held.ID)
	return found && orders.IsRecreation(o) && o.GetDelivered() && o.GetStore() == held.Leader && keysOf(o).Equal(r.Range)
}

// ReturnsDisplaced says whether a report brings back keys that a reset took. An older copy may have used up the reset's mark meanwhile.
// A store that cannot answer roll calls gets no such grace, since its report may be the wrong one again.
func (old *Table) ReturnsDisplaced(r *region.Report) bool {
	if old.lastReset == 0 {
		return false
	}
	leader := old.stores.byID[r.Leader]
	if leader == nil || !leader.roll.answers {
		return false
	}
	awaited := func(s *store) bool { return s.roll.answered < old.lastReset && !s.record.GetRemoved() }
	overlaps := func(was region.Region) bool { return was.Range.Overlaps(r.Range) }
	// A region that was moving is reported by another peer than the map showed as its leader, even after both have answered.
	leaving := func(kept *quarryv1.Region) bool {
		was := wire.RegionFromProto(kept)
		return overlaps(was) && was.CompareState(&r.Region) >= 0
	}
	return slices.ContainsFunc(r.Peers, func(peer uint64) bool {
		s := old.stores.byID[peer]
		return s != nil && ((awaited(s) || awaited(leader)) && slices.ContainsFunc(s.displaced.regions, overlaps) ||
			s != leader && old.roll.unaccounted(s) && slices.ContainsFunc(s.roll.kept, leaving))
	})
}

func (old *Table) saveDisplaced() []byte {
	buf := wire.AppendUints(nil, old.lastReset)
	for _, s := range old.stores.sorted {
		buf = wire.AppendUints(buf, s.displaced.after, uint64(len(s.displaced.regions)))
		for i := range s.displaced.regions {
			buf = appendCopy(buf, &s.displaced.regions[i])
		}
	}
	return buf
}

func (old *Table) loadDisplaced(d *wire.Decoder) {
	old.lastReset = d.Uint()
	for _, s := range old.stores.sorted {
		s.displaced.after = d.Uint()
		rules.ReadEach(d, func() { s.displaced.push(readCopy(d)) })
	}
}

func appendCopy(buf []byte, r *region.Region) []byte {
	return wire.AppendUints(wire.AppendRange(buf, r.Range), r.Epoch.Version, r.Epoch.ConfVer, r.Term)
}

func readCopy(d *wire.Decoder) region.Region {
	return region.Region{Range: d.Range().Clone(), Epoch: region.Epoch{Version: d.Uint(), ConfVer: d.Uint()}, Term: d.Uint()}
}
