package holdings

import (
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// Horizon says that the history of some keys is whole only from Since on.
type Horizon struct {
	Keys  region.Range
	Since region.Timestamp
}

// horizonsOf returns the fewest horizons that say of keys what all do. It leaves out those that are no later than floor.
func horizonsOf(keys region.Range, floor region.Timestamp, all ...[]Horizon) (fewest []Horizon) {
	latest := keymap.New(floor, nil)
	for _, horizons := range all {
		for _, h := range horizons {
			latest.Update(h.Keys, func(since region.Timestamp) region.Timestamp { return max(since, h.Since) })
		}
	}
	for piece, since := range latest.Pieces(keys) {
		if since > floor {
			fewest = append(fewest, Horizon{piece.Clone(), since})
		}
	}
	return fewest
}

// horizons returns those of some keys that this store has, and that its own discarding does not pass.
func (l Ledger) horizons(keys region.Range) []Horizon {
	var all [][]Horizon
	for _, c := range l.Overlapping(keys) {
		all = append(all, c.Horizons)
	}
	return horizonsOf(keys, l.Discarded, all...)
}

// Expired returns the first stretch of keys whose history from a timestamp on is not whole.
func (l Ledger) Expired(keys region.Range, from region.Timestamp) (_ region.Range, some bool) {
	if from < l.Discarded {
		return keys, true
	}
	for _, c := range l.Overlapping(keys) {
		for _, h := range c.Horizons {
			if from < h.Since && h.Keys.Overlaps(keys) {
				return keymap.Clip(h.Keys, keys), true
			}
		}
	}
	return region.Range{}, false
}

// Discard comes before the history up to point is dropped.
func (l Ledger) Discard(point region.Timestamp) Edit {
	if l.Active() && len(l.Claims) > 0 {
		l.Discarded = max(l.Discarded, point)
	}
	return Edit{Next: l}
}
