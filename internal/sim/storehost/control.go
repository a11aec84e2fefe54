package storehost

import (
	"context"
	"slices"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

// ReportAll announces every region of every live store. Called before Start, it returns once they
// are all answered.
func (h *Host) ReportAll(ctx context.Context) error {
	// Every host is open by now. Otherwise all would list the stores at their first handover, just as the load began.
	h.peers.client.Relist(ctx)
	return h.reporting.announceAll(ctx)
}

// Start begins the heartbeats and the load, whose times count from zero. If that is in the past,
// what was due before now is skipped. Call it once.
func (h *Host) Start(zero time.Time) {
	h.run.locked(func() {
		h.clock.start(zero)
		h.skipToNow()
		h.startEventLoop()
		h.generator.startCounting()
	})
}

// Halt stops anything new from falling due until Continue is called as many times. What has begun
// goes on.
func (h *Host) Halt() { h.run.locked(h.clock.halt) }

// Continue undoes one Halt. Nothing is due for the time in between.
func (h *Host) Continue() {
	h.run.locked(func() {
		h.clock.halts--
		if h.clock.running() {
			h.skipToNow()
		}
	})
}

// Drain sends the delayed reports of a halted host, and waits until its work is finished and its
// reports are answered. Finishing may give other hosts work, so a cluster is at rest only when one
// call on each host finds them all quiet: none had done anything since its last Drain.
func (h *Host) Drain(ctx context.Context) (quiet bool, err error) {
	err = h.run.await(ctx, func() bool {
		h.reporting.sendDelayed(time.Now(), true)
		if !h.run.idle() || !h.batches.idle() || !h.reporting.idle() || !h.writes.idle() || h.generator.isBehind() {
			return false
		}
		progress := h.batches.saved + h.reporting.sent + h.executor.attempts
		quiet, h.progressAtDrain = progress == h.progressAtDrain, progress
		return true
	})
	return quiet, err
}

// Resize has the regions that touch span draw their sizes from bytes, from each one's next
// heartbeat until undo is called. Where resizes overlap, the latest counts.
func (h *Host) Resize(span workload.Span, bytes workload.Dist) (undo func()) {
	r := &resize{keys: h.regions.keys.SpanRange(span), bytes: bytes}
	h.run.locked(func() { h.reporting.sizes.add(r) })
	return func() { h.run.locked(func() { r.undone = true }) }
}

// Surge has heartbeats fall due factor times as often, until undo is called. Surges that overlap multiply.
func (h *Host) Surge(factor float64) (undo func()) {
	h.run.locked(func() { h.reporting.hasten(factor) })
	return func() { h.run.locked(func() { h.reporting.hasten(1 / factor) }) }
}

// StopStores kills or pauses those of the stores that are on this host. A killed store loses its
// connections and its unanswered reports. A paused one keeps both, and does nothing new. With a
// takeover, each of their regions goes to a live store after a time drawn from it, in milliseconds.
// It returns a function that says how those have gone so far.
func (h *Host) StopStores(ids []uint64, pause bool, takeover *workload.Dist) func() measure.Takeovers {
	var planned *takeovers
	if takeover != nil {
		planned = &takeovers{delay: takeover, began: time.Now()}
	}
	h.run.lockedInTurn(func() { h.faults.stopStores(ids, pause, planned) })
	return func() (done measure.Takeovers) {
		if planned != nil {
			h.run.locked(func() { done = planned.done })
		}
		return done
	}
}

// ReturnStores undoes one StopStores. A store that comes back sends its outdated reports over one
// heartbeat period. If it was killed, it raises its terms and announces the regions it still has.
func (h *Host) ReturnStores(ids []uint64) {
	for _, id := range ids {
		h.run.lockedInTurn(func() { h.faults.returnStore(id) })
	}
}

// HostStopped says that a fault has stopped another host, until undo is called. Only then is the work
// that needs it not offered: a host that is merely too slow to answer must void the run.
func (h *Host) HostStopped(index int) (undo func()) {
	h.run.locked(func() { h.stores.remoteHostFaults[index]++ })
	return func() { h.run.locked(func() { h.stores.remoteHostFaults[index]-- }) }
}

// Regions visits the regions that the host leads, in key order, each as it was last reported. The
// report is valid only during its visit, which must not call the host.
func (h *Host) Regions(visit func(*region.Report)) {
	h.run.locked(func() {
		var report region.Report
		for row := range h.regions.table.From(nil) {
			h.regions.describe(&report, row)
			visit(&report)
		}
	})
}

// LastCommit returns a timestamp that none of the host's committed writes is later than.
func (h *Host) LastCommit() region.Timestamp { return region.Timestamp(h.batches.newestVersion.Load()) }

// Work returns the counts of each of the workload's load entries.
func (h *Host) Work() (work []Work) {
	h.run.locked(func() { work = slices.Clone(h.executor.counts) })
	return work
}

// LastWork is Work for a host that is about to be killed: what it has yet to finish was not offered.
func (h *Host) LastWork() []Work {
	var work workCounts
	h.run.locked(func() {
		work = slices.Clone(h.executor.counts)
		for _, s := range h.generator.streams {
			work[s.index].Offered -= s.inFlight
		}
		for _, t := range h.executor.waitingTasks() {
			work[t.index].Offered--
		}
		// The coordinator counts these as in flight.
		unstamped := h.participant.unstamped()
		for q := range h.writes.queuesIn(region.Range{}) {
			for _, w := range q.writes {
				if entry := work.credited(w); entry != nil && !unstamped[w] {
					entry.Offered--
				}
			}
		}
	})
	return work
}
