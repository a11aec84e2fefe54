package frontier

import (
	"cmp"
	"slices"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

// Cause is why some keys are resolved no further.
type Cause uint8

// The causes.
const (
	// Ticking keys wait for their store's next tick, which is late if they are far behind.
	Ticking Cause = iota
	// OpenWrite keys wait for a transaction to commit or abort.
	OpenWrite
	// InTransit keys have left their store, and no other has taken them up.
	InTransit
	// Disconnected keys are on a store that cannot be reached.
	Disconnected
	// Unclaimed keys have been offered by no store since the capture began.
	Unclaimed
)

// String returns the cause in words.
func (c Cause) String() string {
	return [...]string{"waiting for the store's tick", "open transaction", "in transit", "store unreachable", "no store"}[c]
}

// Holder is something that holds a range back.
type Holder struct {
	Cause    Cause
	Resolved region.Timestamp
	// Keys is the open write's key, or the first stretch of the range that is held.
	Keys region.Range
	// Store has the keys, or had them last. It is 0 for Unclaimed keys.
	Store uint64
	// Txn is the transaction of an OpenWrite.
	Txn uint64
}

// Holders returns up to limit of the things that hold keys back, the furthest behind first.
func (f *Frontier) Holders(keys region.Range, limit int) []Holder {
	type candidate struct {
		Holder
		source *Source
	}
	var candidates []candidate
	for _, s := range f.sourcesIn(keys) {
		candidates = append(candidates, candidate{Holder{Cause: s.state, Resolved: s.tick, Store: s.store}, s})
		for _, h := range s.holds {
			if h.after < s.tick && keys.Contains(h.key) && f.pieces.At(h.key).source == s.slot {
				candidates = append(candidates, candidate{Holder{OpenWrite, h.after, keymap.Point(h.key), s.store, h.txn}, s})
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.Resolved, b.Resolved) })
	holders := make([]Holder, min(max(limit, 0), len(candidates)))
	for i := range holders {
		if holders[i] = candidates[i].Holder; holders[i].Cause != OpenWrite {
			holders[i].Keys = f.firstPiece(candidates[i].source, keys).Clone()
		}
	}
	return holders
}

func (f *Frontier) sourcesIn(keys region.Range) (found []*Source) {
	w := f.Watch(keys)
	defer f.Unwatch(w)
	cuts := f.cuts[w.from.index:f.endOf(w)]
	for _, s := range f.sources.all {
		if s != nil && slices.ContainsFunc(cuts, func(c *cut) bool { return c.zone.has(s.slot) }) {
			found = append(found, s)
		}
	}
	return found
}

func (f *Frontier) firstPiece(s *Source, keys region.Range) region.Range {
	for part, p := range f.pieces.Pieces(keymap.Clip(keys, s.span)) {
		if p.source == s.slot {
			return part
		}
	}
	panic("frontier: a zone's census names a source with no piece in it")
}
