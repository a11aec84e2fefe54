package regiontree

import (
	"errors"
	"math/bits"
	"slices"

	"quarry.example/quarry/region"
)

// Pieces judges and applies the regions that result from one split or merge, and fills in their
// verdicts. A piece can be outdated by itself, since it may already have split again. From Rules5 on,
// one that is invalid makes them all so. They are also asked for again together.
func (t *Tree) Pieces(pieces []region.Report, hints []Hint, verdicts []region.Verdict) {
	if !t.predateReset(pieces, verdicts) {
		t.savePieces(pieces, hints, verdicts, nil)
	}
}

// predateReset asks for all the pieces again, if one was sent before its keys were reset.
func (t *Tree) predateReset(pieces []region.Report, verdicts []region.Verdict) bool {
	for i := 0; i < len(pieces) && t.resets.latest != 0; i++ {
		if t.predatesReset(&pieces[i], 0) {
			t.askAgain(pieces, verdicts)
			return true
		}
	}
	return false
}

func (t *Tree) askAgain(pieces []region.Report, verdicts []region.Verdict) {
	for i := range pieces {
		verdicts[i] = region.SendInFull
		t.turns.note(&pieces[i])
	}
}

var errMustWait = errors.New("it is left for a later entry")

// savePieces takes pieces of which some may stand for series.
func (t *Tree) savePieces(pieces []region.Report, hints []Hint, verdicts []region.Verdict, all []series) {
	// unmeasured lists the pieces that will have a size from another version, or none.
	var unmeasured []int
	if slices.ContainsFunc(pieces, func(r region.Report) bool { return r.Unmeasured }) {
		// A piece may evict the region whose size a later piece is to keep.
		pieces = slices.Clone(pieces)
		for i := range pieces {
			if piece := &pieces[i]; piece.Unmeasured {
				held := t.records.At(t.slotOf(piece.ID))
				piece.Bytes, piece.Keys, piece.Unmeasured = held.bytes, held.keys, false
				if held.version != piece.Epoch.Version || held.heard.unmeasured() {
					unmeasured = append(unmeasured, i)
				}
			}
		}
	}
	if t.rules < Rules5 {
		t.Hinted(pieces, hints, verdicts)
		return
	}
	t.near = min(hints[0], t.records.Len()-1)
	if cause := t.judgeWhole(pieces, all); errors.Is(cause, errMustWait) {
		t.askAgain(pieces, verdicts)
		return
	} else if cause != nil {
		for i := range pieces {
			verdicts[i], t.invalid[nameOf(&pieces[i])] = region.Invalid, cause
		}
		return
	}
	t.admitted = true
	next := 0
	for _, s := range all {
		t.Hinted(pieces[next:s.head+1], hints[next:], verdicts[next:])
		if next = s.head + 1; verdicts[s.head] == region.Saved {
			t.divide(&pieces[s.head], s.followers)
		}
	}
	t.Hinted(pieces[next:], hints[next:], verdicts[next:])
	t.admitted = false
	for _, i := range unmeasured {
		if slot := t.slotOf(pieces[i].ID); slot != 0 && verdicts[i] == region.Saved {
			t.records.Edit(slot).heard.markUnmeasured(true)
		}
	}
}

// judgeWhole says what makes any piece invalid against the map as it is, or all of them together.
func (t *Tree) judgeWhole(pieces []region.Report, all []series) error {
	var sum piecesSum
	joined := false
	for i := range pieces {
		piece := &pieces[i]
		// This only fetches the buckets of a long split, which have left the cache since its entry was read.
		if i%guessGroup == 2 {
			t.live().guessByID(pieces[i:min(i+guessGroup, len(pieces))], make([]Hint, guessGroup))
		}
		var ruling ruling
		own := t.slotOf(piece.ID)
		if joined && !t.overlap.sameEnd && t.surveyInside(piece, t.near, false) {
			ruling = t.judgeOverlap(piece, 0)
		} else {
			ruling = t.judge(piece, own)
		}
		if ruling.cause != nil {
			return ruling.cause
		}
		if ruling.effect == reshapes {
			if t.mustWait(piece) {
				return errMustWait
			}
			if err := sum.addGrowth(t, piece, joined); err != nil {
				return err
			}
			t.near = t.overlap.slots[len(t.overlap.slots)-1]
		}
		if ruling.effect != 0 {
			if err := sum.addSize(t, piece, t.records.At(own)); err != nil {
				return err
			}
		}
		if len(all) > 0 && all[0].head == i {
			if err := sum.addFollowers(t, piece, &all[0]); err != nil {
				return err
			}
			all = all[1:]
		}
		joined = ruling.effect == reshapes
	}
	return nil
}

// piecesSum is what the pieces so far would add. It counts against the leader of each.
type piecesSum struct {
	size, large load
	growth      growth
}

func (s *piecesSum) addSize(t *Tree, piece *region.Report, held *record) error {
	if err := t.checkLoad(piece, held, s.large); err != nil {
		return err
	}
	if isLarge(piece.Bytes, piece.Keys) {
		s.large = s.large.plus(load{piece.Bytes, piece.Keys})
	}
	return s.addTotal(t, load{piece.Bytes, piece.Keys})
}

func (s *piecesSum) addTotal(t *Tree, more load) error {
	var bytesCarry, keysCarry uint64
	s.size.bytes, bytesCarry = bits.Add64(s.size.bytes, more.bytes, 0)
	s.size.keys, keysCarry = bits.Add64(s.size.keys, more.keys, 0)
	all := region.Report{Region: region.Region{Bytes: s.size.bytes, Keys: s.size.keys}}
	if bytesCarry|keysCarry != 0 || t.overflows(&all, new(record), t.total.Bytes, t.total.Keys) && t.overflowsExactly(&all, 0, false) {
		return errOverflow
	}
	return nil
}

// addGrowth takes t.growth. joined says that the piece before has paid for the boundary between the two.
func (s *piecesSum) addGrowth(t *Tree, piece *region.Report, joined bool) error {
	var paid uint64
	if joined && !t.overlap.sameStart {
		paid = priceOfSpan(len(piece.Range.Start))
	}
	s.growth.bytes += t.growth.bytes - paid
	s.growth.kept += t.growth.kept - paid
	s.growth.replaced += t.growth.replaced
	s.growth.keyBytes = max(s.growth.keyBytes, t.growth.keyBytes)
	s.growth.skips = s.growth.skips || t.growth.skips
	return t.checkAllowance(piece.Leader, &s.growth)
}
