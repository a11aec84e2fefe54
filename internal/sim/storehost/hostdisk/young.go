package hostdisk

import (
	"cmp"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
)

// A young list is full at either of these.
const youngVersions, youngBytes = 1 << 16, 16 << 20

// young is the versions of the latest batches, in the order in which they came, and chained by slot.
type young struct {
	period
	entries []entry
	// heads holds the number, from 1, of the last entry of each slot. Slots beyond it share chains.
	heads [youngVersions]uint32
	bytes int
	// lastBlock is the number of the last of the database's blocks that it holds.
	lastBlock uint64
}

type entry struct {
	version       version
	slot, earlier uint32
	// newest is the list's latest timestamp up to here. Each move of a region adds all its history again,
	// and a read of what is recent must not walk through all that.
	newest region.Timestamp
}

func newYoung() *young { return &young{period: noPeriod} }

func (y *young) full() bool { return len(y.entries) >= youngVersions || y.bytes >= youngBytes }

// add keeps a block of versions.
func (y *young) add(number uint64, block []byte) {
	y.lastBlock, y.bytes = number, y.bytes+cap(block)
	for len(block) > 0 {
		v := firstVersion(block)
		head := &y.heads[v.slot()%youngVersions]
		y.include(v.timestamp())
		y.entries = append(y.entries, entry{v, v.slot(), *head, y.newest})
		*head, block = uint32(len(y.entries)), block[len(v):]
	}
}

// appendSelected appends some of the entries, in no order.
func (y *young) appendSelected(found []entry, s *selection) []entry {
	look := func(e *entry) {
		if s.first <= e.slot && e.slot <= s.last && s.hasTime(e.version) && s.keys.Contains(e.version.key()) {
			found = append(found, *e)
		}
	}
	if int(s.last-s.first) >= min(len(y.entries), youngVersions) {
		for i := range y.entries {
			look(&y.entries[i])
		}
		return found
	}
	for slot := s.first; slot <= s.last; slot++ {
		for n := y.heads[slot%youngVersions]; n > 0 && y.entries[n-1].newest > s.after; n = y.entries[n-1].earlier {
			look(&y.entries[n-1])
		}
	}
	return found
}

// inOrder sorts entries, and returns their versions.
func inOrder(entries []entry) source {
	compared := 0
	slices.SortFunc(entries, func(a, b entry) int {
		compared++
		if alarm.Yield(compared); a.slot != b.slot {
			return cmp.Compare(a.slot, b.slot)
		}
		return a.version.compare(b.version)
	})
	return func() (v version) {
		if len(entries) > 0 {
			v, entries = entries[0].version, entries[1:]
		}
		return v
	}
}
