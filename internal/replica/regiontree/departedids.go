package regiontree

import "slices"

// MarkUnused takes the IDs from first to last, none of which was ever reported, out of the runs that
// Rules2 has joined across them. It counts as a change.
func (t *Tree) MarkUnused(first, last uint64) { t.tombstones.runs.remove(first, last) }

// DepartedAbove returns, in order, the IDs above floor that have an exact tombstone. Under Rules1
// those are all that the tree remembers.
func (t *Tree) DepartedAbove(floor uint64) (ids []uint64) {
	for _, queue := range []*tombstoneQueue{&t.tombstones.older, &t.tombstones.recent} {
		for id := range queue.byID.ids {
			if id > floor {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return ids
}
