package frontier

import (
	"cmp"
	"slices"
	"sort"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/keymap"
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
	// Disputed keys are claimed by more than one store, in an offer or a report, and go on only as far as the map confirms.
	Disputed
	// NoMemory keys cannot be attached within the Limit.
	NoMemory
	// Replaced keys are those for which the map names another store than theirs, or has a gap.
	Replaced
	// TooManyWrites keys have more open writes than there is room for.
	TooManyWrites
	// NoMap keys wait, as all do, for the feed server to hear the map again.
	NoMap
)

// String returns the cause in words.
func (c Cause) String() string {
	return [...]string{
		"waiting for the store's tick", "open transaction", "in transit", "store unreachable", "no store", "catching up",
		"offered by two stores", feedwire.CauseNoMemory, "the map does not name the store", "too many open writes", feedwire.CauseNoMap,
	}[c]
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
func (f *Frontier) Holders(keys region.Range, limit int) (holders []Holder) {
	// Nothing at or past bound can be among them.
	bound, seen := never, map[*source]bool{f.sources.at(stopped): true}
	add := func(h Holder) {
		i := sort.Search(len(holders), func(i int) bool { return holders[i].Resolved > h.Resolved })
		if holders = slices.Insert(holders, i, h); len(holders) >= limit {
			holders, bound = holders[:limit], holders[max(limit-1, 0)].Resolved
		}
	}
	isNew := func(slot uint32) bool { return !seen[f.sources.at(slot)] && f.sources.at(slot).tick.get() < bound }
	for z, keys := range f.zonesIn(keys) {
		lowest := z.holds.Lowest(keys)
		for hold := range z.holds.Before(keys, bound) {
			if bound <= lowest {
				break
			}
			if hold.After >= bound {
				continue
			}
			point := keymap.Point([]byte(hold.Key))
			if s := f.sources.at(z.pieces.At(point.Start).source); hold.After < s.tick.get() {
				add(Holder{OpenWrite, hold.After, point, s.store, hold.Txn})
			}
		}
		if !z.sources.any(isNew) {
			continue
		}
		for part, p := range z.pieces.Pieces(keys) {
			if s := f.sources.at(p.source); isNew(p.source) {
				seen[s] = true
				add(Holder{Cause: z.causeOf(s, part.Start), Resolved: cmp.Or(s.tick.get(), p.floor), Keys: part.Clone(), Store: s.store})
			}
		}
	}
	return holders
}

// causeOf returns why a key of a source stands where it does.
func (z *zone) causeOf(s *source, key []byte) Cause {
	switch claims := z.claims.At(key); {
	case s.cause() == Ticking && z.frontier.LacksMap():
		return NoMap
	case s.cause() == Unclaimed && z.frontier.Full(), s.cause() == InTransit && z.frontier.mayBeOverdrawn():
		return NoMemory
	case s.cause() == Unclaimed && len(claims.all()) > 1:
		return Disputed
	case s.cause() == Disputed && (claims.report().namesAnother(s.store) || z.pieces.At(key).naming == overruled):
		return Replaced
	default:
		return s.cause()
	}
}

// Owners returns the first stretches of keys, up to limit, each with the store that it is attached to as its Leader.
// Keys that are in transit, have had no store or are not captured are gaps, and the first kind have a Term. Stores
// do not know their regions' IDs, so the others all have ID 1. Disputed keys are a gap until they have come through a timestamp,
// and so are all while the frontier LacksMap.
func (f *Frontier) Owners(keys region.Range, through region.Timestamp, limit int) (spans []region.Span) {
	lacksMap := f.LacksMap()
	for z, keys := range f.zonesIn(keys) {
		for part, p := range z.pieces.Pieces(keys) {
			s := f.sources.at(p.source)
			owner := region.Region{ID: min(s.store, 1), Range: part, Leader: s.store}
			if s.cause() == InTransit || s.cause() == Replaced && s.tick.get() < through {
				owner = region.Region{Range: part, Term: 1}
			} else if (s.cause() == Disputed || lacksMap) && s.tick.get() < through {
				owner = region.Region{Range: part}
			}
			switch n := len(spans); {
			case n > 0 && spans[n-1].Leader == owner.Leader && spans[n-1].Term == owner.Term:
				spans[n-1].Range.End = part.End
			case n == limit:
				return spans
			default:
				spans = append(spans, region.Span{Region: owner})
			}
		}
	}
	return spans
}
