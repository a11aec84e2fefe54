package storewire

import (
	"math"

	"quarry.example/quarry/region"
)

// Rank orders the owners that a key has had, as the map orders their reports. 0 says nothing.
type Rank uint64

// A rank has 23 bits for a region's version, and then rankBits each for its conf_ver and its term.
const (
	MaxRank  Rank = math.MaxInt64
	rankBits      = 20
	terms         = 1<<rankBits - 1
)

// WithRanks is the Through of a scan to attach keys that asks for their ranks, and WithPromises for their
// Proof too. A store ignores one that it does not know. They are in the scan and not in the greeting, since a relay
// passes on the scans of servers of any release.
const (
	WithRanks    region.Timestamp = math.MaxUint64
	WithPromises region.Timestamp = math.MaxUint64 - 1
)

// RankOf returns 0 if there is no term or version. A number that does not fit is as high as can be, and so are those after it.
func RankOf(epoch region.Epoch, term uint64) Rank {
	switch {
	case term == 0 || epoch.Version == 0:
		return 0
	case epoch.Version > uint64(MaxRank)>>(2*rankBits):
		return MaxRank
	case epoch.ConfVer > terms:
		term = terms
	}
	return Rank(epoch.Version<<(2*rankBits) | min(epoch.ConfVer, terms)<<rankBits | min(term, terms))
}

// Succeeds reports whether r is that of an heir to the owner at another rank. A store can raise
// its regions' versions by itself, so that takes a later term.
func (r Rank) Succeeds(other Rank) bool { return other != 0 && r > other && r&terms > other&terms }

// SameTerm reports whether two ranks have one term.
func (r Rank) SameTerm(other Rank) bool { return r&terms == other&terms }

// MayFollow reports whether the map might take a report at r in place of one at another rank. An heir need not have a
// later term: its region may be another.
func (r Rank) MayFollow(other Rank) bool {
	return other != 0 && (r > other || r == other && r&terms == terms)
}
