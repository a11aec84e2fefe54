package storehost

import (
	"cmp"
	"math/rand/v2"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/storehost/schedule"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

// takeoverBackoff is the wait before a takeover that could not be made is tried again.
const takeoverBackoff = 50 * time.Millisecond

// takeovers are those of one fault. Each is due after a delay, in milliseconds.
type takeovers struct {
	delay *workload.Dist
	began time.Time
	done  measure.Takeovers
}

// outage is one stretch of time that a store spends killed or paused.
type outage struct {
	// faults counts the overlapping faults that keep the store stopped.
	faults int
	killed bool
	// takeovers are those of the last such fault to have any.
	takeovers *takeovers
	// lost holds the outdated report that the store will send for each region taken from it.
	lost []region.Report
}

// faults stops and returns stores, and has live stores take over their regions meanwhile.
type faults struct {
	run       *runner
	rng       *rand.Rand
	batches   *batchWriter
	stores    *storeSet
	regions   *regionSet
	reporting *reporting
	writes    *writeSet
	feeds     *feeds
	mover     *mover
}

// stopStores stops them all at once, and then goes through their regions between heartbeats.
func (f *faults) stopStores(ids []uint64, pause bool, takeover *takeovers) {
	now := time.Now()
	for _, id := range ids {
		f.stopStore(id, pause, takeover)
	}
	for _, id := range ids {
		if s := f.stores.byID[id]; s != nil {
			f.inSteps(s, func(row *table.Row) { f.loseLeader(row, takeover, now) })
		}
	}
}

func (f *faults) stopStore(id uint64, pause bool, takeover *takeovers) {
	s := f.stores.byID[id]
	if s == nil {
		f.stores.remoteStoreFaults[id]++
		return
	}
	if s.live() {
		s.outage = &outage{}
	}
	o := s.outage
	o.faults++
	o.takeovers = cmp.Or(takeover, o.takeovers)
	if !pause && !o.killed {
		o.killed = true
		f.reporting.disconnect(s)
		if s.feed != nil {
			s.feed.Close()
		}
	}
}

// inSteps visits the regions that s leads, and releases the lock meanwhile. It may miss those that come to s by then.
func (f *faults) inSteps(s *store, visit func(*table.Row)) {
	f.run.each(len(s.schedule.Members()), func(turn int) {
		if member := s.schedule.Members()[turn]; member != schedule.Vacant {
			visit(f.regions.table.Row(table.Handle(member)))
		}
	})
}

// loseLeader notes that a region's leader is stopped, and schedules its takeover if there is to be one.
func (f *faults) loseLeader(row *table.Row, takeover *takeovers, since time.Time) {
	f.regions.markLeaderless(row, since)
	if takeover != nil {
		due := since.Add(takeover.delay.Millis(f.rng))
		f.scheduleTakeover(time.Until(due), attempt{row: row, outage: f.regions.leaderOf(row).outage, of: takeover, due: due})
	}
}

// attempt is the takeover of one region.
type attempt struct {
	row    *table.Row
	outage *outage
	of     *takeovers
	due    time.Time
	tries  int
}

// scheduleTakeover does nothing in the end if the row has been reused, or the outage is over.
func (f *faults) scheduleTakeover(delay time.Duration, a attempt) {
	id := a.row.ID
	f.run.after(delay, func() {
		if a.row.ID == id && f.regions.leaderOf(a.row).outage == a.outage {
			f.takeOver(a)
		}
	})
}

// takeOver gives a stopped store's region to a live store, on this host if it has one.
func (f *faults) takeOver(a attempt) {
	row := a.row
	if row.State != table.Settled {
		f.scheduleTakeover(takeoverBackoff, a)
		return
	}
	to := f.stores.randomOther(row)
	if s := f.stores.randomLive(); s != nil {
		to = s.id
	}
	mv := moveTo(to).then(func(result moveResult) {
		if result.err == nil {
			a.of.done.Add(measure.Takeovers{Last: time.Since(a.of.began), Late: time.Since(a.due)})
		} else if a.tries < maxTries {
			a.tries++
			f.scheduleTakeover(takeoverBackoff, a)
		}
	})
	mv.takeover = true
	f.mover.start(row, mv)
}

func (f *faults) returnStore(id uint64) {
	s := f.stores.byID[id]
	if s == nil {
		f.stores.remoteStoreFaults[id]--
		return
	}
	o := s.outage
	if o == nil {
		return
	}
	o.faults--
	if o.faults > 0 {
		return
	}
	f.readyReturn(s, o)
	s.outage = nil
	if o.killed {
		s.reporter = f.stores.newReporter(s.id)
		f.feeds.start(s, f.mover.released)
	}
	// Even an outdated epoch is reported only once it has been saved.
	via := s.reporter
	f.batches.afterSave(func() { f.reporting.sendOutdated(via, o.lost) })
	f.regions.eachLedBy(s, f.markLed)
	f.inSteps(s, func(row *table.Row) {
		f.writes.assign(s, f.regions.table.Range(row))
		if o.killed && row.State != table.Frozen {
			row.Term, row.Counter = row.Term+1, 0
			f.reporting.announce(row)
		}
	})
}

// readyReturn does, between heartbeats, the long work that must be over before a store is live.
func (f *faults) readyReturn(s *store, o *outage) {
	f.inSteps(s, f.markLed)
	// Takeovers go on meanwhile.
	for left := o.lost; len(left) > 0 && !o.killed && s.feed != nil && f.run.ctx.Err() == nil; {
		released := len(o.lost)
		f.run.each(len(left), func(i int) { s.feed.Release(left[i].Range) })
		left = o.lost[released:]
	}
}

func (f *faults) markLed(row *table.Row) {
	if row.State != table.Frozen {
		f.regions.markLed(row)
	}
}
