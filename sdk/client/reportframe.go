package client

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// frame is one message of reports.
type frame struct {
	reporter *Reporter
	reports  []queued
	body     []byte
	answers  []Answer
	call     *call
	// counts is how much it takes of maxFrames.
	counts   int
	contents contents
	// trip is nil unless one of its reports is followed, and dueAt is then the Reporter's.
	trip  *hops.Trip
	dueAt time.Duration
}

// isOneChange reports whether some reports are the pieces of one split or merge, or one alone.
func isOneChange(reports []queued) bool { return int(reports[len(reports)-1].piece) == len(reports)-1 }

// messagesWorth returns how many full messages these reports would make. Only a split or merge by itself can be longer than one.
func messagesWorth(reports []queued) int {
	bytes := 0
	if isOneChange(reports) {
		for i := range reports {
			bytes += wire.MaxReportBytes(&reports[i].Report)
		}
	}
	return 1 + bytes/frameBytes
}

// spareFrames is shared by all Reporters, so that an idle one holds no buffers and a busy one gets
// those that are still in the cache.
var spareFrames = sync.Pool{New: func() any { return new(frame) }}

func (f *frame) encode() []byte {
	// A long split gets about the room that it needs, at once.
	const usualBesideKeys = 32
	bytes := 0
	for i := 0; i < len(f.reports) && f.counts > 1; i++ {
		bytes += len(f.reports[i].Range.Start) + len(f.reports[i].Range.End) + usualBesideKeys
	}
	encoder := wire.ReportEncoder{Buf: longBody.grow(f.body[:0], bytes)}
	for i := range f.reports {
		encoder.Add(&f.reports[i].Report, f.reports[i].piece > 0)
	}
	f.body = encoder.Buf
	return f.body
}

// tenure is what orders reports that have no counter. Of two with the same, the last to be saved counts.
type tenure struct {
	id, term uint64
	epoch    region.Epoch
}

func (q *queued) tenure() tenure { return tenure{q.ID, q.Term, q.Epoch} }

// atRiskFrom returns a test for the reports that one in next must not overtake, or nil if there can be none. A measured report
// would be outdated by an unmeasured one, and its size lost. A heartbeat at counter 0 would be saved over an announcement of the same epoch and term.
func atRiskFrom(next []queued) func(queued) bool {
	var unmeasured []uint64
	var uncounted map[tenure]bool
	for i := range next {
		q := &next[i]
		if q.Unmeasured {
			unmeasured = append(unmeasured, q.ID)
		}
		if q.Counter == 0 && !q.Short {
			if uncounted == nil {
				uncounted = map[tenure]bool{}
			}
			uncounted[q.tenure()] = true
		}
	}
	if unmeasured == nil && uncounted == nil {
		return nil
	}
	ids, tenures := slices.Sorted(slices.Values(unmeasured)), uncounted
	return func(q queued) bool {
		_, found := slices.BinarySearch(ids, q.ID)
		return found && !q.Unmeasured || q.Short && tenures[q.tenure()]
	}
}

// couldPass reports whether a report in next that has no counter could be saved while an earlier one of its region, which is
// still unanswered, is asked for again. Nothing would then tell the two apart, and the earlier would be saved over the later.
func couldPass(next []queued, sent []*frame) bool {
	return sharesRegions(next, sent, func(q *queued) bool { return q.Counter == 0 })
}

// sharesRegions reports whether a report in next that counts is of a region that has an unanswered one.
func sharesRegions(next []queued, sent []*frame, counts func(*queued) bool) bool {
	var ids []uint64
	for i := 0; i < len(next) && len(sent) > 0; i++ {
		if counts(&next[i]) {
			ids = append(ids, next[i].ID)
		}
	}
	slices.Sort(ids)
	return ids != nil && slices.ContainsFunc(sent, func(f *frame) bool {
		return slices.ContainsFunc(f.reports, func(q queued) bool {
			_, found := slices.BinarySearch(ids, q.ID)
			return found
		})
	})
}

