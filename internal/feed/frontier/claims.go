package frontier

import (
	"slices"
	"sync/atomic"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// A store that offers keys which a connected store has may be its heir, heard early. Or one of the two owns
// them wrongly, and its ticks would pass the other's writes. So every offer is a claim, until its store has the keys or
// leaves them, and claimed keys stop before their source's next tick.

// claimant is a store that has offered some keys, and is neither attached to them nor has left them.
type claimant struct {
	*source
	// since is its tick when it adopted them, if that is known. Its rank is, once it has answered for them.
	since region.Timestamp
	rank  storewire.Rank
	// heard is the newest tick of any store when the claim was made, or 0 once another has been preferred.
	heard region.Timestamp
	// unmappedIn, unless it is 0, is the number that the next report had when the map was last asked, and did not name the store.
	unmappedIn uint64
	// refused says that the map has named another. Even alone, its own word is then not enough.
	answered, refused bool
	// current says that it has not offered them again since its last answer.
	current bool
}

// deposedTicks is how many of another's ticks a claimant that is outranked may miss, and still be its rival.
const deposedTicks = 5

// hasDeposed reports whether a claimant ranks below the stream's store, and has stopped ticking. It may never find out, and
// meanwhile all its keys would be read at every tick. It is asked for them again if it does tick.
func (s *Stream) hasDeposed(c claimant, rank storewire.Rank) bool {
	return c.current && c.rank.IsKnown() && rank.Above(c.rank) && c.tick.get() < s.recent[(s.ticks-deposedTicks)%silentTicks]
}

// About what a stretch of claims, a claimant and a word take.
const claimsBytes, claimantBytes, wordBytes = 96, 64, 40

// claims are all those to a stretch of keys. They are replaced, never changed, and nil where there are none.
type claims struct {
	// mapped is the claim that the map makes, or the zero value.
	mapped report
	// stores has each once. One lies in room.
	stores []claimant
	room   [1]claimant
	// stretches counts those that have them, in any zones.
	stretches atomic.Int32
}

func (c *claims) all() []claimant {
	if c == nil {
		return nil
	}
	return c.stores
}

func (c *claims) report() report {
	if c == nil {
		return report{}
	}
	return c.mapped
}

func (c *claims) equal(other *claims) bool {
	return c.report() == other.report() && slices.Equal(c.all(), other.all())
}

func (c *claims) index(store uint64) int {
	return slices.IndexFunc(c.all(), func(c claimant) bool { return c.store == store })
}

// of returns a store's claim, or the zero value.
func (c *claims) of(store uint64) claimant {
	if i := c.index(store); i >= 0 {
		return c.stores[i]
	}
	return claimant{}
}

// editClaims gives edit a copy of the claims to each stretch of keys. Neighbours that come out alike are joined.
func (z *zone) editClaims(keys region.Range, edit func(*claims)) {
	var last *claims
	z.claims.Update(keys, func(old *claims) *claims {
		next := &claims{mapped: old.report()}
		next.stores = append(next.room[:0], old.all()...)
		switch edit(next); {
		case next.equal(nil):
			return nil
		case next.equal(last):
		case next.equal(old):
			last = old
		default:
			last = next.shared()
		}
		return last
	})
}

// shared returns claims that are alike, if they are one store's offer and its last made the same. Most in a takeover do.
func (c *claims) shared() *claims {
	if len(c.stores) != 1 || c.stores[0].answered || c.mapped.number != 0 {
		return c
	}
	offered := &c.stores[0].share.offered
	if last := offered.Load(); c.equal(last) {
		return last
	}
	offered.Store(c)
	return c
}

// countClaims keeps claimBytes, and each stream's count, current as stretches of claims come and go.
func (f *Frontier) countClaims(c *claims, delta, bytes, ends int) {
	if c != nil && c.stretches.Add(int32(delta)) == int32(max(delta, 0)) { // It is their first stretch, or their last.
		bytes += delta * (claimsBytes + len(c.stores)*claimantBytes + len(c.mapped.earlier.all())*wordBytes)
	}
	if bytes != 0 {
		f.claimBytes.Add(int64(bytes))
	}
	for _, c := range c.all() {
		c.share.claimed.Add(int64(delta*rangeBytes + ends))
	}
}

// addClaim keeps what is known of the store from an earlier one.
func (z *zone) addClaim(keys region.Range, c claimant) {
	c.heard, c.current = max(z.frontier.newest.get(), 1), c.answered
	z.editClaims(keys, func(all *claims) {
		i := all.index(c.store)
		if i < 0 {
			all.stores = append(all.stores, c)
			return
		}
		old := all.stores[i]
		if !c.answered {
			c.unmappedIn = old.unmappedIn
		}
		all.stores[i] = claimant{
			source: c.source, since: old.since, rank: old.rank.Max(c.rank), answered: old.answered || c.answered, heard: old.heard,
			refused: old.refused || c.refused, unmappedIn: c.unmappedIn, current: c.current,
		}
	})
}

// endClaim ends a store's claim. If it had the keys as of a timestamp, those who have claimed them since may be its heirs.
// If that is never, it has been preferred to them all.
func (z *zone) endClaim(keys region.Range, store uint64, asOf region.Timestamp) {
	z.editClaims(keys, func(all *claims) { all.end(store, asOf) })
}

// settle is for keys that go to a source whose store has been preferred. The map's claim ends too, unless they are disputed.
func (z *zone) settle(keys region.Range, to *source) {
	z.editClaims(keys, func(all *claims) {
		if all.end(to.store, never); to.cause() != Disputed {
			all.mapped = report{}
		}
	})
}

func (c *claims) end(store uint64, asOf region.Timestamp) {
	for i := range c.stores {
		if c := &c.stores[i]; c.heard >= asOf {
			c.refused = c.refused && asOf == 0
		} else if asOf == never {
			c.refused, c.heard = true, 0
		}
	}
	c.stores = slices.DeleteFunc(c.stores, func(c claimant) bool { return c.store == store })
}

// withdraw is for a store that leaves keys.
func (z *zone) withdraw(keys region.Range, giver *source) {
	claimed := false
	for _, claims := range z.claims.Pieces(keys) {
		claimed = claimed || claims != nil
		for _, c := range claims.all() {
			if c.store != giver.store && c.defers() {
				c.nudge(keys)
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
		refused := claims.of(giver).refused
		if refused || claims.report().namesAnother(giver) {
			z.pieces.Update(part, func(p piece) piece {
				had := z.frontier.sources.at(p.source)
				p.forked = p.forked || had.store == giver && (refused || had.cause() == Disputed)
				return p
			})
		}
	}
}

// claim is for keys that a store owns, as of its stream's position. So a Leave will end it. It reports whether it lacks any.
func (z *zone) claim(keys region.Range, c claimant) (lacking bool) {
	z.unlist(keys)
	z.markBack(keys, c.store)
	for part, p := range z.pieces.Pieces(keys) {
		if p.source == stopped || z.isOf(p, c.source) {
			continue
		}
		z.addClaim(part, c)
		z.frontier.sources.at(p.source).challenge(part)
		lacking = true
	}
	return lacking
}

// isStoppedBy reports whether claims keep the keys that the stream has at a rank from following its ticks.
func (s *Stream) isStoppedBy(c *claims, rank storewire.Rank) bool {
	return c.mapped.namesAnother(s.store) || c.mapped.afterAnother || slices.ContainsFunc(c.stores, func(c claimant) bool {
		return c.store != s.store && c.cause() == Ticking && (!c.refused || !s.hasDeposed(c, rank))
	})
}

// holdChallenged moves the keys that the map or a connected store still claims to a source that will never advance.
func (s *Stream) holdChallenged() {
	challenged, all := s.source.challenged.take()
	if all {
		challenged = []region.Range{{}}
	}
	for _, keys := range challenged {
		for z, keys := range s.frontier.zonesIn(keys) {
			if !z.mayHave(s.source) {
				continue
			}
			found := append(z.vaguelyClaimed(keys, s.source), z.overruledOn(keys, s.source)...)
			for keys, claims := range z.claims.Pieces(keys) {
				if claims == nil {
					continue
				}
				for part, p := range z.pieces.Pieces(keys) {
					if z.isOf(p, s.source) && s.isStoppedBy(claims, z.rankOf(p)) {
						found = append(found, standing{keys: part, piece: p})
					}
				}
			}
			for _, at := range found {
				s.postpone(at.keys)
				z.addClaim(at.keys, claimant{source: s.source, rank: z.rankOf(at.piece), answered: true})
				s.halt(z, at.keys, Disputed)
			}
		}
	}
}
