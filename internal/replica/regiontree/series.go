package regiontree

import (
	"cmp"
	"slices"

	"quarry.example/quarry/region"
)

// Nearly all the pieces of a long split are regions that the map lacks, and that differ only in their IDs, keys and sizes. The rules need to see
// such a series only once, as one region. Once that is saved it is divided, with no searching or judging. The outcome is
// that of judging each piece.

// shortestSeries is the fewest pieces that are worth taking together.
const shortestSeries = 4

// series is some pieces for which one stands, which reaches to the end of them all.
type series struct {
	// head is the place of that one among those that are judged, and followers are the others.
	head      int
	followers []region.Report
	past      past
}

// past is what the rules know of a piece's ID.
type past uint8

const (
	// needsJudging is any past but the two below.
	needsJudging past = iota
	neverUsed
	// leftEarlier means that the ID has left the map, at a lower version than the piece's.
	leftEarlier
)

// idRange is the IDs from first on, of which there are count.
type idRange struct{ first, count uint64 }

func (s idRange) has(id uint64) bool { return id-s.first < s.count }

// Prepay does all that need not wait for the last part of a LongSplit, for the pieces from first on. That is the tidying which
// they would bring about. It also makes room for their IDs and looks those up, on which no outcome depends.
func (t *Tree) Prepay(pieces []region.Report, first int) {
	t.tidy(len(pieces) - first)
	t.ids.reserve(t.ids.count + uint64(len(pieces)))
	if first == 0 {
		t.unknown = idRange{}
	} else if !t.unknown.has(pieces[first-1].ID) {
		return
	}
	for i, past := range t.findPasts(pieces[first:]) {
		switch id := pieces[first+i].ID; {
		case past != neverUsed:
		case id == t.unknown.first+t.unknown.count:
			t.unknown.count++
		case t.unknown.count < shortestSeries:
			t.unknown = idRange{id, 1}
		}
	}
}

// LongSplit is Pieces for those that have been given to Prepay, from Rules5 on. It returns how many had to be judged, or looked up among the tombstones, one by one.
func (t *Tree) LongSplit(pieces []region.Report, verdicts []region.Verdict) (singly int) {
	if t.predateReset(pieces, verdicts) {
		return 0
	}
	judged, all := t.findSeries(pieces)
	singly = len(judged)
	for _, s := range all {
		singly += len(s.followers) * int(bit(s.past == leftEarlier))
	}
	theirs := make([]region.Verdict, len(judged))
	t.prepaid = true
	t.savePieces(judged, make([]Hint, len(judged)), theirs, all)
	t.prepaid = false
	for i, verdict := range theirs {
		count := 1
		if len(all) > 0 && all[0].head == i {
			count, all = 1+len(all[0].followers), all[1:]
		}
		for j := range count {
			if verdicts[j] = verdict; verdict == region.Invalid {
				t.invalid[nameOf(&pieces[j])] = t.invalid[nameOf(&judged[i])]
			}
		}
		pieces, verdicts = pieces[count:], verdicts[count:]
	}
	return singly
}

// findSeries returns the pieces that need judging, and the series among them.
func (t *Tree) findSeries(pieces []region.Report) (judged []region.Report, all []series) {
	pasts := t.findPasts(pieces)
	// With many runs, the price of a new ID depends on whether those beside it have been used.
	inOrder := t.tombstones.runs.count >= t.limits.freeRuns
	copied := 0
	for start, end := 0, 1; start < len(pieces); start, end = end, end+1 {
		past := pasts[start]
		for past != needsJudging && end < len(pieces) && pasts[end] == past && alike(&pieces[start], &pieces[end]) &&
			(!inOrder || past == leftEarlier || pieces[end].ID == pieces[end-1].ID+1) {
			end++
		}
		// The last may end where a span does, or have a used ID after its own.
		if last := end - 1; end-start >= shortestSeries {
			whole := pieces[start]
			if whole.Range.End = pieces[last].Range.Start; t.survey(&whole, 0) == 0 && len(t.overlap.slots) == 1 && !t.overlap.sameEnd {
				judged, copied = append(append(judged, pieces[copied:start]...), whole), last
				all = append(all, series{len(judged) - 1, pieces[start+1 : last], past})
			}
		}
	}
	if all == nil {
		return pieces, nil
	}
	return append(judged, pieces[copied:]...), all
}

// findPasts returns that of each piece.
func (t *Tree) findPasts(pieces []region.Report) []past {
	pasts := make([]past, len(pieces))
	// around is the last run that was looked up, or a stretch between runs with version 0.
	around := run{first: 1}
	for i := range pieces {
		id := pieces[i].ID
		if t.unknown.has(id) {
			pasts[i] = neverUsed
			continue
		}
		if t.warmPasts(pieces, i); t.slotOf(id) != 0 || len(t.revoked.byID[id]) > 0 {
			continue
		}
		left := t.tombstones.exactVersion(id)
		if left == 0 && (id < around.first || id > around.last) {
			around = t.tombstones.runs.around(id)
		}
		if left = cmp.Or(left, around.version); left == 0 {
			pasts[i] = neverUsed
		} else if left < pieces[i].Epoch.Version {
			pasts[i] = leftEarlier
		}
	}
	return pasts
}

