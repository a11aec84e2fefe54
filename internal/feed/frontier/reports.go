package frontier

import (
	"slices"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// A leader's report may reach the map though its offer cannot reach this server. So a report is a claim too, which the
// map makes for its leader. It stops the keys on any other store, until the map, asked afterwards, names one.

// Reported takes in regions that have changed in the map. Call it for all of them, in the map's order.
func (f *Frontier) Reported(regions ...region.Region) {
	for r := range warmly(f, regions, func(r *region.Region) []byte { return r.Range.Start }) {
		f.report(r, true)
	}
}

// MissedReports says that some calls of Reported were left out. Then pass every region of the Attached keys to Listed.
func (f *Frontier) MissedReports() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.missedIn = f.reports.Add(1)
}

// Attached returns ranges, in order, that cover the keys which have had a store.
func (f *Frontier) Attached() (ranges []region.Range) {
	joins := false
	for z, keys := range f.zonesIn(region.Range{}) {
		some := z.sources.any(func(slot uint32) bool { return slot > unclaimed })
		if some && joins {
			ranges[len(ranges)-1].End = keys.End
		} else if some {
			ranges = append(ranges, keys)
		}
		joins = some
	}
	return ranges
}

// Listed is Reported for a region of a listing, which may be older than a change that has been heard.
func (f *Frontier) Listed(r *region.Region) { f.report(r, false) }

func (f *Frontier) report(r *region.Region, newest bool) {
	claim := report{word: wordOf(r), number: f.reports.Add(1), heard: f.newest.get()}
	// Keys that have had no store go by the map in any case. A claim matters only to an answer that is under way.
	forUnclaimed := newest && f.RegionBytes()+f.claimBytes.Load() <= f.pieceLimit.Load()
	if newest && !forUnclaimed {
		f.droppedIn.Store(claim.number)
	}
	if newest && f.sources.listed.Load() {
		f.mu.RLock()
		f.leaveOut(r.Leader, r.Range)
		f.mu.RUnlock()
	}
	var room [4]standing
	for z, keys := range f.zonesIn(r.Range) {
		if newest || !z.lists(keys, r.Leader) {
			z.unlist(keys)
		}
		found := room[:0]
		for part, p := range z.pieces.Pieces(keys) {
			found = append(found, standing{keys: part, piece: p})
		}
		for _, at := range found {
			switch had := f.sources.at(at.source); {
			case at.source == stopped, had.slot == unclaimed && !forUnclaimed:
			case had.store == r.Leader && had.wake != nil && !z.reportsAnother(at.keys, r.Leader):
				z.raiseRank(at, claim.rank)
			case had.slot != unclaimed && !f.hasRoomForReports():
				z.overrule(at.keys, had, claim.number)
			default:
				z.addReport(&at, claim, newest)
				had.challenge(at.keys)
			}
		}
	}
}

// raiseRank is for keys that the map names their own store for. The pieces of a merge then join. It cuts none.
func (z *zone) raiseRank(at standing, reported storewire.Rank) {
	if rank := z.rankOf(at.piece); rank.IsKnown() && reported.Above(rank) && z.pieces.Around(at.keys).Equal(at.keys) {
		at.rank = z.keep(reported)
		z.pieces.Set(at.keys, at.piece)
	}
}

// report is the map's word in a claim, and its number among those heard.
type report struct {
	word
	number uint64
	// heard is the newest tick of any store when the map was first heard to name its leader.
	heard region.Timestamp
	// supplants says that it came after the keys' store had them, though it does not outrank that.
	supplants bool
	// afterAnother says that it has replaced another store's.
	afterAnother bool
	// earlier has the words that it replaced, whose stores' answers may still be under way.
	earlier *words
}

// words are in the map's order. They are replaced, never changed.
type words []heardWord

type heardWord struct {
	word
	heard region.Timestamp
}

// maxEarlier bounds the memory of a report. Keys that move more often within one lookup need proof of their handovers.
const maxEarlier = 32

func (w *words) all() words {
	if w == nil {
		return nil
	}
	return *w
}

// history returns the latest words, through the report's own, that outrank the keys' last store.
func (r report) history(above storewire.Rank) *words {
	if !above.IsKnown() || !r.rank.Above(above) {
		return nil
	}
	all := slices.DeleteFunc(slices.Clone(r.earlier.all()), func(w heardWord) bool { return !w.rank.Above(above) || w.word == r.word })
	return new(append(all[max(len(all)+1-maxEarlier, 0):], heardWord{r.word, r.heard}))
}

// hasNamed reports whether the map has said so, in this report or one that it replaced.
func (r report) hasNamed(w word) bool {
	return r.word == w || slices.ContainsFunc(r.earlier.all(), func(e heardWord) bool { return e.word == w })
}

func (r report) namesAnother(store uint64) bool { return r.leader != 0 && r.leader != store }

// mayHaveWritten reports whether, after a store and before a timestamp, the map had named another, besides some givers.
func (r report) mayHaveWritten(after uint64, through region.Timestamp, besides *givers) bool {
	for _, w := range slices.Backward(append(slices.Clip(r.earlier.all()), heardWord{r.word, r.heard})) {
		if w.leader == after || w.leader == 0 {
			break
		}
		if w.heard < through && besides.index(w.leader) < 0 {
			return true
		}
	}
	return false
}

// reportsAnother reports whether the map claims any of some keys for another store.
func (z *zone) reportsAnother(keys region.Range, store uint64) bool {
	for _, claims := range z.claims.Pieces(keys) {
		if claims.report().namesAnother(store) {
			return true
		}
	}
	return false
}

func (z *zone) addReport(at *standing, claim report, replace bool) {
	// A merge keeps no history, or its stretches would never join.
	first, _ := firstPiece(z.claims, at.keys)
	whole := first.Equal(at.keys)
	hadRank := z.rankOf(at.piece)
	claim.supplants = !claim.rank.Above(hadRank)
	z.editClaims(at.keys, func(all *claims) {
		old := all.mapped
		if !replace && old.number != 0 {
			return
		}
		if all.mapped = claim; old.leader == claim.leader {
			all.mapped.heard, all.mapped.afterAnother = old.heard, old.afterAnother
		} else {
			all.mapped.afterAnother = old.leader != 0
		}
		if whole {
			all.mapped.earlier = old.history(hadRank)
		}
	})
}

// Keys that wait for the map wait for a report, which may be late or lost. So the next scan of a store that the map has not
// named asks it to report them again. That gives it no say that its next heartbeat would not, and weighs in no choice here.

// unmappedIn returns what the store's claim to the keys in hand is to have.
func (a *attaching) unmappedIn() uint64 {
	if !a.asked || a.isNamed() {
		return 0
	}
	return a.scan.reports + 1
}

// owesReport says whether to ask. It is false once the report has been heard, as most are within a tick.
func (s *Stream) owesReport(claims *claims) bool {
	in, reported := claims.of(s.store).unmappedIn, claims.report()
	return in != 0 && (reported.leader != s.store || reported.number < in) && s.abilities.Has(storewire.CanReportAgain)
}
