package ledger

import (
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
)

// Cutoff is a period in which a replica could not reach a majority.
type Cutoff struct {
	Replica uint64
	measure.Period
}

// Briefing is what the coordinator has to tell a ledger.
type Briefing struct {
	// Ends holds the news of the host's lives that something replaces.
	Ends    truth.Bulletin
	Cutoffs []Cutoff
	// Samples are size answers. The ledger must have been told every end up to their arrival.
	Samples []Sample
	// Horizon is a time before which no sample to come was sent, and up to which all ends are told.
	Horizon time.Duration
	// Slack is how far two clocks may differ.
	Slack time.Duration
	// SteadyFor is the workload's size_exact_within_s.
	SteadyFor time.Duration
	// Partial says that some host is lost, so that a life may have been replaced without any news of it.
	Partial bool
}

// Brief takes in a briefing, and returns the host's share of the truth for each of its samples.
func (l *Ledger) Brief(b *Briefing) []Share {
	l.slack, l.steadyFor = b.Slack, b.SteadyFor
	for news := range b.Ends.All() {
		if i, ok := l.index[news.Name.Hash()]; ok {
			if l.Stories[i] == nil {
				l.Stories[i] = &story{End: truth.Unsent}
			}
			l.Stories[i].End.Merge(news.End)
			l.Lives[i].Ending, l.ending[i] = true, struct{}{}
		}
	}
	shares := l.shares(b.Samples)
	l.settle(b)
	return shares
}

// timeAnswers records the latency of count reports like r, which have just been answered.
func (l *Ledger) timeAnswers(r *report, count uint64) {
	if count == 0 {
		return
	}
	l.heartbeats.Record(l.schedule, r.Due, r.Answered, count)
	if r.Notice {
		l.notices.Record(l.schedule, r.Due, r.Answered, count)
	}
	if !r.saved() {
		l.sheet.Series(measure.Unsaved).Record(l.schedule, r.Due, r.Answered, count)
	}
}

func (l *Ledger) checkGrace(r *report, answered time.Duration) {
	if l.schedule == nil {
		return
	}
	if until, excused := l.schedule.Excuse(r.Due, answered); excused && answered > until+measure.Patience {
		start := l.schedule.Load.From
		l.sheet.Fault(measure.GraceOverruns, "store %d's report of region %d, due %v into the load, was still open at %v; its grace ended at %v",
			r.Store, l.Lives[r.Life].ID, r.Due-start, answered-start, until-start)
	}
}

// GiveUp records every report that is still open as never answered.
func (l *Ledger) GiveUp() {
	for i := range l.Reports {
		alarm.Yield(i)
		if r := &l.Reports[i]; !r.Timed {
			r.Timed = true
			l.doubt(r)
			l.sheet.Series(measure.Heartbeat).RecordFailure(l.schedule, r.Due, l.until, 1)
			l.checkGrace(r, l.until)
		}
	}
}

// settle judges the answers from before the horizon, moves their sizes into Sizes, and forgets what
// no check can need again.
func (l *Ledger) settle(b *Briefing) {
	kept, judged := l.Reports[:0], uint64(0)
	for i := range l.Reports {
		alarm.Yield(i)
		r := &l.Reports[i]
		if i%touchedAtOnce == 0 && r.Sent < b.Horizon {
			l.touch(i, touchedAtOnce, true)
		}
		if r.Answered < b.Horizon && !r.Judged {
			r.Judged = true
			if l.schedule != nil && r.Due >= l.schedule.Load.From {
				judged++
			}
			l.judge(r, b)
			l.takeSize(r)
		}
		if r.Timed && (r.Judged || r.Answered == measure.Never) && !l.mayMatter(r, b.Horizon) {
			l.Lives[r.Life].Reports--
		} else {
			kept = append(kept, *r)
		}
	}
	// The room that a backlog took is let go.
	if l.Reports = kept; max(len(kept)*8, l.reserved*2) < cap(kept) && cap(kept) > 64*pageItems {
		l.Reports = regrown(kept, l.reserved)
	}
	l.sheet.Counts[measure.CheckedReports] += judged
	looked := 0
	for i := range l.ending {
		looked++
		alarm.Yield(looked)
		if _, untold := l.changed[i]; !untold && l.Lives[i].Reports == 0 && l.Stories[i].End.Acked < b.Horizon {
			delete(l.index, l.Lives[i].NameHash)
			delete(l.Stories, i)
			delete(l.ending, i)
			l.Lives[i], l.Sizes[i], l.free = life{}, size{Changed: measure.Never}, append(l.free, i)
		}
	}
}

// mayMatter reports whether the map may hold a report that is not known to have been saved.
func (l *Ledger) mayMatter(r *report, horizon time.Duration) bool {
	if r.saved() || !r.Doubted || l.endOf(r.Life).Acked < horizon {
		return false
	}
	return l.Sizes[r.Life].Changed == measure.Never || r.Counter > l.Lives[r.Life].Counter
}

func (l *Ledger) takeSize(r *report) {
	life, s := &l.Lives[r.Life], &l.Sizes[r.Life]
	first := s.Changed == measure.Never
	if !r.saved() || !first && r.Counter <= life.Counter {
		return
	}
	if first || s.Bytes != r.Bytes {
		s.Changed = r.Answered
	}
	life.Counter, s.Bytes, s.Keys = r.Counter, r.Bytes, r.Keys
}

func (l *Ledger) judge(r *report, b *Briefing) {
	end := l.endOf(r.Life)
	wrong := func(why string) {
		l.sheet.Fault(measure.WrongAnswers, "store %d's report of region %d, sent at %v, was answered %q at position %d by replica %d, %s",
			r.Store, l.Lives[r.Life].ID, r.Sent, r.Verdict, r.Position, r.Replica, why)
	}
	switch r.Verdict {
	case region.Saved:
		if r.Behind || end.Acked < r.Sent-l.slack {
			wrong("though a newer one had been acknowledged")
		}
		for _, cutoff := range b.Cutoffs {
			if cutoff.Replica == uint64(r.Replica) && cutoff.Covers(r.Sent-l.slack, r.Answered+l.slack) {
				l.sheet.Fault(measure.MinorityAcks, "replica %d, cut off since %v, acknowledged a report sent at %v", r.Replica, cutoff.From, r.Sent)
			}
		}
	case region.Outdated:
		if b.Partial {
			return
		}
		l.sheet.Counts[measure.CheckedOutdated]++
		if !r.Overtaken && end.Sent > r.Answered+l.slack {
			wrong("though no newer one had been sent")
		}
	case region.Superseded:
	default:
		wrong("though it is valid")
	}
}
