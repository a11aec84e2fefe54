package frontier

import (
	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// A store is full once its holds take takenPerFree times what all stores have left free of holdRoom. So whatever it takes,
// it leaves room for those that take less. A full store may add only spareHoldBytes more. Keys that would pass that
// stand still, and are attached again when their holds fit.
const holdRoom, takenPerFree, spareHoldBytes = 160 << 20, 4, 32 << 10

// fullness is what a full store's holds take, and the least that they have taken since it became full.
type fullness struct{ taken, least int }

// findFullStores is a step of Advance.
func (f *Frontier) findFullStores() {
	total := int(f.holdBytes.Load())
	limit := takenPerFree * (holdRoom - total)
	if total < limit {
		f.fullStores.Store(nil)
		return
	}
	taken, full := map[uint64]int{}, map[uint64]*fullness{}
	for _, z := range f.ordered {
		if z.holdBytes > 0 && z.holdShares == nil {
			z.holdShares = z.holdBytesByStore()
		}
		for store, bytes := range z.holdShares {
			taken[store] += bytes
		}
	}
	for store, bytes := range taken {
		if bytes >= limit {
			full[store] = &fullness{bytes, bytes}
			if last := f.fullnessOf(store); last != nil {
				full[store].least = min(bytes, last.least)
			}
		}
	}
	f.fullStores.Store(&full)
}

// fullnessOf returns nil unless the store is full.
func (f *Frontier) fullnessOf(store uint64) *fullness {
	if full := f.fullStores.Load(); full != nil {
		return (*full)[store]
	}
	return nil
}

// holdBytesByStore locks the zone, and visits only those of its pieces that have holds.
func (z *zone) holdBytesByStore() map[uint64]int {
	z.mu.Lock()
	defer z.mu.Unlock()
	shares := map[uint64]int{}
	for rest, more := z.keys, true; more && z.holds.Lowest(rest) != never; {
		for hold := range z.holds.In(rest) {
			rest.Start = []byte(hold.Key)
			break
		}
		keys, p := firstPiece(z.pieces, rest)
		holds := z.holds.Cut(keys)
		shares[z.frontier.sources.at(p.source).store] += holds.Bytes()
		z.holds.Paste(keys.Start, holds)
		rest, more = after(rest, keys)
	}
	return shares
}

// admitHolds reports whether the store's holds may grow by so many bytes, and if so counts them.
func (s *Stream) admitHolds(bytes int) bool {
	full := s.frontier.fullnessOf(s.store)
	// Holds that have left with their keys get no Unhold, and show only in the next count.
	if full != nil && full != s.counted {
		s.spareUsed, s.counted = min(s.spareUsed, full.taken-full.least), full
	}
	switch {
	case full == nil:
		s.spareUsed = 0
	case bytes > 0 && s.spareUsed+bytes > spareHoldBytes:
		return false
	default:
		s.spareUsed = max(s.spareUsed+bytes, 0)
	}
	return true
}

// hasRoomForHolds reports whether some keys' holds could be replaced by all those of the part in hand.
func (a *attaching) hasRoomForHolds(z *zone, keys region.Range) bool {
	if a.frontier.fullnessOf(a.store) == nil {
		return true
	}
	old := z.holds.Cut(keys)
	grown := -old.Bytes()
	z.holds.Paste(keys.Start, old)
	for _, hold := range within(keys, a.part.Holds, keyOfHold) {
		grown += holdtree.BytesOf(len(hold.Key))
	}
	a.admitHolds(0) // That brings spareUsed up to date.
	return grown <= 0 || a.spareUsed+grown <= spareHoldBytes
}

func keyOfHold(hold *holdtree.Hold) []byte { return []byte(hold.Key) }

// admitEvent is admitHolds for a Hold or Unhold.
func (s *Stream) admitEvent(z *zone, event *storewire.Event) bool {
	bytes := holdtree.BytesOf(len(event.Key))
	switch _, held := z.holds.Get(event.Key, event.Txn); {
	case held == (event.Kind == storewire.Hold):
		return true
	case held:
		return s.admitHolds(-bytes)
	default:
		return s.admitHolds(bytes)
	}
}

// shed stops the piece that has a key, for want of room for its hold.
func (s *Stream) shed(key []byte) {
	z := s.frontier.lockZone(key)
	defer z.mu.Unlock()
	keys := z.pieceAround(key)
	s.postpone(keys)
	z.addClaim(keys, claimant{source: s.source, rank: z.rankOf(z.pieces.At(key)), answered: true})
	s.halt(z, keys, TooManyWrites)
}