// sharesKeys reports whether a full report in next has keys of one that is still unanswered. That one may be asked for again,
// and the replicas keep reports in their order only within a message.
func sharesKeys(next []queued, sent []*frame) bool {
	if !slices.ContainsFunc(sent, (*frame).announces) {
		return false
	}
	var ranges []region.Range
	for i := range next {
		switch q := &next[i]; {
		case q.piece > 0 && ranges != nil:
			ranges[len(ranges)-1].End = q.Range.End
		case !q.Short:
			ranges = append(ranges, q.Range)
		}
	}
	union := keymap.Union(ranges)
	shares := func(q queued) bool {
		at := sort.Search(len(union), func(i int) bool { return union[i].EndsAfter(q.Range.Start) })
		return !q.Short && at < len(union) && union[at].Overlaps(q.Range)
	}
	return slices.ContainsFunc(sent, func(f *frame) bool { return f.announces() && slices.ContainsFunc(f.reports, shares) })
}

func (f *frame) announces() bool { return f.contents&announcements != 0 }

// beforeRepeatedPiece ends a message before it reports again, with no counter, a piece of one of its own splits or merges. That
// is asked for again whole if any piece's keys were reset, and would then be saved over the later report.
func beforeRepeatedPiece(next []queued) []queued {
	pieces := map[tenure]bool{}
	for i := 0; i < len(next) && !isOneChange(next); i++ {
		switch q := &next[i]; {
		case q.Counter > 0:
		case pieces[q.tenure()]:
			return next[:i-int(q.piece)]
		case q.inGroup:
			pieces[q.tenure()] = true
		}
	}
	return next
}

func (f *frame) fill(r *Reporter, reports []queued, seen uint64, atRisk func(queued) bool) {
	// A short one might have to be sent again in full.
	for i := 0; atRisk != nil && i < len(reports); i++ {
		reports[i].Short = reports[i].Short && !atRisk(reports[i])
	}
	// Once the lock is released, others read them.
	for i := range reports {
		reports[i].Seen = seen
		if reports[i].given != 0 && f.trip == nil {
			f.trip, f.dueAt = new(hops.Trip), r.dueAt
		}
	}
	f.reporter, f.reports = r, reports
	f.counts, f.contents = messagesWorth(reports), contentsOf(len(reports), countFull(reports))
}

// tellPaths tells of those reports that are followed, and have their answers.
func (f *frame) tellPaths(answers []Answer) {
	if f.trip == nil || f.call.answeredOn == nil {
		return
	}
	to, now := f.call.answeredOn.Target, hops.Now()
	for i := range f.reports {
		if q := &f.reports[i]; q.given != 0 && slices.ContainsFunc(answers, func(a Answer) bool { return a.Tag == q.tag }) {
			hops.Tell(hops.Path{
				Tag: q.tag, Given: q.given, Due: f.dueAt, Delivered: now, Resent: q.retried || !q.Short,
				Replica: to.Address, Gateway: to.Gateway, Trip: *f.trip,
			})
		}
	}
}

// recycle empties f and keeps it for another message, or its buffers if they are unusually large.
func (f *frame) recycle() {
	if max(cap(f.reports), cap(f.answers)) > keptReports {
		longReports.keep(f.reports)
		longAnswers.keep(f.answers)
		longBody.keep(f.body)
		return
	}
	clear(f.reports)
	clear(f.answers)
	*f = frame{reports: f.reports[:0], body: wire.Recycle(f.body), answers: f.answers[:0]}
	spareFrames.Put(f)
}

func (f *frame) answered(body []byte, err error) {
	r := f.reporter
	var position uint64
	var exceptions []wire.Exception
	if err == nil {
		position, exceptions, err = wire.DecodeVerdicts(body, len(f.reports))
		err = refusal.Invalid.If(err)
	}
	if err == nil {
		r.client.writes.see(position)
	}
	if r.lane.life.Err() != nil {
		return
	}
	if errors.Is(err, errHandedBack) {
		r.takeBack(f)
		return
	}
	if err != nil {
		// This may be the goroutine that called Flush, holding a lock that OnAnswers takes.
		go func() {
			r.deliver(f, func(_ int, a *Answer) { a.Verdict, a.Err = region.Invalid, err })
			r.pump()
		}()
		return
	}
	r.deliver(f, func(index int, a *Answer) {
		a.Position, a.Replica = position, f.call.replica
		if len(exceptions) > 0 && exceptions[0].Index == index {
			a.except(&exceptions[0])
			exceptions = exceptions[1:]
		}
	})
	r.pump()
}
