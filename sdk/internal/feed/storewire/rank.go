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
)

// WithRanks is the Through of a scan to attach keys that asks for their ranks. A store that has none ignores it. It is
// in the scan and not in the greeting, since a relay passes on the scans of servers of any release.
const WithRanks region.Timestamp = math.MaxUint64

// RankOf returns 0 if there is no term, or a number does not fit.
func RankOf(epoch region.Epoch, term uint64) Rank {
	if term == 0 || epoch.Version == 0 || epoch.Version > uint64(MaxRank)>>(2*rankBits) || max(epoch.ConfVer, term) >= 1<<rankBits {
		return 0
	}
	return Rank(epoch.Version<<(2*rankBits) | epoch.ConfVer<<rankBits | term)
}

// Succeeds reports whether r may be that of an heir to the owner at another rank. A store can raise
// its regions' versions by itself, so that takes a later term.
func (r Rank) Succeeds(other Rank) bool {
	const terms = 1<<rankBits - 1
	return other != 0 && r > other && r&terms > other&terms
}
