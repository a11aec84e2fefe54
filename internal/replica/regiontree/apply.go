package regiontree

import (
	"cmp"
	"math"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Heartbeats judges and applies independent reports in order, and fills in their verdicts.
func (t *Tree) Heartbeats(reports []region.Report, verdicts []region.Verdict) {
	var hints [slab.WarmGroup]Hint
	for group := range slices.Chunk(reports, slab.WarmGroup) {
		t.live().Guess(group, hints[:])
		t.Hinted(group, hints[:], verdicts)
		verdicts = verdicts[len(group):]
	}
}

// Hinted is Heartbeats with a hint for each report, which it may overwrite.
func (t *Tree) Hinted(reports []region.Report, hints []Hint, verdicts []region.Verdict) {
	for start := 0; start < len(reports); start += slab.WarmGroup {
		slots := hints[start:min(start+slab.WarmGroup, len(reports))]
		t.WarmReports(reports[start:], slots)
		t.Warmed(reports[start:start+len(slots)], slots, verdicts[start:])
	}
}

// Warmed is Hinted for a few reports, whose hints have passed Warm.
func (t *Tree) Warmed(reports []region.Report, hints []Hint, verdicts []region.Verdict) {
	for i := 0; i < len(reports); i++ {
		r, own := &reports[i], hints[i]
		if r.Short && !r.Unmeasured && r.Roles == nil && t.Plain(r.Leader, r.Seen, []Beat{{r.ID, r.Epoch.Version, r.Epoch.ConfVer, r.Term, r.Counter, r.Bytes, r.Keys}}, hints[i:]) == 1 {
			verdicts[i] = region.Saved
			continue
		}
		if t.records.At(own).id != r.ID || t.Sweeping() {
			t.near, own = cmp.Or(own, t.near), t.slotOf(r.ID)
		}
		ruling := t.apply(r, own)
		if verdicts[i] = ruling.verdict; ruling.effect == reshapes && !t.overlap.sameEnd {
			for range t.carve(reports[i+1:], r.Range.End) {
				i++
				verdicts[i] = region.Saved
			}
		}
	}
}

func (t *Tree) apply(r *region.Report, own uint32) ruling {
	ruling := t.judge(r, own)
	switch {
	case ruling.effect == inPlace:
		t.update(r, own)
	case ruling.effect == reshapes && t.mustWait(r):
		ruling.verdict, ruling.effect = region.SendInFull, 0
	case ruling.effect == reshapes:
		t.reshape(r, own)
	case ruling.cause != nil:
		t.invalid[nameOf(r)] = ruling.cause
	case ruling.verdict == region.Outdated:
		if t.noteRefusal(r); ruling.obstacle == 0 {
			t.holdFloor(r.ID)
		}
	}
	if ruling.verdict == region.SendInFull {
		t.turns.note(r)
	}
	return ruling
}

// update takes in a newer report with an unchanged range.
func (t *Tree) update(r *region.Report, slot uint32) {
	held := t.records.Edit(slot)
	t.refund(held)
	switch {
	case r.Epoch.ConfVer != held.confVer || r.Term != held.term || r.Leader != t.leaderOf(held):
		t.noteSuccessor(r, slot)
		from, to := t.handOver(held, t.stores.number(r.Leader))
		lower(&from.claim, held.price()*bit(from != to))
		to.claim += held.price() * bit(from != to)
		t.route(r, held)
	case (r.Roles != nil || held.hasRoles()) && !t.sameRoles(r, held):
		t.seat(held, t.peersOf(held), r.Leader, r.Roles)
		t.rerouted = append(t.rerouted, r.ID)
	case held.unconfirmed():
		// Watchers have known its keys as a gap.
		t.rerouted = append(t.rerouted, r.ID)
	}
	unmeasured := r.Unmeasured && held.heard.unmeasured()
	if !r.Unmeasured {
		t.resize(held, r.Bytes, r.Keys)
	}
	t.charge(held)
	if t.hear(r.Counter, held); unmeasured {
		held.heard.markUnmeasured(true)
	}
}

// route takes in a report's epoch, peers, roles, leader and term.
func (t *Tree) route(r *region.Report, held *record) {
	switch {
	case r.Epoch != region.Epoch{Version: held.version, ConfVer: held.confVer}:
		t.seat(held, r.Peers, r.Leader, r.Roles)
	case r.Roles != nil || held.hasRoles():
		t.seat(held, t.peersOf(held), r.Leader, r.Roles)
	default:
		held.leader = uint8(slices.Index(t.peersOf(held), r.Leader))
	}
	held.version, held.confVer, held.term = r.Epoch.Version, r.Epoch.ConfVer, r.Term
	t.rerouted = append(t.rerouted, r.ID)
}

func (t *Tree) resize(held *record, bytes, keys uint64) {
	t.total.Bytes += bytes - held.bytes
	t.total.Keys += keys - held.keys
	held.bytes, held.keys = bytes, keys
}

func (t *Tree) hear(counter uint64, held *record) {
	if !t.isFresh(held) {
		t.tombstones.reported++
	}
	held.counter, held.heard = counter, t.stamp
}

// isFresh reports whether a span's keys have been reported in this cycle.
func (t *Tree) isFresh(span *record) bool { return span.heard.cycle() == t.tombstones.cycle }

// reshape puts a report in place of the spans in t.overlap. Whatever it leaves uncovered of them,
// and of its own former range, becomes a gap.
func (t *Tree) reshape(r *region.Report, own uint32) {
	bytes, keys := r.Bytes, r.Keys
	if r.Unmeasured {
		bytes, keys = t.records.At(own).bytes, t.records.At(own).keys
	}
	reset, spans := t.overlapWasReset(), t.spans()
	t.noteOverlap(r, own)
	if own != 0 {
		t.vacate(own)
	} else if reset || t.rules >= Rules7 || t.pardoned(r) {
		t.lowerTombstone(r)
	}
	t.evict(r)
	if t.listOf(own) != nil {
		own = 0
	}
	if bytes > math.MaxUint64-t.total.Bytes || keys > math.MaxUint64-t.total.Keys {
		// There is room only without what has just been detached, and the total must never wrap.
		t.sweepDownTo(0)
	}
	t.trust(r.Epoch.Version)
	covered := t.overlap.slots
	left, slot, right := t.addBorders(r)
	// In this order the leaf's highest version has risen, and need not be looked for after each drop.
	t.occupy(r, slot, bytes, keys)
	t.records.At(slot).heard.markReset(reset)
	t.records.At(slot).heard.markUnmeasured(r.Unmeasured && t.rules >= Rules5)
	t.dropGaps(covered[1:]...)
	t.near = slot
	for _, gap := range [...]uint32{left, right, own} {
		t.joinGaps(gap)
	}
	t.chargeGrowth(r.Leader, spans)
	if !t.prepaid {
		t.tidy(1)
	}
}

// addBorders starts a gap at each end of r where no span of t.overlap starts. It returns the gap where r starts, and those
// that are left before and after r, or 0. Two keys in one span enter its leaf together.
func (t *Tree) addBorders(r *region.Report) (left, slot, right uint32) {
	o := &t.overlap
	slot, first, last := o.slots[0], t.records.At(o.slots[0]), t.records.At(o.slots[len(o.slots)-1])
	if !o.sameStart {
		left, slot = slot, t.addGap(r.Range.Start, r.Leader, 0, heardAt(0, t.tombstones.cycle))
		if first != last || t.run.IsFull() {
			t.order.InsertRun(&t.run, first.leaf)
		}
	}
	if !o.sameEnd {
		right = t.addGap(r.Range.End, r.Leader, last.version, last.heard.forGap())
	}
	if !t.carving {
		t.order.InsertRun(&t.run, last.leaf)
	}
	return left, slot, right
}

// tidy does the sweeping and compacting that so many reshapes owe.
func (t *Tree) tidy(reshapes int) {
	if t.sweeper.debt > 0 {
		t.pay(uint64(reshapes) * paidPerReshape)
	}
	t.compact(reshapes * compactionsPerReshape)
}

// occupy turns a gap into the region reported.
func (t *Tree) occupy(r *region.Report, slot uint32, bytes, keys uint64) {
	held := t.records.Edit(slot)
	held.id = r.ID
	t.floors.add(held.version, -1)
	t.total.Regions++
	t.total.Gaps--
	t.order.Add(held.leaf, keytree.Summary{Count: gapToRegion, Highest: r.Epoch.Version})
	t.file(r.ID, slot)
	t.handOver(held, t.stores.number(r.Leader))
	t.route(r, held)
	t.resize(held, bytes, keys)
	t.charge(held)
	t.hear(r.Counter, held)
}

// vacate turns a region into a gap that remembers its version.
func (t *Tree) vacate(slot uint32) {
	held := t.records.Edit(slot)
	holder := t.gapHolder(t.leaderNumber(held))
	t.handOver(held, holder)
	t.unfile(slot, held)
	t.floors.add(held.version, +1)
	t.order.Add(held.leaf, keytree.Summary{Count: regionToGap})
	t.total = t.total.Minus(held.weight())
	t.total.Gaps++
	*held = record{version: held.version, counter: holder, heard: held.heard.forGap(), leaf: held.leaf, keyBytes: held.keyBytes}
}

// file enters a region in the ID table.
func (t *Tree) file(id uint64, slot uint32) {
	t.ids.add(id, slot)
	t.highestID = max(t.highestID, id)
	if t.unknown.has(id) {
		t.unknown = idRange{}
	}
}

// unfile ends what a region has outside its record and the sums.
func (t *Tree) unfile(slot uint32, held *record) {
	t.refund(held)
	t.rerouted = append(t.rerouted, held.id)
	t.ids.remove(held.id, slot)
	t.peers.RetireList(held.peers)
}

// addGap starts a store's gap at a key where no span starts. The key waits in t.run.
func (t *Tree) addGap(start []byte, store, floor uint64, heard heard) uint32 {
	slot, gap := t.records.Alloc()
	*gap = record{version: floor, counter: t.gapHolder(t.stores.number(store)), heard: heard, keyBytes: uint16(len(start))}
	t.count(gap)
	t.run.Add(start, slot)
	return slot
}

// count adds a new span to the sums.
func (t *Tree) count(span *record) {
	t.stores.books[t.holderOf(span)].holdings += span.price()
	span.addTo(&t.total)
	if span.id == 0 {
		t.floors.add(span.version, +1)
	}
	if t.isFresh(span) {
		t.tombstones.reported++
	}
}

// dropGaps gives the keys of some gaps, which follow one another, to the span before them. It writes each leaf once.
func (t *Tree) dropGaps(slots ...uint32) {
	for len(slots) > 0 {
		leaf, count := t.records.At(slots[0]).leaf, 1
		for count < len(slots) && t.records.At(slots[count]).leaf == leaf {
			count++
		}
		t.order.Remove(leaf, slots[:count]...)
		for _, slot := range slots[:count] {
			t.releaseGap(slot)
		}
		slots = slots[count:]
	}
}

func (t *Tree) releaseGap(slot uint32) {
	gap := t.records.At(slot)
	lower(&t.stores.books[t.holderOf(gap)].holdings, gap.price())
	t.total.Gaps--
	t.floors.add(gap.version, -1)
	if t.isFresh(gap) {
		t.tombstones.reported--
	}
	t.records.Release(slot)
}

// joinGaps makes one gap of slot, if it is a gap, and its neighbours with the same floor. Gaps
// with different floors stay apart: the higher floor could shut a live region out of the other.
func (t *Tree) joinGaps(slot uint32) {
	gap := t.records.At(slot)
	if gap.kind() != Gap {
		return
	}
	before, after := t.order.Neighbours(gap.leaf, slot)
	for _, pair := range [...][2]uint32{{slot, after}, {before, slot}} {
		first, second := t.records.At(pair[0]), t.records.At(pair[1])
		if first.kind() != Gap || second.kind() != Gap || first.version != second.version || first.heard.wasReset() != second.heard.wasReset() {
			continue
		}
		if t.isFresh(first) && !t.isFresh(second) {
			t.records.Edit(pair[0]).heard = second.heard
			t.tombstones.reported--
		}
		t.dropGaps(pair[1])
	}
}
