package storehost

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/storehost/rota"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// maxUnansweredFirst is how far ReportAll runs ahead of its answers.
const maxUnansweredFirst = 8192

// reports is the state of the stores' reporting.
type reports struct {
	// turns holds each store at the time of its next heartbeat.
	turns timeline[*store]
	// held holds the late reports and the duplicates at the time of their release.
	held timeline[outgoing]
	// resizes only grows, so that a region can name one by its index.
	resizes []*resize
	sent    uint64

	scratch [1]region.Report
	// peerRoom is memory for reports' peers, which the client keeps until it has an answer.
	peerRoom []uint64
}

// outgoing is a report on its way to the client.
type outgoing struct {
	via    *reporter
	pieces []region.Report
	// notice marks a report that is not a heartbeat.
	notice bool
}

// describe fills report from row, with keys and peers that never change.
func (h *Host) describe(report *region.Report, row *table.Row) {
	if len(h.reports.peerRoom) < table.MaxPeers {
		h.reports.peerRoom = make([]uint64, stepItems*table.MaxPeers)
	}
	peers := h.reports.peerRoom[:0:table.MaxPeers]
	h.reports.peerRoom = h.reports.peerRoom[table.MaxPeers:]
	for _, peer := range row.Peers {
		if peer != 0 {
			peers = append(peers, uint64(peer))
		}
	}
	report.Counter = row.Counter
	report.Region = region.Region{
		ID: row.ID, Range: h.table.Range(row), Epoch: row.Epoch, Leader: uint64(row.Leader), Term: row.Term,
		Peers: peers, Bytes: row.Bytes, Keys: row.Bytes / keyspace.BytesPerKey,
	}
}

// nextReport makes a region's next report, in a slice that the next call reuses.
func (h *Host) nextReport(row *table.Row) []region.Report {
	row.Counter++
	h.describe(&h.reports.scratch[0], row)
	return h.reports.scratch[:]
}

// reportable returns the region whose turn it is, unless there is none or it must keep silent. One
// whose epoch is not saved yet is about to be announced.
func (h *Host) reportable(member uint32) *table.Row {
	if member == rota.Nobody {
		return nil
	}
	if row := h.table.Row(table.Slot(member)); row.State != table.Frozen && row.SavedBy <= h.saver.saved {
		return row
	}
	return nil
}

// ReportAll announces every region of every live store. Called before Start, it returns once they
// are all answered.
func (h *Host) ReportAll(ctx context.Context) error {
	// Every host is open by now. Left to their first handovers, all would list the stores as the load began.
	h.peers.Relist(ctx)
	for _, s := range h.ordered {
		for turn, more := 0, true; more; turn += stepItems {
			err := h.await(ctx, func() bool {
				if h.unanswered() > maxUnansweredFirst {
					return false
				}
				more = h.reportFrom(s, turn)
				return true
			})
			if err != nil {
				return fmt.Errorf("report the regions of store %d: %w", s.id, err)
			}
		}
	}
	return h.await(ctx, func() bool { return h.clock.started || h.unanswered() == 0 })
}

// reportFrom announces some of a store's regions, and says whether it has more.
func (h *Host) reportFrom(s *store, turn int) bool {
	members := s.rota.Members()
	if s.stop != nil || turn >= len(members) {
		return false
	}
	now := time.Now()
	for _, member := range members[turn:min(turn+stepItems, len(members))] {
		if row := h.reportable(member); row != nil {
			h.send(outgoing{via: s.reporter, pieces: h.nextReport(row), notice: true}, now)
		}
	}
	return true
}

func (h *Host) unanswered() (total int64) {
	for _, s := range h.ordered {
		if !s.reporter.killed.Load() {
			total += s.reporter.unanswered.Load()
		}
	}
	return total
}

func (h *Host) restartHeartbeats() {
	h.reports.turns = timeline[*store]{}
	for _, s := range h.ordered {
		s.rota.SkipTo(h.clock.since)
		h.scheduleTurn(s)
	}
}

func (h *Host) scheduleTurn(s *store) {
	if due := s.rota.Due(); due < h.clock.end {
		h.reports.turns.add(h.clock.zero.Add(due), s)
	}
}

// sendHeartbeats takes the turns that are due, the earliest first. It finishes a store's tick, or
// its burst, in one go, so that the client can make one frame of it.
func (h *Host) sendHeartbeats(now time.Time) {
	for taken := 0; taken < stepItems; {
		s, at, ok := h.reports.turns.take(now)
		if !ok {
			return
		}
		for due := s.rota.Due(); s.rota.Due() == due && taken < maxUnansweredFirst; taken++ {
			if row := h.reportable(s.rota.Take()); row != nil && s.stop == nil {
				h.measure(row)
				h.deliver(outgoing{via: s.reporter, pieces: h.nextReport(row)}, at)
			}
		}
		h.flush(s.reporter)
		h.scheduleTurn(s)
	}
}

// announce saves a region that has a new range or leader, or the pieces of one, and then reports it.
func (h *Host) announce(rows ...*table.Row) {
	s := h.leaderOf(rows[0])
	o := outgoing{via: s.reporter, notice: true}
	for _, row := range rows {
		h.saveRegion(row, nil)
		o.pieces = append(o.pieces, h.nextReport(row)...)
	}
	h.afterSave(func() { h.deliver(o, time.Now()) })
}

// deliver sends a report now or later, once or twice, as the workload says.
func (h *Host) deliver(o outgoing, due time.Time) {
	delivery := &h.cfg.Workload.Delivery
	if h.chance(delivery.LateFraction) {
		due = due.Add(delivery.LateMillis.Millis(h.rng))
		h.hold(o, due)
	} else {
		h.send(o, due)
	}
	if h.chance(delivery.DuplicateFraction) {
		h.hold(o, due.Add(delivery.LateMillis.Millis(h.rng)))
	}
}

func (h *Host) chance(fraction float64) bool { return fraction > 0 && h.rng.Float64() < fraction }

func (h *Host) hold(o outgoing, until time.Time) {
	o.pieces = slices.Clone(o.pieces)
	h.reports.held.add(until, o)
}

// releaseHeld sends some of the held reports whose time has come, or with early, of all of them.
func (h *Host) releaseHeld(now time.Time, early bool) {
	limit := now
	if early {
		limit = now.Add(math.MaxInt64)
	}
	for range stepItems {
		o, due, ok := h.reports.held.take(limit)
		if !ok {
			return
		}
		// Nothing is due for the time in which the whole process was frozen.
		if due.After(now) || !h.clock.ticking() || due.Sub(h.clock.zero) < h.clock.since {
			due = now
		}
		h.send(o, due)
		h.flush(o.via)
	}
}

// flush sends the heartbeats of a store that reports on a timer, since no more will come before its
// next tick. Without a timer, the client chooses how long they wait for company.
func (h *Host) flush(via *reporter) {
	if h.cfg.Workload.Heartbeats.Tick > 0 {
		via.Flush()
	}
}

func (h *Host) send(o outgoing, due time.Time) {
	if o.via.killed.Load() {
		return
	}
	tag := h.cfg.Reports.Sending(o.pieces, due, o.notice)
	h.reports.sent++
	o.via.unanswered.Add(int64(len(o.pieces)))
	var err error
	if o.notice {
		err = o.via.Announce(o.pieces, tag)
	} else {
		err = o.via.Heartbeat(&o.pieces[0], tag)
	}
	if errors.Is(err, client.ErrOverloaded) {
		o.via.unanswered.Add(-int64(len(o.pieces)))
	} else {
		h.must(err)
	}
}
