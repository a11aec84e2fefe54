package subscribers

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/writetruth"
)

const maxExamples = 5

// Recorder takes the timings. Windows and grace periods are its business.
type Recorder interface {
	// Delivery is given a sampled change's commit time and wait, and how many it stands for.
	Delivery(cohort int, committed time.Time, wait time.Duration, weight int)
	// Lag is given one sample of resolved lag.
	Lag(cohort int, at time.Time, lag time.Duration)
	// Convergence is given one sample of how long a range has been healthy and behind. It alone is
	// also taken from subscribers that are not timed.
	Convergence(cohort int, timed bool, at time.Time, behind time.Duration)
}

// Result is what a Group's checks found. The results of several groups add up.
type Result struct {
	// Checked counts the deliveries that the journals call for, and CheckedContents the keys.
	Checked, CheckedContents uint64
	// Missing is a lower bound: a digest that is wrong with the right count, or too high a count,
	// adds one.
	Missing uint64
	// Skipped is the same, up to each subscriber's last resolved timestamp. It leaves out what one that
	// is merely behind has yet to get.
	Skipped                                 uint64
	OutOfOrder, AfterResolved, ResolvedBack uint64
	// WrongContents, Undrained and Expired count subscribers.
	WrongContents, Undrained, Expired uint64
	Repeats, Reconnects               uint64
	// CheckedPrevious counts the deliveries that should have had a previous value, and WrongPrevious those without the right one.
	CheckedPrevious, WrongPrevious uint64
	// Examples describes a few of the broken promises.
	Examples []string
	Stalls   []measure.Stall
}

// Check stops the subscribers and holds them against the journals of all store hosts.
func (g *Group) Check(ctx context.Context, journals []Journal, recorder Recorder) (Result, error) {
	g.stop()
	g.running.Wait()
	if len(g.subscribers) == 0 {
		return Result{}, nil
	}
	a := newAudit(g)
	if err := a.read(ctx, journals); err != nil {
		return Result{}, err
	}
	a.time(recorder)
	return a.result(), nil
}

// hull returns the least range that holds those of all the subscribers.
func (g *Group) hull() region.Range {
	hull := g.subscribers[0].keys
	for _, s := range g.subscribers {
		if bytes.Compare(s.keys.Start, hull.Start) < 0 {
			hull.Start = s.keys.Start
		}
		if len(hull.End) > 0 && s.keys.EndsAfter(hull.End) {
			hull.End = s.keys.End
		}
	}
	return hull
}

// cells is a run of the pieces into which the subscribers' ranges cut the keyspace.
type cells struct{ first, end int32 }

// audit takes each write once, whatever the number of subscribers that it concerns.
type audit struct {
	group *Group
	// cuts are the keys at which cells begin. The first is empty.
	cuts     [][]byte
	expected map[*Cohort]*expectation
	cohorts  []*expectation
	// outages and longWrites are by cell.
	outages    []troubles
	longWrites []longWrites
	// committed has the commit time of each sampled change, by fingerprint.
	committed map[uint64]int64
	// versions has every write to the keys whose previous values were given, by the key's hash.
	versions map[uint64][]version
	// aheadMicros is the lead of the clock whose journal is being read.
	aheadMicros int64
}

// expectation is the writes in one cohort's time, by cell.
type expectation struct {
	after, end region.Timestamp
	cells      []digest
	// stops are the timestamps through which the cohort's subscribers have resolved, in order. upTo has,
	// for each of them, the writes that it is the first to pass, by cell. The result adds in those before.
	stops []region.Timestamp
	upTo  [][]digest
	// before is the keys as they stood at after, and nil unless the cohort asks for contents.
	before   snapshot
	contents []digest
}

