package holdings

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"slices"

	"quarry.example/quarry/region"
)

// Earlier is a folder from before stores kept claims.
type Earlier struct {
	// Cluster is 0 if the folder does not say.
	Store, Cluster, RegionID uint64
	Timestamp, Discarded     region.Timestamp
	Regions                  []EarlierRegion
	// Taken has the ID and term of each region that the store has ever taken.
	Taken []region.Region
}

// EarlierRegion is a region that the store led, or had released.
type EarlierRegion struct {
	region.Region
	Horizons []Horizon
	// Leaving says that it has been released to its Leader.
	Leaving bool
	// Outdated has no effect, since no region of such a folder is served before a survey.
	Outdated bool
}

// earlierMove returns an ID that both ends of a move agree on. If two moves share it, the second's data becomes a spare.
func earlierMove(r *region.Region) uint64 {
	hash := fnv.New64a()
	hash.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.ID), r.Term))
	return hash.Sum64()
}

// Import returns the folder with claims, and the receipts that its first save must have.
func (e *Earlier) Import() (l Ledger, receipts []uint64) {
	l.Folder = Folder{Store: e.Store, Cluster: e.Cluster, Home: e.Cluster, RegionID: e.RegionID, Discarded: e.Discarded}
	for _, r := range e.Regions {
		c := &Claim{Region: r.Region, State: Owned, Horizons: horizonsOf(r.Range, e.Discarded, r.Horizons)}
		if r.Leaving {
			c.State, c.Move = Leaving, earlierMove(&r.Region)
		}
		l.Claims, l.RegionID = append(l.Claims, c), max(l.RegionID, r.ID)
	}
	slices.SortFunc(l.Claims, func(a, b *Claim) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	for i := range e.Taken {
		receipts = append(receipts, earlierMove(&e.Taken[i]))
	}
	return l, receipts
}

// doubtEarlier is for a folder that has saved no plan. Its claims are from a release that kept no marks, so nothing shows
// that it is no old copy. Only a survey in which the operator accepts that brings its keys back.
func (l Ledger) doubtEarlier() Ledger {
	return l.each(func(c *Claim) *Claim {
		if c.State == Spare || c.State == Doubted {
			return c
		}
		return &Claim{Region: c.Region, State: Doubted, Move: c.Move, Horizons: c.Horizons}
	})
}
