package frontier

import (
	"slices"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// A store that offers keys which a connected store has may be its heir, heard early. Or one of the two owns
// them wrongly, and its ticks would pass the other's writes. So every offer is a claim, until its store has the keys or
// leaves them, and claimed keys stop before their source's next tick.

// claimant is a store that has offered some keys, and is neither attached to them nor has left them.
type claimant struct {
	*source
	// since is its tick when it adopted them, if that is known. Its rank is, once it has answered for them.
	since    region.Timestamp
	rank     storewire.Rank
	answered bool
	// heard is the newest tick of any store when the claim was made, or 0 once another has been preferred.
	heard region.Timestamp
	// refused says that the map has named another. Even alone, its own word is then not enough.
	refused bool
	// unmappedIn, unless it is 0, is the number that the next report had when the map was last asked, and did not name the store.
	unmappedIn uint64
	// report is set in the claim that the map makes, whose source is the unclaimed one.
	report report
}

// About what a claimant and a word take.
const claimantBytes, wordBytes = 120, 24

// claimants has each store once. It is replaced, never changed.
type claimants []claimant

func (c *claimants) all() claimants {
	if c == nil {
		return nil
	}
	return *c
}

// of returns a store's claim, or the zero value.
func (c claimants) of(store uint64) claimant {
	if i := slices.IndexFunc(c, func(c claimant) bool { return c.store == store }); i >= 0 {
		return c[i]
	}
	return claimant{}
}

// editClaims gives edit a copy of the claimants of each stretch of keys. Neighbours that come out alike are joined.
func (z *zone) editClaims(keys region.Range, edit func(claimants) claimants) {
	var last *claimants
	z.claims.Update(keys, func(old *claimants) *claimants {
		switch next := edit(slices.Clone(old.all())); {
		case len(next) == 0:
			return nil
		case slices.Equal(next, last.all()):
		case slices.Equal(next, old.all()):
			last = old
		default:
			last = new(next)
		}
		return last
	})
}

// countClaims keeps claimBytes, and each stream's count, current as stretches of claims come and go.
func (f *Frontier) countClaims(claims *claimants, delta, bytes int) {
	each := len(claims.all())*claimantBytes + len(claims.all().report().earlier.all())*wordBytes
	f.claimBytes.Add(int64(bytes + delta*each))
	for _, c := range claims.all() {
		if !c.isReport() {
			c.share.claims.Add(int64(delta))
		}
	}
}

// addClaim keeps what is known of the store from an earlier one.
func (z *zone) addClaim(keys region.Range, c claimant) {
	c.heard = max(z.frontier.newest.get(), 1)
	z.editClaims(keys, func(all claimants) claimants {
		for i, old := range all {
			if old.store == c.store {
				all[i] = claimant{
					source: c.source, since: old.since, rank: max(old.rank, c.rank), answered: old.answered || c.answered, heard: old.heard,
					refused: old.refused || c.refused, unmappedIn: c.unmappedIn,
				}
				return all
			}
		}
		return append(all, c)
	})
}

// endClaim ends a store's claim. If it had the keys as of a timestamp, those who have claimed them since may be its heirs.
// If that is never, it has been preferred to them all.
func (z *zone) endClaim(keys region.Range, store uint64, asOf region.Timestamp) {
	z.editClaims(keys, func(all claimants) claimants {
		for i := range all {
			if c := &all[i]; c.heard >= asOf {
				c.refused = c.refused && asOf == 0
			} else if asOf == never {
				c.refused, c.heard = true, 0
			}
		}
		return slices.DeleteFunc(all, func(c claimant) bool { return c.store == store })
	})
}

// withdraw is for a store that leaves keys.
func (z *zone) withdraw(keys region.Range, giver *source) {
	claimed := false
	for _, claims := range z.claims.Pieces(keys) {
		for _, c := range claims.all() {
			if claimed = true; c.store != giver.store && c.deferrals.Load() > 0 {
				c.nudge()
			}
		}
	}
	if !claimed {
		return
	}
	z.markForked(keys, giver.store)
	for part, p := range z.pieces.Pieces(keys) {
		if z.frontier.sources.at(p.source).store == giver.store {
			z.endClaim(part, giver.store, giver.tick.get())
		}
	}
	z.endClaim(keys, giver.store, 0)
}

// markForked notes which of the keys that their last store leaves were another's, as far as the map has said.
func (z *zone) markForked(keys region.Range, giver uint64) {
	for part, claims := range z.claims.Pieces(keys) {
		refused := slices.ContainsFunc(claims.all(), func(c claimant) bool { return c.store == giver && c.refused })
		if reported := claims.all().report(); refused || reported.namesAnother(giver) {
			z.pieces.Update(part, func(p piece) piece {
				had := z.frontier.sources.at(p.source)
				p.forked = p.forked || had.store == giver && (refused || had.cause() == Disputed)
				return p
			})
		}
	}
}

// claim is for keys that the store owns, as of the stream's position. So a Leave will end it.
func (s *Stream) claim(keys region.Range, c claimant) {
	c.source = s.source
	for z, keys := range s.frontier.zonesIn(keys) {
		z.claim(keys, c)
	}
}

func (z *zone) claim(keys region.Range, c claimant) {
	z.unlist(keys)
	z.markBack(keys, c.store)
	for part, p := range z.pieces.Pieces(keys) {
		if p.source == stopped || z.isOf(p, c.source) {
			continue
		}
		z.addClaim(part, c)
		z.frontier.sources.at(p.source).challenge(part)
	}
}

// challenge has the source look at the claims to keys before its next tick, or at all claims if they are many.
func (s *source) challenge(keys region.Range) {
	if s.wake == nil || s.retired.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.challenged) <= fewDeferred {
		s.challenged = append(s.challenged, keys.Clone())
	}
}

// holdChallenged moves the keys that the map or a connected store still claims to a source that will never advance.
func (s *Stream) holdChallenged() {
	s.source.mu.Lock()
	challenged := s.source.challenged
	s.source.challenged = nil
	s.source.mu.Unlock()
	if challenged == nil {
		return
	}
	if len(challenged) > fewDeferred {
		challenged = []region.Range{{}}
	}
	isRival := func(c claimant) bool {
		return c.store != s.store && c.cause() == Ticking || c.report.namesAnother(s.store) || c.report.afterAnother
	}
	for _, keys := range challenged {
		for z, keys := range s.frontier.zonesIn(keys) {
			if !z.mayHave(s.source) {
				continue
			}
			found := z.vaguelyClaimed(keys, s.source)
			for keys, claims := range z.claims.Pieces(keys) {
				if !slices.ContainsFunc(claims.all(), isRival) {
					continue
				}
				for part, p := range z.pieces.Pieces(keys) {
					if z.isOf(p, s.source) {
						found = append(found, standing{keys: part, piece: p})
					}
				}
			}
			for _, at := range found {
				s.source.postpone(at.keys)
				z.addClaim(at.keys, claimant{source: s.source, rank: at.rank, answered: true})
				s.halt(z, at.keys, Disputed)
			}
		}
	}
}