func newAudit(g *Group) *audit {
	a := &audit{group: g, cuts: [][]byte{nil}, expected: map[*Cohort]*expectation{}, committed: map[uint64]int64{}, versions: claimedKeys(g)}
	for _, s := range g.subscribers {
		a.cuts = append(a.cuts, s.keys.Start, s.keys.End)
		for _, arrival := range s.arrivals {
			a.committed[arrival.fingerprint] = 0
		}
	}
	slices.SortFunc(a.cuts, bytes.Compare)
	a.cuts = slices.CompactFunc(a.cuts, bytes.Equal)
	a.outages, a.longWrites = make([]troubles, len(a.cuts)), make([]longWrites, len(a.cuts))
	for i := range g.config.Cohorts {
		e := &expectation{cells: make([]digest, len(a.cuts))}
		e.after, e.end = g.config.window(&g.config.Cohorts[i])
		if g.config.Cohorts[i].Contents {
			e.before = snapshot{}
		}
		a.expected[&g.config.Cohorts[i]], a.cohorts = e, append(a.cohorts, e)
	}
	for _, s := range g.subscribers {
		e := a.expected[s.cohort]
		through, _ := s.stream.settled()
		if i, known := slices.BinarySearch(e.stops, through); !known {
			e.stops, e.upTo = slices.Insert(e.stops, i, through), append(e.upTo, make([]digest, len(a.cuts)))
		}
	}
	for i := range g.lags {
		g.lags[i].cells = a.cellsOf(g.subscribers[g.lags[i].subscriber].keys)
	}
	slices.SortFunc(g.lags, func(x, y lagSample) int { return cmp.Compare(x.resolved, y.resolved) })
	return a
}

func (a *audit) cellOf(key []byte) int32 {
	at, exact := slices.BinarySearchFunc(a.cuts, key, bytes.Compare)
	if !exact {
		at--
	}
	return int32(at)
}

// cellsOf returns the cells that keys touches.
func (a *audit) cellsOf(keys region.Range) cells {
	end := len(a.cuts)
	if len(keys.End) > 0 {
		end, _ = slices.BinarySearchFunc(a.cuts, keys.End, bytes.Compare)
	}
	return cells{first: a.cellOf(keys.Start), end: int32(end)}
}

// Write implements writetruth.Visitor.
func (a *audit) Write(w writetruth.Write) {
	w.CommittedMicros -= a.aheadMicros
	cell := a.cellOf(w.Key)
	a.noteVersion(&w)
	for _, e := range a.cohorts {
		if e.after < w.Timestamp && w.Timestamp <= e.end {
			e.cells[cell].add(digest{1, w.Fingerprint})
			if stop, _ := slices.BinarySearch(e.stops, w.Timestamp); stop < len(e.stops) {
				e.upTo[stop][cell].add(digest{1, w.Fingerprint})
			}
		} else if e.before != nil && w.Timestamp <= e.after {
			e.before.write(&w, cell)
		}
	}
	if stamped := w.Timestamp.Time().UnixMicro(); w.CommittedMicros-stamped > longWriteMicros {
		a.longWrites[cell].add(stamped, w.CommittedMicros)
	}
	if _, sampled := a.committed[w.Fingerprint]; sampled {
		a.committed[w.Fingerprint] = w.CommittedMicros
	}
	a.hold(cells{cell, cell + 1}, w.Timestamp-1, w.CommittedMicros)
}

// Outage implements writetruth.Visitor.
func (a *audit) Outage(o writetruth.Outage) {
	if o.ToMicros != math.MaxInt64 {
		o.ToMicros -= a.aheadMicros
	}
	in, from := a.cellsOf(o.Range), o.FromMicros-a.aheadMicros
	for cell := in.first; cell < in.end; cell++ {
		a.outages[cell] = a.outages[cell].with(trouble{from, o.ToMicros})
	}
	a.hold(in, region.TimestampAt(time.UnixMicro(from)), o.ToMicros)
}

// hold notes that in some cells nothing later than highest was safe until the given time.
func (a *audit) hold(held cells, highest region.Timestamp, untilMicros int64) {
	lags := a.group.lags
	lags = lags[sort.Search(len(lags), func(i int) bool { return lags[i].resolved >= highest }):]
	for i := 0; i < len(lags) && lags[i].resolved.Time().UnixMicro() < untilMicros; i++ {
		if sample := &lags[i]; sample.cells.first < held.end && held.first < sample.cells.end {
			sample.safeMicros = max(sample.safeMicros, untilMicros)
		}
	}
}

