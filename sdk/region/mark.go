package region

import (
	"cmp"
	"fmt"
)

// Mark dates the contents of a store's data folder, so that an old copy of it can be told from the newest.
// A new folder has the zero Mark.
type Mark struct {
	// Registration is the number that the cluster gave the process that made the last save.
	Registration uint64
	// Saves rises with each save, in the order in which the storage engine commits them.
	Saves uint64
}

// Compare returns -1, 0 or 1 as m is older than other, the same, or newer.
func (m Mark) Compare(other Mark) int {
	return cmp.Or(cmp.Compare(m.Registration, other.Registration), cmp.Compare(m.Saves, other.Saves))
}

func (m Mark) String() string { return fmt.Sprintf("%d/%d", m.Registration, m.Saves) }
