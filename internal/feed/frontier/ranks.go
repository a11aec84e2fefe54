package frontier

import (
	"hash/maphash"
	"maps"
	"slices"

	"quarry.example/quarry/internal/changefeed/storewire"
)

// keptRank is a piece's rank, in a third of the memory. Nearly always it is a storewire.ShortRank. A rank that does not
// fit in that is in its zone's longRanks, under its hash, so that equal ranks are equal in any zone.
type keptRank uint64

const (
	hashedRank = keptRank(storewire.MaxShortRank) + 1
	// longRankBytes is about what an entry of longRanks takes.
	longRankBytes = 64
)

var rankSeed = maphash.MakeSeed()

// keep returns a rank for one of the zone's pieces. It is good until the zone is unlocked.
func (z *zone) keep(rank storewire.Rank) keptRank {
	if short := rank.Short(); short.Rank() == rank {
		return keptRank(short)
	}
	kept := keptRank(maphash.Comparable(rankSeed, rank)) | hashedRank
	if _, has := z.longRanks[kept]; !has {
		z.addLongRanks(map[keptRank]storewire.Rank{kept: rank})
	}
	return kept
}

func (z *zone) rankOf(p piece) storewire.Rank {
	if p.rank < hashedRank {
		return storewire.ShortRank(p.rank).Rank()
	}
	return z.longRanks[p.rank]
}

func (z *zone) addLongRanks(more map[keptRank]storewire.Rank) {
	if len(more) == 0 {
		return
	}
	if z.longRanks == nil {
		z.longRanks = map[keptRank]storewire.Rank{}
	}
	before := len(z.longRanks)
	maps.Copy(z.longRanks, more)
	z.frontier.pieceBytes.Add(int64(len(z.longRanks)-before) * longRankBytes)
	if z.hasStaleRanks() {
		z.touch()
	}
}

// hasStaleRanks reports whether so many are unused that it pays to look for them.
func (z *zone) hasStaleRanks() bool { return len(z.longRanks) > z.size+z.size/4 }

// usedRanks returns those of some long ranks that the zone's pieces have.
func (z *zone) usedRanks(all map[keptRank]storewire.Rank) map[keptRank]storewire.Rank {
	if len(all) == 0 {
		return nil
	}
	used := map[keptRank]storewire.Rank{}
	for _, p := range z.pieces.Pieces(z.keys) {
		if p.rank >= hashedRank {
			used[p.rank] = all[p.rank]
		}
	}
	return used
}

func (z *zone) takeLongRanks() (all map[keptRank]storewire.Rank) {
	all, z.longRanks = z.longRanks, nil
	z.frontier.pieceBytes.Add(-int64(len(all)) * longRankBytes)
	return all
}

// hasCutRanks reports whether the store would have said more of its ranks if it had been asked to.
func hasCutRanks(scan *Scan) bool {
	return scan.Through != storewire.WithWholeRanks && scan.answer.Abilities.Has(storewire.CanRankWhole) &&
		slices.ContainsFunc(scan.answer.Parts, func(part storewire.Part) bool { return part.Rank.IsCut() })
}
