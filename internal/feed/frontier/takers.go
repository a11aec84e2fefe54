package frontier

import (
	"slices"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// Taker is a store that has offered some keys, and has yet to be attached to them.
type Taker struct {
	Store uint64
	Keys  region.Range
	doubt doubt
	gave  *givers
}

// Proves reports whether a part of the store's, from a scan WithPromises, would get it the keys without the map.
func (t *Taker) Proves(part *storewire.Part) bool {
	return t.doubt.yields(part) && !slices.ContainsFunc(*t.gave, func(g giver) bool { return !g.isShownBy(part.Proof) })
}

// TakerOf returns the store that alone has offered the first of some keys in transit, or nil. Their givers must have
// ticked through a timestamp, since one may have taken them back.
func (f *Frontier) TakerOf(keys region.Range, through region.Timestamp) *Taker {
	z := f.lockZone(keys.Start)
	defer z.mu.Unlock()
	keys, p := firstPiece(z.pieces, keymap.Clip(keys, z.keys))
	keys, claims := firstPiece(z.claims, keys)
	keys, gave := firstPiece(z.givers, keys)
	if len(gave.all()) == 0 || slices.ContainsFunc(*gave, func(g giver) bool { return g.tick.get() < through }) {
		return nil
	}
	for _, c := range claims.all() {
		if claims.report().mayHaveWritten(c.store, through, gave) {
			continue
		}
		if d := z.doubtOf(c.source, p, claims, never); c.cause() == Ticking && d.level <= passedOn {
			return &Taker{c.store, keys, d, gave}
		}
	}
	return nil
}

func firstPiece[T comparable](m *keymap.Map[T], keys region.Range) (first region.Range, value T) {
	for first, value = range m.Pieces(keys) {
		break
	}
	return first, value
}
