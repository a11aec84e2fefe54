package regiontree

import "slices"

// HighestID returns at least every ID that is in the map or has a tombstone. It may differ between replicas.
func (t *Tree) HighestID() uint64 { return t.highestID }

// DepartedAbove returns, in order, the IDs above floor that have an exact tombstone. Before Upgrade
// those are all that the tree remembers.
func (t *Tree) DepartedAbove(floor uint64) (ids []uint64) {
	for _, queue := range []*tombstoneQueue{&t.tombstones.older, &t.tombstones.recent} {
		for id := range queue.versions {
			if id > floor {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return ids
}