func (a *audit) time(recorder Recorder) {
	elapsed := func(from, to int64) time.Duration { return time.Duration(max(to-from, 0)) * time.Microsecond }
	for _, s := range a.group.subscribers {
		if s.untimed.Load() {
			continue
		}
		for _, arrival := range s.arrivals {
			// A change that nobody wrote has no commit time, and spoils the digest instead.
			if committed := a.committed[arrival.fingerprint]; committed != 0 {
				recorder.Delivery(s.cohort.Index, time.UnixMicro(committed), elapsed(committed, arrival.micros), arrival.weight)
			}
		}
	}
	healthIn := map[cells]*health{}
	for _, sample := range a.group.lags {
		s, at := a.group.subscribers[sample.subscriber], time.UnixMicro(sample.micros)
		timed := !s.untimed.Load()
		if timed && sample.connected {
			recorder.Lag(s.cohort.Index, at, elapsed(sample.safeMicros, sample.micros))
		}
		if healthIn[sample.cells] == nil {
			healthIn[sample.cells] = a.healthOf(sample.cells)
		}
		since := max(sample.readingMicros, healthIn[sample.cells].freeSince(sample.resolved.Time().UnixMicro(), sample.micros))
		recorder.Convergence(s.cohort.Index, timed, at, elapsed(since, sample.micros))
	}
}

func sumOf(digests []digest, in cells) (sum digest) {
	for _, cell := range digests[in.first:in.end] {
		sum.add(cell)
	}
	return sum
}

func (a *audit) result() Result {
	r := Result{Undrained: a.group.undrained, Stalls: a.group.stalls}
	for _, e := range a.cohorts {
		e.contents = e.before.digests(len(a.cuts))
		for stop := 1; stop < len(e.upTo); stop++ {
			for cell, earlier := range e.upTo[stop-1] {
				e.upTo[stop][cell].add(earlier)
			}
		}
	}
	// A gap or a wrong order is named before the examples are used up on those who are merely behind.
	for _, s := range a.group.subscribers {
		if a.judgeSettled(s, &r); s.stream.example != "" {
			r.note(s, "%s", s.stream.example)
		}
	}
	for _, s := range a.group.subscribers {
		a.judgeChanges(s, &r)
		if s.cohort.Contents && !s.contents.awaited {
			a.judgeContents(s, &r)
		}
		a.judgeClaims(s, &r)
		r.OutOfOrder += s.stream.outOfOrder
		r.AfterResolved += s.stream.afterResolved
		r.ResolvedBack += s.stream.resolvedBack
		r.Repeats += s.stream.repeats
		r.Reconnects += s.reconnects
	}
	return r
}

// settled returns what a subscriber got and was owed, up to its last resolved timestamp.
func (a *audit) settled(s *subscriber) (got, want digest) {
	e := a.expected[s.cohort]
	through, got := s.stream.settled()
	stop, _ := slices.BinarySearch(e.stops, through)
	return got, sumOf(e.upTo[stop], a.cellsOf(s.keys))
}

func (a *audit) judgeSettled(s *subscriber, r *Result) {
	if got, want := a.settled(s); got != want {
		r.Skipped += shortfall(got, want)
		r.note(s, "up to its resolved timestamp, got %d changes with digest %x, of %d with digest %x", got.count, got.sum, want.count, want.sum)
	}
}

func (a *audit) judgeChanges(s *subscriber, r *Result) {
	got, want := s.stream.delivered, sumOf(a.expected[s.cohort].cells, a.cellsOf(s.keys))
	if s.expired {
		r.Expired++
		got, want = a.settled(s)
	}
	if s.failure != nil {
		r.note(s, "its subscription failed: %v", s.failure)
	}
	if got != want || s.failure != nil {
		r.Missing += shortfall(got, want)
		r.note(s, "got %d changes with digest %x, of %d with digest %x", got.count, got.sum, want.count, want.sum)
	}
	r.Checked += want.count
}

// shortfall is how many changes a wrong digest lacks, or at least 1.
func shortfall(got, want digest) uint64 { return max(want.count-min(got.count, want.count), 1) }

func (a *audit) judgeContents(s *subscriber, r *Result) {
	got, want := s.contents.delivered, sumOf(a.expected[s.cohort].contents, a.cellsOf(s.keys))
	switch {
	case s.contents.unordered:
		r.WrongContents++
		r.note(s, "its contents were not in key order")
	case got != want:
		r.WrongContents++
		r.note(s, "got contents of %d keys with digest %x, for %d with digest %x", got.count, got.sum, want.count, want.sum)
	}
	r.CheckedContents += want.count
}

func (r *Result) note(s *subscriber, format string, args ...any) {
	if len(r.Examples) < maxExamples {
		r.Examples = append(r.Examples, s.String()+": "+fmt.Sprintf(format, args...))
	}
}
