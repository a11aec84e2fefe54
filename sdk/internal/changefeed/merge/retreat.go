package merge

import (
	"slices"
	"time"

	"quarry.example/quarry/region"
)

// A stream that is behind the retention point can go on, but cannot be begun again. So a feed that moves of its own accord
// keeps the streams that it leaves, unread, until the new ones have advanced. If those are refused as expired, it goes back.

// keepRetreat comes before a move to some places.
func (f *Feed) keepRetreat(places []place) {
	keys := region.Range{Start: places[0].keys.Start, End: places[len(places)-1].keys.End}
	f.endRetreats(func(r retreat) bool { return r.keys().Overlaps(keys) })
	var left retreat
	first, end := f.piecesIn(keys)
	for _, p := range f.pieces[first:end] {
		kept := *p
		if kept.race = nil; slices.ContainsFunc(places, func(to place) bool { return to.has(p) }) {
			kept.stream = nil
		} else if p.stream = nil; f.inParts == p {
			f.inParts = &kept
		}
		left = append(left, &kept)
	}
	f.retreats = append(f.retreats, left)
}

// leftInParts reports whether the feed has moved in the middle of a change, and may yet go back to finish that. Nothing is read meanwhile.
func (f *Feed) leftInParts() bool { return f.inParts != nil && !slices.Contains(f.pieces, f.inParts) }

// settleLeftInParts gives that change up, once the new streams have been answered with anything but an expiry.
func (f *Feed) settleLeftInParts(now time.Time) {
	if !f.leftInParts() {
		return
	}
	first, end := f.piecesIn(f.inParts.keys)
	unanswered := false
	for _, p := range slices.Clone(f.pieces[first:end]) {
		if accepted := f.check(p, now); !f.leftInParts() {
			return
		} else if !accepted && p.stream != nil {
			unanswered = true
		}
	}
	if !unanswered {
		f.hangUp(f.inParts)
	}
}

// retreat is neighbouring pieces, as they were when they were left.
type retreat []*piece

func (r retreat) keys() region.Range {
	return region.Range{Start: r[0].keys.Start, End: r[len(r)-1].keys.End}
}

// isOpen reports whether the pieces could take their keys back, and repeat nothing that the feed has resolved.
func (f *Feed) isOpen(r retreat) bool {
	first, end := f.piecesIn(r.keys())
	present := retreat(f.pieces[first:end])
	return present.keys().Equal(r.keys()) && slices.MinFunc(present, byResolved).resolved <= slices.MinFunc(r, byResolved).resolved
}

func (f *Feed) endRetreats(over func(retreat) bool) {
	f.retreats = slices.DeleteFunc(f.retreats, func(r retreat) bool {
		if !over(r) {
			return false
		}
		for _, p := range r {
			f.hangUp(p)
		}
		return true
	})
}

// goBack undoes the move that made a piece, if it can.
func (f *Feed) goBack(expired *piece, now time.Time) bool {
	i := slices.IndexFunc(f.retreats, func(r retreat) bool { return r.keys().Overlaps(expired.keys) && f.isOpen(r) })
	if i < 0 {
		return false
	}
	back := f.retreats[i]
	first, end := f.piecesIn(back.keys())
	for _, p := range f.pieces[first:end] {
		if stayed := slices.IndexFunc(back, func(old *piece) bool { return old.stream == nil && old.has(p) }); stayed >= 0 {
			back[stayed] = p
		} else {
			f.hangUp(p)
		}
	}
	for _, p := range back {
		p.openedAt = now
	}
	f.pieces, f.retreats = slices.Concat(f.pieces[:first], back, f.pieces[end:]), slices.Delete(f.retreats, i, i+1)
	f.reviewAt = now
	return true
}
