package frontier

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// Claims that outgrow their store's room become one vague claim: a mark on each piece that they touch, and one range
// around them all. That takes no memory. Marked keys in that range stop, and go to no other store, while the claimant is connected.
//
// The range shrinks from its start, as the store lists what it owns there and so makes exact claims again. The lowest keys
// are always the exact ones, so stores that have marked the same piece never all wait for each other.
// Those may never be attached, so the lists go on through the whole range, and unmark the pieces of which the store has nothing.
// A mark outside the range only has its keys go to other stores by the map.

// mark names the store that has claimed some of a piece, or is 0. Two stores may have the same.
type mark uint16

const (
	severalStores mark = math.MaxUint16
	// formerStores is what is left of that once none of them claims the piece vaguely.
	formerStores = severalStores - 1
)

func markOf(store uint64) mark { return mark(store%uint64(formerStores-1)) + 1 }

func (m mark) with(store uint64) mark {
	if m == 0 || m == markOf(store) {
		return markOf(store)
	}
	return severalStores
}

// vagueClaims has the range of each source that has one. Its lock may be taken with a zone's.
type vagueClaims struct {
	mu     sync.RWMutex
	ranges map[*source]region.Range
}

func (v *vagueClaims) of(s *source) (keys region.Range, some bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	keys, some = v.ranges[s]
	return keys, some
}

func (v *vagueClaims) set(s *source, keys region.Range) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.ranges[s] = keys.Clone()
}

func (v *vagueClaims) end(s *source) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.ranges, s)
}

// rival reports whether a connected store other than the given one may own some of a piece's keys.
func (v *vagueClaims) rival(store uint64, keys region.Range, m mark) bool {
	if m == 0 {
		return false
	}
	v.mu.RLock()
	defer v.mu.RUnlock()
	for s, claimed := range v.ranges {
		if s.store != store && m.with(s.store) == m && s.cause() == Ticking && claimed.Overlaps(keys) {
			return true
		}
	}
	return false
}

// without returns the mark of a piece that a store does not claim.
func (v *vagueClaims) without(store uint64, keys region.Range, m mark) (rest mark) {
	if m.with(store) != m {
		return m
	}
	v.mu.RLock()
	defer v.mu.RUnlock()
	for s, claimed := range v.ranges {
		if s.store != store && m.with(s.store) == m && claimed.Overlaps(keys) {
			rest = rest.with(s.store)
		}
	}
	if rest == 0 && m == severalStores {
		return formerStores
	}
	return rest
}

func (v *vagueClaims) isEmpty() bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return len(v.ranges) == 0
}

// vaguelyClaimed returns those of a source's keys that have such a rival.
func (z *zone) vaguelyClaimed(keys region.Range, s *source) (found []standing) {
	if z.frontier.vague.isEmpty() {
		return nil
	}
	for part, p := range z.pieces.Pieces(keys) {
		if z.isOf(p, s) && z.frontier.vague.rival(s.store, part, p.mark) {
			found = append(found, standing{keys: part, piece: p})
		}
	}
	return found
}

// boundClaims keeps the store's claims within its room. Past that, only the first half of it stays exact.
func (s *Stream) boundClaims() {
	room := s.frontier.claimRoom()
	if s.share.claimBytes() <= room {
		return
	}
	vague := &s.frontier.vague
	around, some := vague.of(s.source)
	vague.set(s.source, region.Range{}) // Other streams go on meanwhile.
	exact := 0
	for z, keys := range s.frontier.zonesIn(region.Range{}) {
		var ended []region.Range
		for keys, claims := range z.claims.Pieces(keys) {
			i := claims.index(s.store)
			if i < 0 {
				continue
			}
			switch c := claims.stores[i]; {
			case z.isOutranked(keys, c, claims.report()):
			case c.source != s.source:
				z.markPieces(keys, c)
			case exact < room/2:
				exact += bytesOf(keys)
				continue
			default:
				if z.markPieces(keys, c); !some {
					around, some = keys, true
				}
				around = hull(around, keys)
			}
			ended = append(ended, keys)
		}
		for _, keys := range ended {
			z.endClaim(keys, s.store, 0)
		}
	}
	if some {
		vague.set(s.source, around)
	} else {
		vague.end(s.source)
	}
	s.blurredThrough = s.offeredAt
}

