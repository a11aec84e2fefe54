package frontier

import (
	"slices"

	"quarry.example/quarry/region"
)

// Keys follow a handover before the map has heard of it, so their givers' last reports may still come. Those must not
// stop them, and any other must. So a zone keeps the givers of such keys, until the map names their store.

// countGivers counts their memory with the pieces'.
func (f *Frontier) countGivers(givers *words, delta, bytes int) {
	f.pieceBytes.Add(int64(bytes + delta*len(givers.all())*wordBytes))
}

// noteGivers is for keys that the store in hand takes from a source. A giver that was never heard has no rank.
func (a *attaching) noteGivers(z *zone, at *standing, had *source) {
	switch reported := a.claims.report(); {
	case a.rank == 0, a.isNamed(), reported.leader == a.store && reported.rank >= a.rank:
		z.forgetGivers(at.keys)
	case at.source == unclaimed && a.part.Proof == "":
	case had.store != a.store:
		added := words{{had.store, at.rank}}
		for _, store := range a.part.Proof.Givers(had.tick.get()) {
			if store != had.store {
				added = append(added, word{leader: store})
			}
		}
		z.givers.Update(at.keys, func(earlier *words) *words {
			all := slices.Concat(earlier.all(), added)
			return new(all[max(len(all)-maxEarlier, 0):])
		})
	}
}

func (z *zone) forgetGivers(keys region.Range) {
	if first, givers := firstPiece(z.givers, keys); givers != nil || !first.Equal(keys) {
		z.givers.Set(keys, nil)
	}
}

// explain reports whether a report may be one of these givers', from the term in which it had the keys.
func (w *words) explain(reported word) bool {
	return slices.ContainsFunc(w.all(), func(giver word) bool {
		return giver.leader == reported.leader && (giver.rank == 0 || giver.rank.SameTerm(reported.rank))
	})
}
