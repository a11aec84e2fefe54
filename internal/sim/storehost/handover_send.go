package storehost

import (
	"bytes"
	"context"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// A region goes to another host in three steps, and either host may be killed at any of them.
//
//  1. Offered. The sender asks whether the store is live, and copies the history. It may still
//     give up, and has saved nothing.
//  2. Frozen. The sender stops the region and saves its destination. From then on it retries the
//     handover, across restarts, until the receiver has saved it.
//  3. The sender saves that the region is gone, and only then lets the receiver forget its receipt.

const (
	// handoverBackoff is the wait before a frozen region is sent again.
	handoverBackoff = 20 * time.Millisecond
	// copyBytes is about how much history goes in one message.
	copyBytes = 1 << 20
	// copyThrottle follows each such message while the region still takes writes, to spare the disk.
	copyThrottle = 40 * time.Millisecond
	// maxCopyPasses is how often the copy tries to catch up with the writes before the region is frozen anyway.
	maxCopyPasses = 4
	// cooldownBatches is how many syncs a region stays where it has arrived. Without a cooldown, the
	// tasks forwarded after a much-moved region would never catch up with it.
	cooldownBatches = 3
	// maxHandovers is how many a host has under way. Further ones wait their turn, and take writes meanwhile.
	maxHandovers = 1024
)

func (m *mover) startHandover(row *table.Row, mv *move) {
	mv.row, mv.keys, row.State = row, m.regions.table.Range(row), table.Offered
	m.leaving[row.Handle()] = mv
	m.queued = append(m.queued, mv)
	m.startQueued()
}

func (m *mover) startQueued() {
	for len(m.queued) > 0 && len(m.leaving)-len(m.queued) < maxHandovers {
		mv := m.queued[0]
		m.queued[0], m.queued = nil, m.queued[1:]
		justArrived := mv.row.SavedBy+cooldownBatches > m.batches.saved
		m.run.background(func() { m.handOver(mv, justArrived) })
	}
}

// resume carries on with a region that was frozen when the host stopped.
func (m *mover) resume(row *table.Row, to *simpb.SimHandover) {
	mv := &move{to: to, row: row, keys: m.regions.table.Range(row), released: true}
	m.leaving[row.Handle()] = mv
	m.unsettledTo(to).Insert(to.GetNumber())
	m.run.background(func() { m.send(mv) })
}

// abort ends a handover that failed before its destination was saved.
func (m *mover) abort(mv *move, cause error) {
	if m.run.ctx.Err() != nil {
		return // It may have been saved after all. Recovery will find out.
	}
	mv.row.State = table.Settled
	delete(m.leaving, mv.row.Handle())
	mv.end(moveResult{err: cause})
	m.startQueued()
}

// finish forgets a region that the receiver has saved.
func (m *mover) finish(mv *move, adoption *simpb.SimAdoption) {
	m.history.keep(mv.keys, mv.copied)
	m.regions.markLed(mv.row)
	m.regions.saveRemoval(mv.row.ID)
	delete(m.leaving, mv.row.Handle())
	m.regions.remove(mv.row)
	m.batches.afterSave(func() { m.unsettledTo(mv.to).Delete(mv.to.GetNumber()) })
	mv.end(moveResult{adopted: adoption})
	m.startQueued()
}

// unsettledTo returns the numbers that the host might yet send to a handover's receiver.
func (m *mover) unsettledTo(handover *simpb.SimHandover) *btree.Set[uint64] {
	host := m.keys.HostOf(handover.GetStore())
	if m.unsettled[host] == nil {
		m.unsettled[host] = new(btree.Set[uint64])
	}
	return m.unsettled[host]
}

// The methods below are the steps of the handover's own goroutine, and are called without the lock.

func (m *mover) handOver(mv *move, justArrived bool) {
	if justArrived {
		m.run.sleep(cooldownBatches * minSyncInterval)
	}
	err := m.offer(mv)
	if err == nil {
		err = m.precopy(mv)
	}
	if err == nil {
		err = m.freeze(mv)
	}
	if err != nil {
		m.run.locked(func() { m.abort(mv, err) })
		return
	}
	m.send(mv)
}

// offer finds a merge's destination in the map, and asks the destination if it is ready.
func (m *mover) offer(mv *move) error {
	request := &simpb.SimOffer{Store: mv.to.GetStore()}
	if mv.to.GetMerge() {
		ctx, cancel := context.WithTimeout(m.run.ctx, quickCallTimeout)
		defer cancel()
		right, err := m.client.Locate(ctx, mv.keys.End)
		if err != nil {
			return err
		}
		if right.IsGap() || m.stores.byID[right.Leader] != nil || !bytes.Equal(right.Range.Start, mv.keys.End) {
			return refusal.Unavailable.Because("the map does not show the right neighbour yet")
		}
		mv.to.Store, request.Store, request.MergeAt = right.Leader, right.Leader, mv.keys.End
	}
	if m.history.mayHave(mv.keys, 0) {
		request.Keys = wire.RangeToProto(mv.keys)
	}
	answer, err := m.offers.ask(request.GetStore(), request)
	if answer.objection != "" {
		return refusal.Unavailable.Because("%s", answer.objection)
	}
	mv.copied = answer.kept
	return err
}

// reply is the answer to one offer.
type reply struct {
	objection string
	kept      region.Timestamp
}

func (m *mover) sendOffers(store uint64, offers []*simpb.SimOffer) (replies []reply, _ error) {
	response, err := call(m.peers, store, quickCallTimeout, simpb.SimHostServiceClient.Offer, &simpb.OfferRequest{Offers: offers})
	for i, kept := range response.GetKept()[:min(len(response.GetKept()), len(response.GetObjections()))] {
		replies = append(replies, reply{response.GetObjections()[i], region.Timestamp(kept)})
	}
	return replies, err
}

func (m *mover) sendArrivals(store uint64, arrivals []*simpb.SimArrival) ([]*simpb.SimAdoption, error) {
	request := &simpb.AdoptRequest{FromHost: uint32(m.hostIndex), Arrivals: arrivals}
	response, err := call(m.peers, store, slowCallTimeout, simpb.SimHostServiceClient.Adopt, request)
	return response.GetAdoptions(), err
}

// precopy sends the history of a region that still takes writes, until what is left fits in a message.
func (m *mover) precopy(mv *move) error {
	again := true
	for pass := 0; again && pass < maxCopyPasses; pass++ {
		var saved region.Timestamp
		m.run.locked(func() { saved = m.writes.savedThrough(mv.keys) })
		again = false
		if err := m.copyHistory(mv, func() { again = m.run.sleep(copyThrottle) }); err != nil {
			return err
		}
		mv.copied = saved
	}
	return nil
}

// copyHistory sends the region's versions that are later than mv.copied.
func (m *mover) copyHistory(mv *move, afterFullMessage func()) error {
	request, size := &simpb.CopyRequest{}, 0
	send := func() error {
		_, err := call(m.peers, mv.to.GetStore(), slowCallTimeout, simpb.SimHostServiceClient.Copy, request)
		request, size = &simpb.CopyRequest{}, 0
		return err
	}
	err := m.history.since(mv.keys, mv.copied, func(packed []byte, length int) error {
		request.Packed, size = append(request.Packed, packed...), size+length+versionOverhead
		if size < copyBytes {
			return nil
		}
		defer afterFullMessage()
		return send()
	})
	if err != nil || size == 0 {
		return err
	}
	return send()
}

// freeze stops the region's work, waits for the writes that cannot be handed over, and saves the destination.
func (m *mover) freeze(mv *move) (err error) {
	m.run.locked(func() {
		if s := m.regions.leaderOf(mv.row); !s.live() && !mv.takeover {
			err = refusal.Unavailable.Because("store %d has stopped", s.id)
			return
		}
		mv.row.State = table.Frozen
	})
	if err != nil {
		return err
	}
	if err := m.run.await(m.run.ctx, func() bool { return m.writes.tryFreeze(mv.keys) }); err != nil {
		return err
	}
	return m.batches.updateAndWait(m.run.ctx, func() error {
		m.lastNumber++
		mv.to.Number = m.lastNumber
		m.unsettledTo(mv.to).Insert(mv.to.GetNumber())
		m.regions.save(mv.row, mv.to)
		return nil
	})
}

// send sends a frozen region until it has arrived, or the host closes.
func (m *mover) send(mv *move) {
	copied := m.retry(mv, func() error { return m.copyHistory(mv, func() {}) })
	if !copied {
		return
	}
	request := &simpb.SimArrival{Handover: mv.to}
	m.run.locked(func() {
		request.Region = m.regions.toProto(mv.row)
		request.SettledBelow, _ = m.unsettledTo(mv.to).Min()
		handover := m.feeds.release(mv.row)
		request.Promised, request.Proof = uint64(handover.Promised), handover.Proof
		request.OpenWrites, mv.released = m.writes.take(mv.keys), true
	})
	var adoption *simpb.SimAdoption
	arrived := m.retry(mv, func() (err error) {
		adoption, err = m.arrivals.ask(mv.to.GetStore(), request)
		if adoption.GetTooEarly() {
			return refusal.NotReady.Because("the receiver has yet to hear that these keys had left it")
		}
		return err
	})
	if arrived {
		m.run.locked(func() { m.finish(mv, adoption) })
	}
}

// retry repeats a step until it works, and returns false if the host closes first.
func (m *mover) retry(mv *move, step func() error) bool {
	began := time.Now()
	for {
		err := step()
		if err == nil {
			return true
		}
		if !refusal.Retryable(err) && m.run.ctx.Err() == nil {
			m.run.fail(err)
		}
		m.run.locked(func() { m.regions.markLeaderless(mv.row, began) })
		if !m.run.sleep(handoverBackoff) {
			return false
		}
	}
}
