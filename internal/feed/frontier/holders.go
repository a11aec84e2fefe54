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
	// CatchingUp keys are being read from their store's history, while more is written to them.
	CatchingUp
)

// String returns the cause in words.
func (c Cause) String() string {
	return [...]string{"waiting for the store's tick", "open transaction", "in transit", "store unreachable", "no store", "catching up"}[c]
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

// Holders returns up to limit of the things that hold captured keys back, the furthest behind first.
func (f *Frontier) Holders(keys region.Range, limit int) []Holder {
	holders := append(f.lowestHolds(keys, limit), f.lowestSources(keys, limit)...)
	slices.SortStableFunc(holders, func(a, b Holder) int { return cmp.Compare(a.Resolved, b.Resolved) })
	return holders[:min(max(limit, 0), len(holders))]
}

// lowestHolds finds the lowest hold, then the lowest on either side of it, and so on.
func (f *Frontier) lowestHolds(keys region.Range, limit int) (holders []Holder) {
	var left []Mark
	add := func(keys region.Range, some bool) {
		if lowest := f.holds.Lowest(keys); some && lowest != never {
			i, _ := slices.BinarySearchFunc(left, lowest, func(m Mark, ts region.Timestamp) int { return cmp.Compare(m.Resolved, ts) })
			left = slices.Insert(left, i, Mark{keys, lowest})
		}
	}
	for add(keys, true); len(left) > 0 && limit > 0; limit-- {
		next := left[0]
		left = left[1:]
		for hold := range f.holds.Before(next.Keys, next.Resolved+1) {
			point := keymap.Point([]byte(hold.Key))
			if s := f.sources.at(f.pieces.At(point.Start).source); hold.After < s.tick {
				holders = append(holders, Holder{OpenWrite, hold.After, point, s.store, hold.Txn})
			}
			add(region.Range{Start: next.Keys.Start, End: point.Start}, hold.Key > string(next.Keys.Start))
			add(after(next.Keys, point))
			break
		}
	}
	return holders
}

func (f *Frontier) lowestSources(keys region.Range, limit int) (holders []Holder) {
	ranked := slices.DeleteFunc(slices.Clone(f.sources.all), func(s *source) bool { return s == nil || s.pieces == 0 || s.slot == stopped })
	slices.SortStableFunc(ranked, func(a, b *source) int { return cmp.Compare(a.tick, b.tick) })
	first := f.zoneAt(keys.Start)
	for _, s := range ranked {
		if len(holders) >= limit {
			break
		}
		if part, p, found := f.firstPiece(s, first, keys); found {
			holders = append(holders, Holder{Cause: s.state, Resolved: cmp.Or(s.tick, p.floor), Keys: part.Clone(), Store: s.store})
		}
	}
	return holders
}

func (f *Frontier) firstPiece(s *source, z *zone, keys region.Range) (region.Range, piece, bool) {
	for ; z != nil && keys.EndsAfter(z.key); z = z.next {
		if _, has := slices.BinarySearch(z.sources, s.slot); !has {
			continue
		}
		for part, p := range f.pieces.Pieces(keymap.Clip(z.keys(), keys)) {
			if p.source == s.slot {
				return part, p, true
			}
		}
	}
	return region.Range{}, piece{}, false
}
