package sink

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"quarry.example/quarry/region"
)

// Source tells a subscription from others of its name. A destination keeps it, since one's markers would hide another's changes.
type Source struct {
	ID    uint64
	Range region.Range
	// Continues is the operator's word that it goes on where an earlier one of the same name and range left off.
	Continues bool
	// Unsent says that its contents have yet to be sent, so that any marker would hide them.
	Unsent bool
}

func (s Source) String() string {
	return fmt.Sprintf("%016x-%.4x", s.ID, sha256.Sum256(fmt.Appendf(nil, "%x %x", s.Range.Start, s.Range.End)))
}

// mayFollow says whether it may write where the one with the given String has.
func (s Source) mayFollow(written string) bool {
	_, keys, _ := strings.Cut(s.String(), "-")
	return written == s.String() || s.Continues && strings.HasSuffix(written, "-"+keys)
}

func anothers(destination string) error {
	return fmt.Errorf("%s is for another subscription, perhaps an earlier one of this name, whose markers would hide this one's changes: "+
		"send to a new one, and have its readers start afresh", destination)
}
