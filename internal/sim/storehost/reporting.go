package storehost

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/schedule"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/server/internal/sim/workload"
)

// maxBurst is the most heartbeats sent in one step, and how far announceAll runs ahead of its answers.
const maxBurst = 8192

// announcedPerTurn is how many regions an average store announces before the next has its turn.
const announcedPerTurn = 32

// reporting sends the stores' reports: heartbeats on a schedule, and announcements of new epochs and
// terms. It delays and duplicates some, as the workload says.
type reporting struct {
	run        *runner
	clock      *clock
	batches    *batchWriter
	stores     *storeSet
	regions    *regionSet
	observer   ReportObserver
	rng        *rand.Rand
	heartbeats *workload.Heartbeats
	delivery   *workload.Delivery
	// maxUnanswered is shared among the stores by their regions.
	maxUnanswered int

	sizes sizer
	// nextHeartbeats holds each store at the time of its next heartbeat.
	nextHeartbeats timerQueue[*store]
	// delayed holds late, duplicate and outdated reports until they are due.
	delayed timerQueue[outgoing]
	sent    uint64

	// The rest is working space for one store's heartbeats.
	members []uint32
	rows    []*table.Row
	reports [itemsPerStep]region.Report
}

// outgoing is an announcement, or some heartbeats, on the way to the client.
type outgoing struct {
	via          *reporter
	pieces       []region.Report
	announcement bool
}

func (r *reporting) idle() bool { return r.delayed.empty() && r.unanswered() == 0 }

func (r *reporting) unanswered() (total int64) {
	for _, s := range r.stores.all {
		if !s.reporter.killed.Load() {
			total += s.reporter.unanswered.Load()
		}
	}
	return total
}

// reportable returns a schedule's member as a region, or nil if it must not be reported now: it is
// frozen, or its epoch is not saved yet and is about to be announced.
func (r *reporting) reportable(member uint32) *table.Row {
	if member == schedule.Vacant {
		return nil
	}
	if row := r.regions.table.Row(table.Handle(member)); row.State != table.Frozen && row.SavedBy <= r.batches.saved {
		return row
	}
	return nil
}

// announceAll is Host.ReportAll. It is called without the lock. Real stores would all report at once, so
// they take turns here, and each goes through the same share of its regions in a round.
func (r *reporting) announceAll(ctx context.Context) error {
	var rounds int
	r.run.locked(func() { rounds = r.regions.table.Len()/len(r.stores.all)/announcedPerTurn + 1 })
	next := make([]int, len(r.stores.all))
	for round := 1; round <= rounds; round++ {
		for i := 0; i < len(next); {
			err := r.run.await(ctx, func() bool {
				if r.unanswered() > maxBurst {
					return false
				}
				for room := itemsPerStep; room > 0 && i < len(next); {
					s := r.stores.all[i]
					end := len(s.schedule.Members()) * round / rounds
					count := min(end-next[i], room)
					r.announceMembers(s, s.schedule.Members()[next[i]:][:count])
					next[i], room = next[i]+count, room-count
					if next[i] == end {
						i++
					}
				}
				return true
			})
			if err != nil {
				return fmt.Errorf("report the stores' regions: %w", err)
			}
		}
	}
	return r.run.await(ctx, func() bool { return r.clock.started || r.unanswered() == 0 })
}

func (r *reporting) announceMembers(s *store, members []uint32) {
	now := time.Now()
	for _, member := range members {
		if row := r.reportable(member); row != nil && s.live() {
			r.send(outgoing{via: s.reporter, pieces: r.regions.nextReport(row), announcement: true}, now)
		}
	}
}

// announce saves a region that has a new range or leader, or the pieces of a split, and then reports it.
func (r *reporting) announce(rows ...*table.Row) {
	o := outgoing{via: r.regions.leaderOf(rows[0]).reporter, announcement: true}
	for _, row := range rows {
		r.regions.save(row, nil)
		o.pieces = append(o.pieces, r.regions.nextReport(row)...)
	}
	r.batches.afterSave(func() {
		if now := time.Now(); !r.holdBack(o, now) {
			r.send(o, now)
		}
	})
}

// repeat announces again the regions that a store leads of some keys. Each report is as likely to be late as any other.
func (r *reporting) repeat(s *store, keys region.Range) {
	for row := r.regions.table.Find(keys.Start); row != nil && s.live() && r.clock.running(); {
		if r.regions.leaderOf(row) == s && r.reportable(uint32(row.Handle())) != nil {
			o := outgoing{via: s.reporter, pieces: r.regions.nextReport(row), announcement: true}
			if now := time.Now(); !r.holdBack(o, now) {
				r.send(o, now)
			}
		}
		end := r.regions.table.Range(row).End
		if len(end) == 0 || !keys.EndsAfter(end) {
			return
		}
		row = r.regions.table.Find(end)
	}
}

func (r *reporting) restartHeartbeats() {
	r.nextHeartbeats = timerQueue[*store]{}
	for _, s := range r.stores.all {
		s.schedule.SkipTo(r.clock.resumedAt)
		r.scheduleHeartbeat(s)
	}
}

func (r *reporting) hasten(factor float64) {
	r.nextHeartbeats = timerQueue[*store]{}
	for _, s := range r.stores.all {
		s.schedule.Hasten(factor, r.clock.elapsed())
		r.scheduleHeartbeat(s)
	}
}

