package frontier

import (
	"slices"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// A handover shows that a store released some keys, and not that it has not taken them back. Only its stream shows that, by
// each tick that comes with no offer. So while the map names a giver, keys follow their taker only as far as that giver has ticked.

// giver is a store that was heard to leave some keys after a tick.
type giver struct {
	*source
	left region.Timestamp
	rank storewire.Rank
	// back says that it has offered them since.
	back bool
}

func (g giver) isShownBy(proof storewire.Proof) bool { return proof.Shows(g.store, g.left) }

// givers are kept until the keys are attached. They are oldest first, and are replaced, never changed.
type givers []giver

const giverBytes = 48

func (g *givers) all() givers {
	if g == nil {
		return nil
	}
	return *g
}

func (g *givers) index(store uint64) int {
	return slices.IndexFunc(g.all(), func(g giver) bool { return g.store == store })
}

// gaveTowards returns a store's record, if a proof leads back to that release, or nil.
func (g *givers) gaveTowards(store uint64, proof storewire.Proof) *giver {
	if i := g.index(store); i >= 0 && !(*g)[i].back && (*g)[i].isShownBy(proof) {
		return &(*g)[i]
	}
	return nil
}

// outdates reports whether a store has released the keys later than a proof shows.
func (g *givers) outdates(proof storewire.Proof, store uint64) bool {
	i := g.index(store)
	return i >= 0 && !(*g)[i].isShownBy(proof)
}

// vouch returns how far the store that the map names is known to have been without the keys, or 0.
// If it had named another before, the keys may have come back by way of that, so the rank must be the one that was left.
func (g *givers) vouch(named word, afterAnother bool, proof storewire.Proof) region.Timestamp {
	if gave := g.gaveTowards(named.leader, proof); gave != nil && (!afterAnother || named.rank == gave.rank) {
		return gave.tick.get()
	}
	return 0
}

// countGivers counts their memory with the claims', since attaching the keys ends both.
func (z *zone) countGivers(g *givers, delta, bytes, _ int) {
	if g != nil {
		z.given += delta
	}
	z.frontier.claimBytes.Add(int64(bytes + delta*len(g.all())*giverBytes))
}

// addGiver is for a store that has left keys. It notes only whole pieces, which bounds the memory.
func (z *zone) addGiver(keys region.Range, s *source) {
	z.markBack(keys, s.store)
	for part, p := range z.pieces.Pieces(keys) {
		had := z.frontier.sources.at(p.source)
		if p.source <= unclaimed || had.wake != nil || !z.pieces.Around(part).Equal(part) {
			continue
		}
		gave := giver{source: s, left: s.tick.get(), rank: z.rankOf(p)}
		if had.store != s.store {
			gave.rank = z.claims.At(part.Start).of(s.store).rank.Max(storewire.ShortRank(1).Rank()) // It may not have answered.
		}
		z.givers.Update(part, func(old *givers) *givers {
			all, gave := slices.Clone(old.all()), gave
			if i := old.index(s.store); i >= 0 {
				gave.left = max(gave.left, all[i].left+1) // The proof of its last release must not pass for this one's.
				all = slices.Delete(all, i, i+1)
			}
			return new(append(all[max(len(all)+1-storewire.MaxGivers, 0):], gave))
		})
	}
}

// markBack is for a store that has had some of the keys. It cuts no stretch.
func (z *zone) markBack(keys region.Range, store uint64) {
	if !z.hasGivers(keys) {
		return
	}
	z.givers.Update(z.givers.Around(keys), func(old *givers) *givers {
		i := old.index(store)
		if i < 0 || (*old)[i].back {
			return old
		}
		all := slices.Clone(*old)
		all[i].back = true
		return &all
	})
}

func (z *zone) forgetGivers(keys region.Range) {
	if z.hasGivers(keys) {
		z.givers.Set(keys, nil)
	}
}

func (z *zone) hasGivers(keys region.Range) bool {
	if z.given == 0 {
		return false
	}
	first, g := firstPiece(z.givers, keys)
	return g != nil || !first.Equal(keys)
}

// vouched returns how far all other stores that the map names for some keys vouch for the part in hand. It is never if there are none.
func (a *attaching) vouched(z *zone, keys region.Range) region.Timestamp {
	through := never
	for keys, claims := range z.claims.Pieces(keys) {
		reported := claims.report()
		if a.word.leader == a.store && !reported.namesAnother(a.store) {
			continue
		}
		for _, g := range z.givers.Pieces(keys) {
			for _, gave := range g.all() {
				if a.word.leader == 0 && gave.store != a.store { // Before a gap, the map may have named any.
					through = min(through, g.vouch(word{leader: gave.store}, false, a.part.Proof))
				}
			}
			for _, named := range [...]word{a.word, reported.word} {
				if named.leader == 0 || named.leader == a.store {
					continue
				}
				without := g.vouch(named, reported.afterAnother, a.part.Proof)
				// Its offer says when it adopted them, which will do unless it, or a reported store, had them in between.
				if reported.number == 0 && !g.outdates(a.part.Proof, named.leader) {
					without = max(without, claims.of(named.leader).since)
				}
				through = min(through, without)
			}
		}
	}
	return through
}

// standIn returns a source that stands as far as the part in hand is vouched for, or nil.
func (a *attaching) standIn(keys region.Range) *source {
	if !a.asked || a.isNamed() || a.part.Proof == "" || a.part.Outcome != storewire.Complete {
		return nil
	}
	through := never
	for z, keys := range a.frontier.zonesIn(keys) {
		through = min(through, a.vouched(z, keys))
	}
	if through == 0 || through == never {
		return nil
	}
	return a.stillAt(Replaced, min(through, a.scan.answer.Tick))
}
