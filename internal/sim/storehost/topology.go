package storehost

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// topology splits, merges and changes the leaders of regions within the host.
//
// A region's ID stays with its end key: the last piece of a split keeps it, and so does the right
// side of a merge. So two regions with one ID always overlap, and a host never holds both.
type topology struct {
	regions   *regionSet
	reporting *reporting
	feeds     *feeds
}

// split cuts a region at sorted keys, and announces the pieces. The new ones take IDs from firstID up.
func (t *topology) split(row *table.Row, cuts [][]byte, firstID uint64) {
	keys, parent := t.regions.table.Range(row), *row
	t.regions.remove(row)
	parent.Epoch.Version++
	parent.Counter = 0
	piece := parent
	piece.Bytes /= uint64(len(cuts) + 1)
	pieces := make([]*table.Row, 0, len(cuts)+1)
	for i, cut := range cuts {
		piece.ID = firstID + uint64(i)
		pieces = append(pieces, t.regions.add(piece, region.Range{Start: keys.Start, End: cut}))
		keys.Start, parent.Bytes = cut, parent.Bytes-piece.Bytes
	}
	t.reporting.announce(append(pieces, t.regions.add(parent, keys))...)
}

// merge joins two neighbours under the right one's leader, and announces the result.
func (t *topology) merge(left, right *table.Row) {
	t.changeLeader(left, t.regions.leaderOf(right))
	keys := region.Range{Start: t.regions.table.Range(left).Start, End: t.regions.table.Range(right).End}
	merged := *right
	merged.Epoch.Version = max(left.Epoch.Version, right.Epoch.Version) + 1
	merged.Counter, merged.Bytes = 0, left.Bytes+right.Bytes
	t.regions.saveRemoval(left.ID)
	t.regions.remove(left)
	t.regions.remove(right)
	t.reporting.announce(t.regions.add(merged, keys))
}

// move gives a region to another live store of this host, and announces that.
func (t *topology) move(row *table.Row, to *store) {
	t.changeLeader(row, to)
	t.reporting.announce(row)
}

// changeLeader neither saves nor reports the change.
func (t *topology) changeLeader(row *table.Row, to *store) {
	from := t.regions.leaderOf(row)
	if from == to {
		return
	}
	handover := t.feeds.release(row)
	from.schedule.Remove(row.Turn)
	elect(row, to.id)
	row.Turn = to.schedule.Add(uint32(row.Handle()))
	t.feeds.adopt(to, row, handover)
	t.regions.markLed(row)
}

// elect makes store the leader. Unless it is a peer already, it replaces the old leader as one.
func elect(row *table.Row, store uint64) {
	if !slices.Contains(row.Peers[:], uint32(store)) {
		row.Peers[slices.Index(row.Peers[:], row.Leader)] = uint32(store)
	}
	row.Leader, row.Counter = uint32(store), 0
	row.Epoch.ConfVer++
	row.Term++
}