// idGroup is how many IDs are fetched for together, where they come in a long row.
const idGroup = 16

// warmIDs fetches the buckets of the next group of pieces, if the one at place at starts a group.
func (t *Tree) warmIDs(pieces []region.Report, at int) {
	if at%idGroup != 0 {
		return
	}
	homes := make([]uint32, 0, 2*idGroup)
	for i := at + idGroup; i < min(at+2*idGroup, len(pieces)); i++ {
		home := t.ids.homeOf(pieces[i].ID)
		homes = append(homes, home, following(home))
	}
	t.ids.buckets.Warm(homes)
}

// warmPasts is warmIDs, and for their tombstones too.
func (t *Tree) warmPasts(pieces []region.Report, at int) {
	if at%idGroup != 0 {
		return
	}
	t.warmIDs(pieces, at)
	ids := make([]uint64, 0, idGroup)
	for i := at + idGroup; i < min(at+2*idGroup, len(pieces)); i++ {
		ids = append(ids, pieces[i].ID)
	}
	t.tombstones.warm(ids)
}

// alike reports whether two pieces may be in one series.
func alike(a, b *region.Report) bool {
	return !isLarge(a.Bytes|b.Bytes, a.Keys|b.Keys) && a.Epoch == b.Epoch && a.Term == b.Term && a.Leader == b.Leader && slices.Equal(a.Peers, b.Peers) &&
		(a.Roles == b.Roles || slices.Equal(a.Learners(), b.Learners()) && slices.Equal(a.Lagging(), b.Lagging()))
}

// addFollowers is addGrowth and addSize for the followers of the piece that those were last given.
func (s *piecesSum) addFollowers(t *Tree, head *region.Report, of *series) error {
	var size load
	followers := of.followers
	for i := range followers {
		r := &followers[i]
		price := priceOfSpan(len(r.Range.Start))
		s.growth.bytes, s.growth.kept = s.growth.bytes+price, s.growth.kept+price
		s.growth.keyBytes = max(s.growth.keyBytes, len(r.Range.Start))
		if !r.Unmeasured {
			size = size.plus(load{r.Bytes, r.Keys})
		}
	}
	if count := uint64(len(followers)); of.past == neverUsed && t.tombstones.runs.count >= t.limits.freeRuns {
		s.growth.bytes, s.growth.kept, s.growth.skips = s.growth.bytes+count*stretchPrice, s.growth.kept+count*runPrice, true
	}
	if err := t.checkAllowance(head.Leader, &s.growth); err != nil {
		return err
	}
	return s.addTotal(t, size)
}

// divide gives their keys to the followers of a region that has just been saved.
func (t *Tree) divide(head *region.Report, followers []region.Report) {
	model, slots := *t.records.At(t.slotOf(head.ID)), make([]uint32, len(followers))
	for i := range slots {
		slots[i] = t.records.Reserve()
	}
	prices := t.copyRecord(&model, followers, slots)
	t.order.Splice(slots, func(i int) []byte { return followers[i].Range.Start })
	t.fileAll(followers, slots)
	t.tombstones.reported += uint64(len(followers))
	t.stores.book(head.Leader).holdings += prices
	t.growth = growth{bytes: prices}
	t.chargeGrowth(head.Leader, t.spans())
}

func (t *Tree) fileAll(pieces []region.Report, slots []uint32) {
	highest := uint64(0)
	for i := range pieces {
		t.warmIDs(pieces, i)
		t.ids.add(pieces[i].ID, slots[i])
		highest = max(highest, pieces[i].ID)
	}
	t.highestID, t.unknown = max(t.highestID, highest), idRange{}
}

// copyRecord fills the slots of some pieces that are like model, and returns their price.
func (t *Tree) copyRecord(model *record, pieces []region.Report, slots []uint32) (prices uint64) {
	t.records.EditAll(slots)
	total, rerouted := t.total, slices.Grow(t.rerouted, len(pieces))
	for i := range pieces {
		r, held := &pieces[i], t.records.At(slots[i])
		*held = *model
		held.id, held.counter, held.load, held.keyBytes, held.peers = r.ID, r.Counter, load{}, uint16(len(r.Range.Start)), t.peers.CopyList(model.peers)
		if held.heard.markUnmeasured(r.Unmeasured); !r.Unmeasured {
			held.load = load{r.Bytes, r.Keys}
		}
		held.addTo(&total)
		t.trust(model.version)
		rerouted, prices = append(rerouted, r.ID), prices+held.price()
	}
	t.total, t.rerouted = total, rerouted
	return prices
}
