package storehost

import (
	"cmp"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

// takeoverRetry is the wait before a takeover that could not be made is tried again.
const takeoverRetry = 50 * time.Millisecond

// stop is one time that a store spends stopped.
type stop struct {
	// depth counts the overlapping faults that keep the store stopped.
	depth  int
	killed bool
	// takeover is that of the last such fault to have one.
	takeover *workload.Dist
	// lost holds the store's own last word on each region that was taken from it.
	lost []region.Report
}

// StopStores kills or pauses those of the stores that are on this host. A killed store loses its
// connections and its unanswered reports. A paused one keeps both, and does nothing new. With a
// takeover, each of their regions goes to a live store after a time drawn from it, in milliseconds.
func (h *Host) StopStores(ids []uint64, pause bool, takeover *workload.Dist) {
	for _, id := range ids {
		if s := h.stores[id]; s != nil {
			h.locked(func() { h.stopStore(s, pause, takeover) })
		} else {
			h.locked(func() { h.stoppedElsewhere[id]++ })
		}
	}
}

// HostStopped says that a fault has stopped another host, until undo is called. Only then is the work
// that needs it not offered: a host that is merely too slow to answer must void the run.
func (h *Host) HostStopped(index int) (undo func()) {
	h.locked(func() { h.stoppedHosts[index]++ })
	return func() { h.locked(func() { h.stoppedHosts[index]-- }) }
}

func (h *Host) stopStore(s *store, pause bool, takeover *workload.Dist) {
	if s.stop == nil {
		s.stop = &stop{}
	}
	stopped, now := s.stop, time.Now()
	stopped.depth++
	stopped.takeover = cmp.Or(takeover, stopped.takeover)
	if !pause && !stopped.killed {
		stopped.killed = true
		s.reporter.killed.Store(true)
		h.cfg.Reports.Abandoned(s.id)
		h.background(s.reporter.Close)
		if s.feed != nil {
			s.feed.Close()
		}
	}
	h.eachRegion(s, func(row *table.Row) { h.strand(row, takeover, now) })
}

// strand notes that a region's leader is stopped, and schedules its takeover if there is to be one.
func (h *Host) strand(row *table.Row, takeover *workload.Dist, now time.Time) {
	h.markLeaderless(row, now)
	if takeover != nil {
		h.scheduleTakeover(takeover.Millis(h.rng), row, h.leaderOf(row).stop, 0)
	}
}

func (h *Host) scheduleTakeover(delay time.Duration, row *table.Row, stopped *stop, tries int) {
	id := row.ID
	h.after(delay, func() {
		if row.ID == id && h.leaderOf(row).stop == stopped {
			h.takeOver(row, stopped, tries)
		}
	})
}

// takeOver gives a stopped store's region to a live store, on this host if it has one.
func (h *Host) takeOver(row *table.Row, stopped *stop, tries int) {
	retry := func(err error) {
		if err != nil && tries < maxTries {
			h.scheduleTakeover(takeoverRetry, row, stopped, tries+1)
		}
	}
	if row.State != table.Settled {
		h.scheduleTakeover(takeoverRetry, row, stopped, tries)
		return
	}
	to := h.otherStore(row)
	if s := h.liveStore(); s != nil {
		to = s.id
	}
	h.move(row, &departure{handover: &simpb.SimHandover{Store: to}, takeover: true, result: retry})
}

// ReturnStores undoes one StopStores. A store that comes back sends its outdated reports over one
// heartbeat period. If it was killed, it raises its terms and announces the regions it still has.
func (h *Host) ReturnStores(ids []uint64) {
	for _, id := range ids {
		if s := h.stores[id]; s != nil {
			h.locked(func() { h.returnStore(s) })
		} else {
			h.locked(func() { h.stoppedElsewhere[id]-- })
		}
	}
}

func (h *Host) returnStore(s *store) {
	stopped := s.stop
	if stopped == nil {
		return
	}
	if stopped.depth--; stopped.depth > 0 {
		return
	}
	s.stop = nil
	if stopped.killed {
		s.reporter = h.newReporter(s.id)
		h.startFeed(s)
	}
	if s.feed != nil && !stopped.killed {
		for i := range stopped.lost {
			s.feed.Release(stopped.lost[i].Range)
		}
	}
	// Even an outdated epoch is reported only once it has been saved.
	via := s.reporter
	h.afterSave(func() { h.sendOutdated(via, stopped.lost) })
	h.eachRegion(s, func(row *table.Row) {
		h.rehome(s, h.table.Range(row))
		if row.State == table.Frozen {
			return
		}
		h.markLed(row)
		if stopped.killed {
			row.Term, row.Counter = row.Term+1, 0
			h.announce(row)
		}
	})
}

func (h *Host) sendOutdated(via *reporter, lost []region.Report) {
	now, period := time.Now(), h.cfg.Workload.Heartbeats.Interval.Duration()
	for i := range lost {
		due := now.Add(longestSleep + period/time.Duration(len(lost))*time.Duration(i))
		h.reports.held.add(due, outgoing{via: via, pieces: lost[i : i+1]})
	}
}

func (h *Host) markLeaderless(row *table.Row, since time.Time) {
	if !row.Leaderless {
		row.Leaderless = true
		h.cfg.Writes.Leaderless(h.table.Range(row), since)
	}
}

func (h *Host) markLed(row *table.Row) {
	if row.Leaderless {
		row.Leaderless = false
		h.cfg.Writes.Led(h.table.Range(row), time.Now())
	}
}
