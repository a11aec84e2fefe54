package storewire

import "errors"

// Abilities are what a store may be asked beyond the first protocol. Every Answer has them among its flags, and a feed server
// ignores those that it does not know. It uses one only once an answer from the store's present run has shown it.
//
// They are in the answer and not in the greeting, since a relay passes on the scans of servers of any release. For the same
// reason the stream gains no events: all followers share it, and a relay refuses a kind that it does not know.
type Abilities uint64

// The abilities. The flags 1, 2, 8, 128 and 256 say other things.
const (
	// CanPromise says that the store may be asked WithPromises.
	CanPromise Abilities = 4
	// CanSum says that it knows WithSum.
	CanSum Abilities = 16
	// CanReportAgain says that a range may be Unmapped.
	CanReportAgain Abilities = 32
	// CanRankWhole says that it may be asked WithWholeRanks.
	CanRankWhole Abilities = 64
)

// Has reports whether a includes an ability.
func (a Abilities) Has(ability Abilities) bool { return a&ability != 0 }

// ErrOldStore is why a store's answers are not taken.
var ErrOldStore = errors.New("the store was built with the SDK of v0.7.0, which can give a key's changes out of order: build it with this release's, and restart it")

// Check refuses the abilities of the one release that had proofs and no sums.
func (a Abilities) Check() error {
	if a.Has(CanPromise) && !a.Has(CanSum) {
		return ErrOldStore
	}
	return nil
}
