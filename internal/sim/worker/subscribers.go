package worker

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/subscribers"
	"quarry.example/quarry/server/internal/sim/workload"
)

func (l *Load) subscribersConfig(zero time.Duration) subscribers.Config {
	w, turns := l.workload, map[bool]int{}
	config := subscribers.Config{
		Registry: l.client, Client: l.clientConfig(), Epoch: l.clock.Local(zero), Seed: w.Rand("subscribers", l.config.Index).Uint64(), Outages: w.FeedOutages(),
	}
	for i, c := range w.Subscribers {
		share := l.assigned.Subscribers
		if c.IsBystander() {
			share = l.assigned.Bystanders
		}
		if c.From >= w.Duration || share.Of == 0 {
			continue
		}
		if c.To >= w.Duration {
			c.To = 0
		}
		config.Cohorts = append(config.Cohorts, subscribers.Cohort{Cohort: c, Index: i, Ranges: l.rangesOf(i, share, turns[c.IsBystander()])})
		turns[c.IsBystander()] += c.Connections()
	}
	return config
}

// rangesOf draws all of a cohort's ranges, so that they do not depend on the number of workers, and
// returns this worker's. Workers take connections in turn, but neighbouring ranges, so that each reads
// only a part of the journals.
func (l *Load) rangesOf(cohort int, share workload.Share, turn int) []region.Range {
	ranges := l.keys.CohortRanges(cohort)
	var before, own int
	for n := range ranges {
		switch worker := (turn + n/l.workload.Subscribers[cohort].PerConnection) % share.Of; {
		case worker < share.Index:
			before++
		case worker == share.Index:
			own++
		}
	}
	slices.SortStableFunc(ranges, func(a, b region.Range) int { return bytes.Compare(a.Start, b.Start) })
	ranges = ranges[before:][:own]
	l.workload.Rand("connections", cohort).Shuffle(own, func(i, j int) { ranges[i], ranges[j] = ranges[j], ranges[i] })
	return ranges
}

// DrainOrder has the subscribers drain.
type DrainOrder struct {
	LastCommit region.Timestamp
	Patience   time.Duration
}

// Drain lifts the subscribers' caps and faults, and returns when they had all resolved past the last
// write. They must also resolve past the end of the load, which may be long after it.
func (l *Load) Drain(order DrainOrder, at *time.Duration) error {
	if l.subscribers == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, order.Patience)
	defer cancel()
	if err := l.subscribers.Drain(ctx, order.LastCommit); err != nil {
		return err
	}
	*at = l.clock.Now()
	return l.subscribers.Drain(ctx, region.TimestampAt(l.clock.Local(l.schedule.Load.To)))
}

// Journal says where a store host's journal is.
type Journal struct {
	Address string
	// Ahead is how far the host's wall clock is ahead of this worker's.
	Ahead time.Duration
}

// CheckFeeds stops the subscribers, and holds what they got against the hosts' journals.
func (l *Load) CheckFeeds(journals []Journal, sheet *measure.Sheet) error {
	*sheet = *measure.NewSheet()
	if l.subscribers == nil {
		return nil
	}
	var sources []subscribers.Journal
	for _, j := range journals {
		sources = append(sources, subscribers.Journal{Ahead: j.Ahead, Open: func(ctx context.Context, keys region.Range) (io.ReadCloser, error) {
			conn, err := dial.Framed(ctx, j.Address, l.config.TLS, security.Store, journalProtocol)
			if err != nil {
				return nil, err
			}
			if err := gob.NewEncoder(conn).Encode(keys); err != nil {
				return nil, errors.Join(err, conn.Close())
			}
			return conn, nil
		}})
	}
	result, err := l.subscribers.Check(l.ctx, sources, feedRecorder{l, sheet, map[cohortMetric]measure.Series{}})
	sheet.Counts = map[measure.Counter]uint64{
		measure.CheckedChanges: result.Checked, measure.CheckedContents: result.CheckedContents,
		measure.CheckedPrevious: result.CheckedPrevious, measure.FeedWrongPrevious: result.WrongPrevious,
		measure.FeedMissing: result.Missing, measure.FeedSkipped: result.Skipped,
		measure.FeedOutOfOrder: result.OutOfOrder, measure.FeedAfterResolved: result.AfterResolved,
		measure.FeedResolvedBack: result.ResolvedBack, measure.FeedWrongContents: result.WrongContents, measure.FeedUndrained: result.Undrained,
		measure.RepeatedDeliveries: result.Repeats, measure.Reconnects: result.Reconnects, measure.ExpiredSubscribers: result.Expired,
	}
	sheet.Examples[measure.Subscribers], sheet.Stalls = result.Examples, result.Stalls
	return err
}

type cohortMetric struct {
	cohort int
	metric measure.Metric
}

// feedRecorder records each wait for its cohort, and for all subscribers.
type feedRecorder struct {
	*Load
	sheet    *measure.Sheet
	byCohort map[cohortMetric]measure.Series
}

func (r feedRecorder) seriesOf(cohort int, metric measure.Metric) measure.Series {
	key := cohortMetric{cohort, metric}
	if r.byCohort[key] == nil {
		r.byCohort[key] = r.sheet.Series(metric.OfCohort(cohort))
	}
	return r.byCohort[key]
}

func (r feedRecorder) Delivery(cohort int, committed time.Time, wait time.Duration, weight int) {
	due := r.clock.Of(committed)
	r.sheet.Series(measure.Delivery).Record(r.schedule, due, due+wait, uint64(weight))
	r.seriesOf(cohort, measure.Delivery).Record(r.schedule, due, due+wait, uint64(weight))
}

func (r feedRecorder) Lag(cohort int, at time.Time, lag time.Duration) {
	r.sample(at, lag, r.sheet.Series(measure.ResolvedLag))
	r.sample(at, lag, r.seriesOf(cohort, measure.ResolvedLag))
}

func (r feedRecorder) Convergence(cohort int, timed bool, at time.Time, behind time.Duration) {
	if timed {
		r.sample(at, behind, r.sheet.Series(measure.Convergence))
	}
	r.sample(at, behind, r.seriesOf(cohort, measure.Convergence))
}

func (r feedRecorder) sample(at time.Time, wait time.Duration, in measure.Series) {
	if now := r.clock.Of(at); now < r.schedule.Load.To {
		in.RecordSample(r.schedule, now, wait)
	}
}