func hull(a, b region.Range) region.Range {
	if bytes.Compare(b.Start, a.Start) < 0 {
		a.Start = b.Start
	}
	if len(a.End) > 0 && b.EndsAfter(a.End) {
		a.End = b.End
	}
	return a
}

// isOutranked reports whether the map has refused a claim, and all its keys are known at a higher rank. It then holds up nobody.
func (z *zone) isOutranked(keys region.Range, c claimant, reported report) bool {
	for _, p := range z.pieces.Pieces(keys) {
		if newest := z.rankOf(p).Max(reported.rank); !newest.Above(c.rank) || c.rank.MayFollow(newest) {
			return false
		}
	}
	return c.refused && c.rank.IsKnown() && reported.leader != c.store
}

// markPieces cuts none.
func (z *zone) markPieces(keys region.Range, c claimant) {
	z.pieces.Update(z.pieces.Around(keys), func(p piece) piece {
		if p.source != stopped {
			p.mark, p.forked = p.mark.with(c.store), p.forked || c.refused
		}
		return p
	})
}

// vagueToList returns the rest of the range of the store's vague claim, if a lane should have it listed now. That is once a tick, or at once while the lists get exact claims that fit.
func (s *Stream) vagueToList(in Lane) (keys region.Range, due bool) {
	if in != Urgent || s.clarifiedIn == s.ticks || slices.ContainsFunc(s.scans, func(c *Scan) bool { return c.clarifies }) {
		return keys, false
	}
	if keys, due = s.frontier.vague.of(s.source); keys.Contains(s.listedTo) {
		keys.Start = s.listedTo
	}
	return keys, due
}

// clarify takes in what such a list has covered, unless claims that it lacks have become vague since.
func (s *Stream) clarify(scan *Scan) {
	vague, answer, listed := &s.frontier.vague, scan.answer, scan.Ranges[0].Keys
	if answer.Position < s.blurredThrough {
		return
	}
	keys, _ := vague.of(s.source)
	fromStart, toEnd := keys.Equal(listed), answer.Covered == len(scan.Ranges)
	if s.listedTo = nil; !toEnd {
		s.listedTo = bytes.Clone(answer.Next)
		listed.End = s.listedTo
	}
	s.unmark(listed, answer.Parts)
	for i := range answer.Parts {
		s.wantIfFree(answer.Parts[i].Keys)
	}
	if fromStart && toEnd {
		vague.end(s.source)
	} else if fromStart {
		vague.set(s.source, region.Range{Start: answer.Next, End: keys.End})
		if len(answer.Parts) > 0 && s.share.claimBytes() < s.frontier.claimRoom()/2 {
			s.clarifiedIn--
		}
	}
}

// wantIfFree asks for watched keys of the store's that have no vague rival. Its own survey may never get past those that have.
func (s *Stream) wantIfFree(owned region.Range) {
	reads := func(c *Scan) bool {
		return c.has(owned.Start) && c.Ranges[c.rangeAt(owned.Start)].Purpose == storewire.Attach
	}
	if s.lanes[Slow].wanted.has(owned.Start) || slices.ContainsFunc(s.scans, reads) {
		return
	}
	for z, keys := range s.frontier.zonesIn(owned) {
		in := Lane(z.lane.Load())
		if in == Backlog || s.lanes[in].wanted.bytes > s.frontier.listRoom()/2 {
			continue
		}
		if first, p := firstPiece(z.pieces, keys); s.lacks(p) && !s.frontier.vague.rival(s.store, first, p.mark) {
			s.want(in, keys, offered)
		}
	}
}

// unmark takes the store's mark off the listed pieces that touch none of its parts. It cuts none.
func (s *Stream) unmark(listed region.Range, owned []storewire.Part) {
	for z, keys := range s.frontier.zonesIn(listed) {
		var found []standing
		for part, p := range z.pieces.Pieces(keys) {
			for len(owned) > 0 && !owned[0].Keys.EndsAfter(part.Start) {
				owned = owned[1:]
			}
			if p.mark != 0 && (len(owned) == 0 || !owned[0].Keys.Overlaps(part)) && z.pieces.Around(part).Equal(part) {
				found = append(found, standing{keys: part, piece: p})
			}
		}
		for _, at := range found {
			at.mark = s.frontier.vague.without(s.store, at.keys, at.mark)
			z.pieces.Set(at.keys, at.piece)
		}
	}
}
