package storehost

import (
	"bytes"
	"context"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/disk"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

// A region goes to another host in three steps, and either host may be killed at any of them.
//
//  1. Offered. The sender asks whether the store is live, and copies the history. It may still
//     give up, and has saved nothing.
//  2. Frozen. The sender stops the region and saves its destination. From then on it repeats the
//     handover, across restarts, until the receiver has saved it.
//  3. The sender saves that the region is gone, and only then lets the receiver forget its receipt.

const (
	// resendPause is the wait before a frozen region is sent again.
	resendPause = 20 * time.Millisecond
	// copyBytes is about how much history goes in one message.
	copyBytes = 1 << 20
	// copyPause follows each such message while the region still takes writes, to spare the disk.
	copyPause = 40 * time.Millisecond
	// maxCopyPasses is how often the copy chases the writes before the region is frozen regardless.
	maxCopyPasses = 4
	// dwellBatches is how many syncs a region stays where it has arrived. Without a stay, the
	// writes that follow a much-moved region would never catch up with it.
	dwellBatches = 3
	// lifeShift makes a host's numbers rise across restarts.
	lifeShift = 44
)

// handovers is the state of the regions that are leaving, and the memory of those that came.
type handovers struct {
	leaving map[table.Slot]*departure
	// unsettled holds the handovers that might be sent again after a restart.
	unsettled []*simpb.SimHandover
	numbered  uint64
	receipts  map[uint64]*simpb.SimReceipts
}

// departure is one region's way to another store.
type departure struct {
	handover *simpb.SimHandover
	// cause is the task that it carries out, and result takes the outcome. Either may be nil.
	cause  *task
	result func(error)
	// takeover lets the region leave a stopped store.
	takeover bool

	row  *table.Row
	keys region.Range
	// copied is the timestamp up to which the receiver has all of the history.
	copied region.Timestamp
	// released says that the sender's feed no longer speaks for the region.
	released      bool
	waiting       []*task
	queuedChanges int
}

// conclude tells whoever asked for a move or merge how it went.
func (h *Host) conclude(d *departure, err error) {
	switch {
	case d.result != nil:
		d.result(err)
	case d.cause == nil:
	case err != nil:
		// A merge has no destination until the map has shown its neighbour.
		to := d.handover.GetStore()
		d.cause.blocked = d.cause.blocked || to != 0 && h.isStopped(to) || d.row != nil && h.leaderOf(d.row).stop != nil
		h.redraw(d.cause)
	default:
		h.done(d.cause)
	}
}

func (h *Host) depart(row *table.Row, d *departure) {
	d.row, d.keys, row.State = row, h.table.Range(row), table.Offered
	h.handovers.leaving[row.Slot()] = d
	justCame := row.SavedBy+dwellBatches > h.saver.saved
	h.background(func() {
		if justCame {
			h.pause(dwellBatches * syncGap)
		}
		err := h.offerRegion(d)
		if err == nil {
			err = h.copyAhead(d)
		}
		if err == nil {
			err = h.freeze(d)
		}
		if err != nil {
			h.locked(func() { h.stay(d, err) })
			return
		}
		h.handOver(d)
	})
}

// resumeDeparture carries on with a region that was frozen when the host stopped.
func (h *Host) resumeDeparture(d *departure) {
	h.handovers.leaving[d.row.Slot()], d.released = d, true
	h.handovers.unsettled = append(h.handovers.unsettled, d.handover)
	h.background(func() { h.handOver(d) })
}

// offerRegion finds a merge's destination in the map, and asks the destination if it is ready.
func (h *Host) offerRegion(d *departure) error {
	ctx, cancel := context.WithTimeout(h.ctx, quickCall)
	defer cancel()
	request := &simpb.OfferRequest{Store: d.handover.GetStore()}
	if d.handover.GetMerge() {
		right, err := h.cfg.Client.Locate(ctx, d.keys.End)
		if err != nil {
			return err
		}
		if right.IsGap() || h.stores[right.Leader] != nil || !bytes.Equal(right.Range.Start, d.keys.End) {
			return refusal.Unavailable.Because("the map does not show the right neighbour yet")
		}
		d.handover.Store, request.Store, request.MergeAt = right.Leader, right.Leader, d.keys.End
	}
	_, err := call(h, request.GetStore(), quickCall, simpb.SimHostServiceClient.Offer, request)
	return err
}

// copyAhead sends the history of a region that still takes writes, until little is left.
func (h *Host) copyAhead(d *departure) error {
	long := true
	for pass := 0; long && pass < maxCopyPasses; pass++ {
		var settled region.Timestamp
		h.locked(func() { settled = h.settledUpTo(d.keys) })
		long = false
		if err := h.copyHistory(d, func() { long = h.pause(copyPause) }); err != nil {
			return err
		}
		d.copied = settled
	}
	return nil
}

// copyHistory sends the region's versions that are later than d.copied, and calls rest after each
// full message.
func (h *Host) copyHistory(d *departure, rest func()) error {
	request, size := &simpb.CopyRequest{}, 0
	send := func() error {
		request.Trimmed = h.feeds.trimmed.Load()
		_, err := call(h, d.handover.GetStore(), slowCall, simpb.SimHostServiceClient.Copy, request)
		request, size = &simpb.CopyRequest{}, 0
		return err
	}
	if !h.mayHave(d.keys, d.copied) {
		return nil
	}
	err := h.disk.History(d.keys, d.copied, disk.Newest, func(change region.Change) error {
		change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
		request.Versions = append(request.Versions, versionToProto(&change))
		if size += len(change.Key) + len(change.Value) + versionOverhead; size < copyBytes {
			return nil
		}
		defer rest()
		return send()
	})
	if err != nil || size == 0 {
		return err
	}
	return send()
}

// freeze stops the region's work, lets the writes that cannot travel finish, and saves the handover.
func (h *Host) freeze(d *departure) (err error) {
	h.locked(func() {
		if s := h.leaderOf(d.row); s.stop != nil && !d.takeover {
			err = refusal.Unavailable.Because("store %d has stopped", s.id)
			return
		}
		d.row.State = table.Frozen
	})
	if err != nil {
		return err
	}
	if err := h.await(h.ctx, func() bool { return h.holdWrites(d.keys) }); err != nil {
		return err
	}
	return h.saving(h.ctx, func() error {
		h.handovers.numbered++
		d.handover.Number = h.life<<lifeShift | h.handovers.numbered
		h.handovers.unsettled = append(h.handovers.unsettled, d.handover)
		h.saveRegion(d.row, d.handover)
		return nil
	})
}

// stay ends a departure that was given up.
func (h *Host) stay(d *departure, cause error) {
	if h.ctx.Err() != nil {
		return // It may have been saved, and the next life will know.
	}
	d.row.State = table.Settled
	delete(h.handovers.leaving, d.row.Slot())
	h.conclude(d, cause)
	for _, t := range d.waiting {
		h.attempt(t)
	}
}

// handOver sends a frozen region until it has arrived, or the host closes.
func (h *Host) handOver(d *departure) {
	if !h.insist(d, func() error { return h.copyHistory(d, func() {}) }) {
		return
	}
	request := &simpb.AdoptRequest{FromHost: uint32(h.cfg.Index), Handover: d.handover}
	h.locked(func() {
		request.Region, request.SettledBelow = h.regionToProto(d.row), h.settledBelow(d.handover)
		request.Promised = uint64(h.release(d.row).Promised)
		request.OpenWrites, d.released = h.takeWrites(d.keys), true
	})
	var response *simpb.AdoptResponse
	arrived := h.insist(d, func() (err error) {
		response, err = call(h, d.handover.GetStore(), slowCall, simpb.SimHostServiceClient.Adopt, request)
		return err
	})
	if arrived {
		h.locked(func() { h.departed(d, response) })
	}
}

// insist repeats a step of a handover until it works, and returns false if the host closes first.
func (h *Host) insist(d *departure, step func() error) bool {
	for began := time.Now(); ; {
		err := step()
		if err == nil {
			return true
		}
		if !refusal.Retryable(err) && h.ctx.Err() == nil {
			h.fail(err)
		}
		h.locked(func() { h.markLeaderless(d.row, began) })
		if !h.pause(resendPause) {
			return false
		}
	}
}

// settledBelow returns the lowest number that the host might yet send to a handover's host.
func (h *Host) settledBelow(handover *simpb.SimHandover) uint64 {
	lowest := handover.GetNumber()
	for _, other := range h.handovers.unsettled {
		if h.cfg.Keys.HostOf(other.GetStore()) == h.cfg.Keys.HostOf(handover.GetStore()) {
			lowest = min(lowest, other.GetNumber())
		}
	}
	return lowest
}

// departed forgets a region that has arrived, and sends its waiting work after it.
func (h *Host) departed(d *departure, response *simpb.AdoptResponse) {
	h.markLed(d.row)
	h.saveGone(d.row.ID)
	delete(h.handovers.leaving, d.row.Slot())
	h.removeRegion(d.row)
	h.afterSave(func() {
		h.handovers.unsettled = slices.DeleteFunc(h.handovers.unsettled, func(o *simpb.SimHandover) bool { return o == d.handover })
	})
	var follow []*task
	if d.cause != nil && d.handover.GetMerge() && !response.GetMerged() {
		d.cause.key = append([]byte{}, d.keys.Start...)
		follow = append(follow, d.cause)
	} else {
		h.conclude(d, nil)
	}
	for _, t := range d.waiting {
		if t.Pick != workload.PickUniform && t.due >= time.Duration(response.GetSinceNanos()) {
			h.load.counts[t.index].Offered-- // The receiver has drawn it too.
		} else {
			follow = append(follow, t)
		}
	}
	for tasks := range slices.Chunk(follow, region.MaxMessageBytes/region.MaxKeyBytes/2) {
		h.background(func() { h.delegate(d.handover.GetStore(), tasks) })
	}
}

func (h *Host) delegate(store uint64, tasks []*task) {
	request := &simpb.DelegateRequest{}
	for _, t := range tasks {
		request.Work = append(request.Work, &simpb.SimWork{Entry: uint32(t.index), Key: t.key})
	}
	if _, err := call(h, store, slowCall, simpb.SimHostServiceClient.Delegate, request); err != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, t := range tasks {
			h.redraw(t)
		}
	}
}
