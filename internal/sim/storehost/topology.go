package storehost

import (
	"bytes"
	"slices"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

// A region's ID stays with its end key: the last piece of a split keeps it, and so does the right
// side of a merge. So two regions with one ID always overlap, and a host never holds both.

// idBlock is how many region IDs a host takes from the service at a time.
const idBlock = 4 * region.MaxPieces

// idPool is the region IDs that the host has yet to use, and the splits that wait for more.
type idPool struct {
	next, end uint64
	waiting   []*task
}

func (h *Host) split(t *task, row *table.Row) {
	ids := &h.load.ids
	if ids.end-ids.next < region.MaxPieces {
		h.awaitIDs(t)
		return
	}
	keys := h.table.Range(row)
	cuts := h.cuts(t, keys)
	if len(cuts) == 0 {
		h.redraw(t)
		return
	}
	parent := *row
	h.removeRegion(row)
	parent.Epoch.Version++
	parent.Counter = 0
	piece := parent
	piece.Bytes /= uint64(len(cuts) + 1)
	pieces := make([]*table.Row, 0, len(cuts)+1)
	for _, cut := range cuts {
		piece.ID = ids.next
		ids.next++
		pieces = append(pieces, h.addRegion(piece, region.Range{Start: keys.Start, End: cut}))
		keys.Start, parent.Bytes = cut, parent.Bytes-piece.Bytes
	}
	h.announce(append(pieces, h.addRegion(parent, keys))...)
	h.done(t)
}

// cuts draws the keys at which to split a range, in order. A tail is cut at its growing end.
func (h *Host) cuts(t *task, keys region.Range) (cuts [][]byte) {
	wanted := min(max(t.Batch.Int(h.rng), 1), region.MaxPieces-1)
	if t.Pick == workload.PickTail && bytes.Compare(t.key, keys.Start) > 0 {
		cuts, keys.End = append(cuts, t.key), t.key
	}
	// Each key is sent twice, and half of the message is left for the rest.
	for room := region.MaxMessageBytes / 4; len(cuts) < wanted; {
		cut, ok := h.between(keys)
		if room -= len(cut); !ok || room < 0 {
			break
		}
		cuts = append(cuts, cut)
	}
	slices.SortFunc(cuts, bytes.Compare)
	return slices.CompactFunc(cuts, bytes.Equal)
}

func (h *Host) awaitIDs(t *task) {
	ids := &h.load.ids
	if len(ids.waiting) == maxWaiting {
		return
	}
	if ids.waiting = append(ids.waiting, t); len(ids.waiting) > 1 {
		return
	}
	h.background(func() {
		first, err := h.cfg.Client.AllocateIDs(h.ctx, idBlock)
		h.mu.Lock()
		defer h.mu.Unlock()
		waiting, retry := ids.waiting, h.redraw
		if ids.waiting = nil; err == nil {
			ids.next, ids.end, retry = first, first+idBlock, h.attempt
		}
		for _, t := range waiting {
			retry(t)
		}
	})
}

// merge hands a region to the store of its right neighbour, which merges the two.
func (h *Host) merge(t *task, left *table.Row) {
	end := h.table.Range(left).End
	switch right := h.table.Find(end); {
	case len(end) == 0:
		h.redraw(t)
	case right == nil:
		h.depart(left, &departure{handover: &simpb.SimHandover{Merge: true}, cause: t})
	case h.mergeable(right):
		h.relead(left, h.leaderOf(right))
		h.join(left, right)
		h.done(t)
	default:
		t.blocked = t.blocked || h.leaderOf(right).stop != nil
		h.redraw(t)
	}
}

func (h *Host) mergeable(row *table.Row) bool {
	return row.State == table.Settled && h.leaderOf(row).stop == nil
}

// rightOf returns the region that starts at key, if it is here and free to merge.
func (h *Host) rightOf(key []byte) *table.Row {
	if row := h.table.Find(key); len(key) > 0 && row != nil && h.mergeable(row) && bytes.Equal(h.table.Range(row).Start, key) {
		return row
	}
	return nil
}

// join merges two neighbours that have one leader.
func (h *Host) join(left, right *table.Row) {
	keys := region.Range{Start: h.table.Range(left).Start, End: h.table.Range(right).End}
	merged := *right
	merged.Epoch.Version = max(left.Epoch.Version, right.Epoch.Version) + 1
	merged.Counter, merged.Bytes = 0, left.Bytes+right.Bytes
	h.saveGone(left.ID)
	h.removeRegion(left)
	h.removeRegion(right)
	h.announce(h.addRegion(merged, keys))
}

func (h *Host) moveAnywhere(t *task, row *table.Row) {
	h.move(row, &departure{handover: &simpb.SimHandover{Store: h.otherStore(row)}, cause: t})
}

// otherStore returns any store of the cluster but the region's leader, unless that is the only one.
// It looks for a live one, since there may be few.
func (h *Host) otherStore(row *table.Row) (id uint64) {
	stores := uint64(h.cfg.Workload.Cluster.Stores)
	for range maxTries {
		id = (uint64(row.Leader)+h.rng.Uint64N(max(stores-1, 1)))%stores + 1
		if !h.isStopped(id) {
			break
		}
	}
	return id
}

// move gives a settled region to the store that d names, on this host or another.
func (h *Host) move(row *table.Row, d *departure) {
	switch to := h.stores[d.handover.GetStore()]; {
	case to == nil:
		h.depart(row, d)
	case to.stop != nil || to == h.leaderOf(row):
		h.conclude(d, refusal.Unavailable.Because("store %d is stopped, or leads the region already", to.id))
	default:
		h.relead(row, to)
		h.announce(row)
		h.conclude(d, nil)
	}
}

// relead gives a region to a live store of this host, without saving or reporting it.
func (h *Host) relead(row *table.Row, to *store) {
	from := h.leaderOf(row)
	if from == to {
		return
	}
	handover := h.release(row)
	from.rota.Remove(row.Turn)
	elect(row, to.id)
	row.Turn = to.rota.Add(uint32(row.Slot()))
	h.adopt(to, handover)
	h.markLed(row)
}

// elect makes store the leader, in the old leader's place among the peers unless it has one.
func elect(row *table.Row, store uint64) {
	if !slices.Contains(row.Peers[:], uint32(store)) {
		row.Peers[slices.Index(row.Peers[:], row.Leader)] = uint32(store)
	}
	row.Leader, row.Counter = uint32(store), 0
	row.Epoch.ConfVer++
	row.Term++
}
