package frontier

import "quarry.example/quarry/region"

// Offers and reports come faster in a large takeover than keys are attached. The more memory that backlog takes, the less is kept
// of each, which costs time later and is as safe.
//
//   - Past a quarter of the room for wanted ranges, no request is prepared. Past all of it, heirs list what they own.
//   - Past the room for claims, a report only leaves its keys overruled: they stop, and go by the map alone.
//   - Past claimShares times that, the claims of stores become vague.

const (
	claimShares = 3
	// leastOfferRoom has a few of the longest ranges.
	leastOfferRoom = 256 << 10
)

// LimitBacklog sets the room. Keys that wait to be attached take up to about four times that.
// Without it each store has offerRoom, and nothing bounds their sum.
func (f *Frontier) LimitBacklog(room int64) {
	f.backlogRoom.Store(room)
	f.mostOfAStore.Store(room)
}

func (f *Frontier) hasRoomForReports() bool { return f.claimBytes.Load() < f.backlogRoom.Load() }
func (f *Frontier) hasRoomToPrepare() bool  { return f.wantedBytes.Load() < f.backlogRoom.Load()/4 }

// The next four are for a caller that shares the frontier's lock.

func (f *Frontier) wantedRoom() int { return f.storeRoom(f.wantedBytes.Load(), 1) }
func (f *Frontier) claimRoom() int  { return f.storeRoom(f.claimBytes.Load(), claimShares) }

// listRoom is for one answer, and for the ranges that a store has listed.
func (f *Frontier) listRoom() int { return min(f.wantedRoom(), f.claimRoom(), offerRoom) / 4 }

// storeRoom returns what each store may take, while all have taken so much of some rooms: as much as it leaves free.
func (f *Frontier) storeRoom(taken, rooms int64) int {
	room := f.backlogRoom.Load()
	if free := rooms*room - taken; free > 0 {
		return int(max(min(free, f.mostOfAStore.Load()), offerRoom))
	}
	return min(max(int(room)/max(len(f.streams), 1), leastOfferRoom), offerRoom)
}

// overrule is addReport without memory, for some of one piece. It marks all of that, and so has its source look at all of it.
func (z *zone) overrule(keys region.Range, had *source, number uint64) {
	z.overruledIn, keys = max(z.overruledIn, number), z.pieces.Around(keys)
	z.pieces.Update(keys, func(p piece) piece {
		p.naming = overruled
		return p
	})
	had.challenge(keys)
}

// overruledOn returns those of a source's keys that are.
func (z *zone) overruledOn(keys region.Range, s *source) (found []standing) {
	if z.overruled == 0 {
		return nil
	}
	for part, p := range z.pieces.Pieces(keys) {
		if p.naming == overruled && z.isOf(p, s) {
			found = append(found, standing{keys: part, piece: p})
		}
	}
	return found
}