func (r *reporting) scheduleHeartbeat(s *store) {
	if due := s.schedule.Due(); due < r.clock.end {
		r.nextHeartbeats.add(r.clock.zero.Add(due), s)
	}
}

// sendHeartbeats sends those that are due, the earliest first. It finishes a store's tick, or its
// burst, in one go, so that the client can make one frame of it.
func (r *reporting) sendHeartbeats(now time.Time) {
	for taken := 0; taken < itemsPerStep; {
		s, at, ok := r.nextHeartbeats.take(now)
		if !ok {
			return
		}
		r.members = s.schedule.TakeDue(r.members[:0], maxBurst-taken)
		taken += len(r.members)
		// In a loop of their own, the rows' cache misses overlap.
		r.rows = r.rows[:0]
		for _, member := range r.members {
			if row := r.reportable(member); row != nil {
				r.rows = append(r.rows, row)
			}
		}
		switch {
		case len(r.rows) == 0 || !s.live():
		case r.roomOf(s) <= 0:
			r.observer.Skipped(len(r.rows), at)
		default:
			for rows := range slices.Chunk(r.rows, itemsPerStep) {
				r.heartbeat(s.reporter, rows, at)
			}
		}
		r.flush(s.reporter)
		r.scheduleHeartbeat(s)
	}
}

// heartbeat reports some of one store's regions.
func (r *reporting) heartbeat(via *reporter, rows []*table.Row, due time.Time) {
	count := 0
	r.regions.table.Touch(rows)
	for _, row := range rows {
		r.sizes.update(row)
		row.Counter++
		r.regions.describe(&r.reports[count], row)
		if !r.holdBack(outgoing{via: via, pieces: r.reports[count : count+1]}, due) {
			count++
		}
	}
	r.send(outgoing{via: via, pieces: r.reports[:count]}, due)
}

// roomOf returns how many more of a store's reports may wait. One heartbeat of each region always may,
// since a workload can make them all due at once.
func (r *reporting) roomOf(s *store) int {
	regions := len(s.schedule.Members())
	return max(r.maxUnanswered*regions/max(r.regions.table.Len(), 1), regions) - int(s.reporter.unanswered.Load())
}

// holdBack makes a report late, or sends it again later, as the workload says. Unless it is late, the caller sends it.
func (r *reporting) holdBack(o outgoing, due time.Time) (late bool) {
	if late = chance(r.rng, r.delivery.LateFraction); late {
		due = due.Add(r.delivery.LateMillis.Millis(r.rng))
		r.delay(o, due)
	}
	if chance(r.rng, r.delivery.DuplicateFraction) {
		r.delay(o, due.Add(r.delivery.LateMillis.Millis(r.rng)))
	}
	return late
}

func (r *reporting) delay(o outgoing, until time.Time) {
	o.pieces = slices.Clone(o.pieces)
	r.delayed.add(until, o)
}

// sendOutdated spreads over one heartbeat period the reports of regions that a store has lost.
func (r *reporting) sendOutdated(via *reporter, lost []region.Report) {
	now, period := time.Now(), r.heartbeats.Interval.Duration()
	for i := range lost {
		due := now.Add(longestSleep + period/time.Duration(len(lost))*time.Duration(i))
		r.delayed.add(due, outgoing{via: via, pieces: lost[i : i+1]})
	}
}

// sendDelayed sends some of the delayed reports: those that are due or, with early, any.
func (r *reporting) sendDelayed(now time.Time, early bool) {
	limit := now
	if early {
		limit = now.Add(math.MaxInt64)
	}
	for range itemsPerStep {
		o, due, ok := r.delayed.take(limit)
		if !ok {
			return
		}
		// Time in which the host was halted does not count as the report's latency.
		if due.After(now) || !r.clock.running() || due.Sub(r.clock.zero) < r.clock.resumedAt {
			due = now
		}
		r.send(o, due)
		r.flush(o.via)
	}
}

// flush sends the heartbeats of a store that reports on a timer, since no more will come before its
// next tick. Without a timer, the client chooses how long to batch them.
func (r *reporting) flush(via *reporter) {
	if r.heartbeats.Tick > 0 {
		via.Flush()
	}
}

func (r *reporting) send(o outgoing, due time.Time) {
	if o.via.killed.Load() {
		return
	}
	tag := r.observer.Sending(o.pieces, due, o.announcement)
	r.sent++
	o.via.unanswered.Add(int64(len(o.pieces)))
	if o.announcement {
		r.handedOver(o.via, len(o.pieces), o.via.Announce(o.pieces, tag))
		return
	}
	for i := range o.pieces {
		r.handedOver(o.via, 1, o.via.Heartbeat(&o.pieces[i], tag+uint64(i)))
	}
}

// handedOver takes the client's word on some reports.
func (r *reporting) handedOver(via *reporter, count int, err error) {
	switch {
	case err == nil:
	case errors.Is(err, client.ErrOverloaded):
		via.unanswered.Add(-int64(count))
	default:
		r.run.must(err)
	}
}

// disconnect abandons a killed store's unanswered reports.
func (r *reporting) disconnect(s *store) {
	s.reporter.killed.Store(true)
	r.observer.Abandoned(s.id)
	r.run.background(s.reporter.Close)
}
