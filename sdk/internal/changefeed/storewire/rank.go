package storewire

import (
	"cmp"
	"math"

	"quarry.example/quarry/region"
)

// Rank orders the owners that a key has had, as the map orders their reports. The zero value says nothing.
type Rank struct{ version, confVer, term uint64 }

// WithRanks is the Through of a scan to attach keys that asks for their ShortRank, WithPromises for their Proof too, and
// WithWholeRanks for that and their Rank. A store ignores one that it does not know. They are in the scan and not in
// the greeting, since a relay passes on the scans of servers of any release.
const (
	WithRanks      region.Timestamp = math.MaxUint64
	WithPromises   region.Timestamp = math.MaxUint64 - 1
	WithWholeRanks region.Timestamp = math.MaxUint64 - 3
)

// RankOf returns the zero value if there is no term or version.
func RankOf(epoch region.Epoch, term uint64) Rank {
	if term == 0 || epoch.Version == 0 {
		return Rank{}
	}
	return Rank{epoch.Version, epoch.ConfVer, term}
}

// ShortRank has 23 bits for a region's version, and then 20 each for its conf_ver and its term.
// A number that does not fit is as high as can be, and so are those after it.
type ShortRank uint64

// MaxShortRank is the highest.
const MaxShortRank ShortRank = math.MaxInt64

const (
	shortBits = 20
	shortMost = 1<<shortBits - 1
	// tooLong stands in a Rank for a number that did not fit.
	tooLong = math.MaxUint64
)

// Short returns as much of r as fits.
func (r Rank) Short() ShortRank {
	switch {
	case r.version > uint64(MaxShortRank)>>(2*shortBits):
		return MaxShortRank
	case r.confVer > shortMost:
		r.term = shortMost
	}
	return ShortRank(r.version<<(2*shortBits) | min(r.confVer, shortMost)<<shortBits | min(r.term, shortMost))
}

// Rank returns what is known of the whole.
func (s ShortRank) Rank() Rank {
	r := Rank{uint64(s) >> (2 * shortBits), uint64(s) >> shortBits & shortMost, uint64(s) & shortMost}
	switch {
	case r.term < shortMost:
		return r
	case s == MaxShortRank:
		return Rank{tooLong, tooLong, tooLong}
	case r.confVer == shortMost:
		return Rank{r.version, tooLong, tooLong}
	default:
		return Rank{r.version, r.confVer, tooLong}
	}
}

// IsKnown reports whether r says anything.
func (r Rank) IsKnown() bool { return r != Rank{} }

// IsCut reports whether r came from a ShortRank that had no room for it.
func (r Rank) IsCut() bool { return r.term == tooLong }

// cutAlike leaves of two ranks as much as is known of both.
func cutAlike(a, b Rank) (Rank, Rank) {
	if a.IsCut() || b.IsCut() {
		return a.Short().Rank(), b.Short().Rank()
	}
	return a, b
}

// Above reports whether r is known to be higher than another.
func (r Rank) Above(other Rank) bool {
	r, other = cutAlike(r, other)
	return cmp.Or(cmp.Compare(r.version, other.version), cmp.Compare(r.confVer, other.confVer), cmp.Compare(r.term, other.term)) > 0
}

// Max returns the higher of two ranks, or the one that may be.
func (r Rank) Max(other Rank) Rank {
	if other.Above(r) || other.IsCut() && !r.Above(other) {
		return other
	}
	return r
}

// Succeeds reports whether r is that of an heir to the owner at another rank. A store can raise
// its regions' versions by itself, so that takes a later term.
func (r Rank) Succeeds(other Rank) bool {
	r, other = cutAlike(r, other)
	return other.IsKnown() && r.Above(other) && r.term > other.term
}

// MayFollow reports whether the map might take a report at r in place of one at another rank. An heir need not have a
// later term: its region may be another.
func (r Rank) MayFollow(other Rank) bool {
	r, other = cutAlike(r, other)
	return other.IsKnown() && (r.Above(other) || r == other && r.IsCut())
}
