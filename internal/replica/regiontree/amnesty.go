package regiontree

import (
	"bytes"
	"slices"

	"quarry.example/quarry/region"
)

// maxAmnesties is how many are kept, of the latest.
const maxAmnesties = 1024

// amnesty says that no tombstone from up to the end of a Reset stands on its keys, from Rules7 on. An owner that was evicted or
// taken can so replace an older copy that came first.
//
// Only the queue of recent tombstones is in order of time. So an amnesty ends when a later tombstone leaves that.
type amnesty struct {
	keys region.Range
	// before is the place in that queue of the first later tombstone.
	before place
}

// grantAmnesty leaves the old list as it is, for a snapshotter.
func (m *tombstones) grantAmnesty(keys region.Range) {
	kept := slices.DeleteFunc(slices.Clone(m.amnesties), func(a amnesty) bool { return keys.Contains(a.keys.Start) && endsIn(a.keys, keys) })
	kept = append(kept, amnesty{keys.Clone(), m.recent.placeOf(m.recent.count)})
	m.amnesties = kept[max(len(kept)-maxAmnesties, 0):]
}

// endAmnesties precedes each pop of the recent tombstones.
func (m *tombstones) endAmnesties() {
	for len(m.amnesties) > 0 && m.recent.index(m.amnesties[0].before) == 0 {
		m.amnesties = m.amnesties[1:]
	}
}

// hasAmnesty reports whether r starts and ends in keys that have been reset since its ID last left the map.
func (m *tombstones) hasAmnesty(r *region.Report) bool {
	if len(m.amnesties) == 0 {
		return false
	}
	last, recent := m.recent.byID.find(r.ID)
	var starts, ends bool
	for _, a := range m.amnesties {
		if !recent || m.recent.index(last.place) < m.recent.index(a.before) {
			starts, ends = starts || a.keys.Contains(r.Range.Start), ends || endsIn(r.Range, a.keys)
		}
	}
	return starts && ends
}

// endsIn reports whether the last keys of inner belong to outer.
func endsIn(inner, outer region.Range) bool {
	return bytes.Equal(inner.End, outer.End) || bytes.Compare(inner.End, outer.Start) > 0 && outer.EndsAfter(inner.End)
}

func (m *tombstones) appendAmnesties(dst []byte) []byte {
	dst = appendNumbers(dst, uint64(len(m.amnesties)))
	for _, a := range m.amnesties {
		dst = appendNumbers(dst, uint64(m.recent.index(a.before)), uint64(len(a.keys.Start)), uint64(len(a.keys.End)))
		dst = append(append(dst, a.keys.Start...), a.keys.End...)
	}
	return dst
}
