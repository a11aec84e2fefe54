package frontier

import (
	"bytes"
	"cmp"
	"iter"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

const (
	// zonePieces is the size past which a zone is split, which bounds each hold of its lock.
	zonePieces = 4096
	// tidyPieces is how many pieces one Advance tidies, on average. A move leaves about two to tidy.
	tidyPieces = 256
)

// zoning cuts the keyspace into zones: at both ends of every watch, and wherever one grows too large.
// Only Advance changes the cuts.
type zoning struct {
	directoryMu sync.RWMutex
	directory   *keymap.Map[*zone]
	// touched are the zones whose view is out of date, or that are too large.
	touchedMu sync.Mutex
	touched   []*zone
	// tidied is the zone at which tidy goes on, once it has the credit.
	tidied     *zone
	tidyCredit int
}

// zone is one part of the frontier. It counts each source's pieces, so a watch's timestamp follows from
// the sources' ticks without a look at any piece.
type zone struct {
	view
	frontier *Frontier
	// lane is the Lane for offers of its keys.
	lane atomic.Int32

	mu   sync.Mutex
	keys region.Range
	// pieces is nil once the zone has been merged into another.
	pieces *keymap.Map[piece]
	claims *keymap.Map[*claims]
	givers *keymap.Map[*givers]
	// longRanks has those of the pieces, and some that they have had.
	longRanks map[keptRank]storewire.Rank
	// given counts the stretches that have any.
	given int
	holds holdtree.Tree
	// sources counts each one's pieces, and size those of all. changed has the slots that have come or gone since the view was made.
	sources tally
	changed []uint32
	size    int
	// overruled counts the pieces that are, and overruledIn is the number of the last report that made any so.
	overruled   int
	overruledIn uint64
	// grown is by how many bytes its pieces have grown, since any moment.
	grown   int
	touched bool

	// The rest belongs to Advance. watches is how many begin or end where the zone begins, and index is
	// its place in key order.
	previous, next *zone
	watches, index int
	// watched says that a watch covers it.
	watched bool
}

// lockZone returns the zone that has key, locked.
func (f *Frontier) lockZone(key []byte) *zone {
	for {
		f.directoryMu.RLock()
		z := f.directory.At(key)
		f.directoryMu.RUnlock()
		if z.mu.Lock(); z.pieces != nil && z.keys.EndsAfter(key) {
			return z
		}
		z.mu.Unlock()
	}
}

// zonesIn yields in order the zones that overlap keys, each locked and with its share of them.
func (f *Frontier) zonesIn(keys region.Range) iter.Seq2[*zone, region.Range] {
	return func(yield func(*zone, region.Range) bool) {
		for more := true; more; {
			z := f.lockZone(keys.Start)
			share := keymap.Clip(keys, z.keys)
			keys, more = after(keys, share)
			more = yield(z, share) && more
			z.mu.Unlock()
		}
	}
}

// touch is for a caller that has locked the zone, as are its other methods.
func (z *zone) touch() {
	if f := z.frontier; !z.touched {
		f.touchedMu.Lock()
		defer f.touchedMu.Unlock()
		z.touched, f.touched = true, append(f.touched, z)
	}
}

func (z *zone) cutHolds(keys region.Range) holdtree.Tree {
	z.touch()
	return z.holds.Cut(keys)
}

// count keeps the counts current as pieces come and go.
func (z *zone) count(p piece, delta, bytes, _ int) {
	if bytes != 0 {
		z.grown += bytes
		z.frontier.pieceBytes.Add(int64(bytes))
	}
	if p.naming == overruled {
		z.overruled += delta
	}
	if z.size += delta; z.size > zonePieces {
		z.touch()
	}
	z.countFor(p.source, int32(delta))
}

func (z *zone) countFor(slot uint32, pieces int32) {
	if z.sources.add(slot, pieces) {
		z.changed = append(z.changed, slot)
		z.touch()
		z.frontier.sources.holder(slot).zones.Add(int32(cmp.Compare(pieces, 0)))
	}
}

// refill replaces all the pieces, and does for them what count does for one. None may be overruled. counts has a zero for each of their slots.
func (z *zone) refill(starts [][]byte, pieces []piece, counts []int32) {
	z.frontier.pieceBytes.Add(int64(z.pieces.Refill(starts, pieces)))
	slots := 0
	for _, p := range pieces {
		if counts[p.source]++; counts[p.source] == 1 {
			slots++
		}
	}
	old := z.sources
	z.size, z.sources, z.overruled = len(pieces), tally{}, 0
	z.sources.rebuild(slots)
	for slot, count := range counts {
		if count > 0 {
			z.countFor(uint32(slot), count)
		}
	}
	for slot := range old.all() {
		z.changed = append(z.changed, slot)
		z.frontier.sources.holder(slot).zones.Add(-1)
	}
}

// standing is how far some keys have been captured: every change at or before stood has been
// delivered, or need not be. unheld is where they would stand if they had no holds.
type standing struct {
	keys region.Range
	piece
	stood, unheld region.Timestamp
}

// standings cuts keys into stretches that each stand at one timestamp, and puts them in room. It stops
// soon after limit of them. Holds at or past exactBelow count as being at it, which nearly always spares a
// search of them for each piece.
func (z *zone) standings(room []standing, keys region.Range, exactBelow region.Timestamp, limit int) []standing {
	found, held := room[:0], z.holds.Lowest(keys)
	for part, p := range z.pieces.Pieces(keys) {
		tick := z.frontier.sources.at(p.source).tick.get()
		if free := (standing{part, p, max(p.floor, min(tick, held)), max(p.floor, tick)}); held >= min(tick, exactBelow) {
			found = append(found, free)
		} else {
			found = z.appendAroundHolds(found, free, tick, limit)
		}
		if len(found) >= limit {
			break
		}
	}
	return found
}

func (z *zone) appendAroundHolds(found []standing, rest standing, tick region.Timestamp, limit int) []standing {
	rest.stood = rest.unheld
	for hold := range z.holds.Before(rest.keys, tick) {
		point := keymap.Point([]byte(hold.Key))
		switch order := bytes.Compare(rest.keys.Start, point.Start); {
		case order > 0:
			continue // another transaction on the same key
		case order < 0:
			found = append(found, standing{region.Range{Start: rest.keys.Start, End: point.Start}, rest.piece, rest.unheld, rest.unheld})
		}
		found = append(found, standing{point, rest.piece, max(rest.floor, z.holds.Lowest(point)), rest.unheld})
		if rest.keys.Start = point.End; !rest.keys.EndsAfter(point.End) || len(found) >= limit {
			return found
		}
	}
	return append(found, rest)
}

// cut returns the zone that begins at key, which it makes if there is none.
func (f *Frontier) cut(key []byte) *zone {
	left := f.lockZone(key)
	defer left.mu.Unlock()
	if bytes.Equal(left.keys.Start, key) {
		return left
	}
	right := &zone{frontier: f, view: view{lowest: never}, keys: region.Range{Start: bytes.Clone(key), End: left.keys.End}, previous: left, next: left.next}
	right.mu.Lock()
	defer right.mu.Unlock()
	if left.next = right; right.next != nil {
		right.next.previous = right
	}
	right.pieces, right.holds, left.keys.End = left.pieces.Split(key, right.count), left.cutHolds(right.keys), right.keys.Start
	right.claims = left.claims.Split(key, f.countClaims)
	right.givers = left.givers.Split(key, right.countGivers)
	ranks := left.takeLongRanks()
	left.addLongRanks(left.usedRanks(ranks))
	right.addLongRanks(right.usedRanks(ranks))
	right.overruledIn = left.overruledIn
	right.lane.Store(left.lane.Load())
	f.file(right.keys, right)
	f.spent += right.size
	return right
}

// mergeIfSmall makes a zone part of the one before it, unless a watch ends between them or they
// have more than limit pieces.
func (f *Frontier) mergeIfSmall(right *zone, limit int) {
	left := right.previous
	if left == nil || right.watches > 0 {
		return
	}
	left.mu.Lock()
	defer left.mu.Unlock()
	right.mu.Lock()
	defer right.mu.Unlock()
	if left.size+right.size > limit {
		return
	}
	f.spent += right.size
	left.pieces.Join(right.pieces)
	left.claims.Join(right.claims)
	left.givers.Join(right.givers)
	left.addLongRanks(right.takeLongRanks())
	left.holds.Paste(right.keys.Start, right.cutHolds(right.keys))
	left.overruledIn = max(left.overruledIn, right.overruledIn)
	left.touch()
	if left.keys.End, left.next, right.pieces = right.keys.End, right.next, nil; left.next != nil {
		left.next.previous = left
	}
	if f.file(right.keys, left); f.tidied == right {
		f.tidied = left
	}
}

func (f *Frontier) file(keys region.Range, z *zone) {
	f.directoryMu.Lock()
	defer f.directoryMu.Unlock()
	f.directory.Set(keys, z)
	f.reordered = true
}

// splitIfLarge halves a zone until no part is too large.
func (f *Frontier) splitIfLarge(z *zone) {
	var middle []byte
	if z.mu.Lock(); z.size > zonePieces {
		left := z.size / 2
		for part := range z.pieces.Pieces(z.keys) {
			if middle, left = part.Start, left-1; left < 0 {
				break
			}
		}
	}
	if z.mu.Unlock(); middle != nil {
		f.splitIfLarge(f.cut(middle))
		f.splitIfLarge(z)
	}
}

// tidy clears the floors that their sources have passed, which lets neighbours join. Otherwise
// every boundary that a region ever had would be kept. It also frees the slots of tickets whose keys have been attached.
func (f *Frontier) tidy() {
	for f.tidyCredit += tidyPieces; f.tidyCredit > 0; {
		z := f.tidied
		z.mu.Lock()
		z.tidy()
		f.tidyCredit -= z.size + 4
		z.mu.Unlock()
		if f.tidied = z.next; z.next == nil {
			f.tidied, f.tidyCredit = f.directory.At(nil), min(f.tidyCredit, 0)
		}
		f.mergeIfSmall(z, zonePieces/4)
	}
}

func (z *zone) tidy() {
	var untidy []standing
	for keys, p := range z.pieces.Pieces(z.keys) {
		s, tidied := z.frontier.sources.at(p.source), p
		if s.slot != unclaimed && !s.retired.Load() {
			tidied.source = s.slot
		}
		if tidied.floor = z.neededFloor(keys, p.floor, s); tidied != p {
			untidy = append(untidy, standing{keys: keys, piece: tidied})
		}
	}
	for _, at := range untidy {
		z.pieces.Set(at.keys, at.piece)
	}
}

// neededFloor returns 0 for a floor that keys have passed on a source. Otherwise each open write would keep two borders.
func (z *zone) neededFloor(keys region.Range, floor region.Timestamp, s *source) region.Timestamp {
	if floor == 0 || floor <= s.tick.get() && floor <= z.holds.Lowest(keys) {
		return 0
	}
	return floor
}
