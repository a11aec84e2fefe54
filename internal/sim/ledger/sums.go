package ledger

import (
	"math"
	"slices"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/measure"
)

// Sample is a size answer that was chosen to be checked.
type Sample struct {
	Range          region.Range
	Answer         region.Size
	Sent, Answered time.Duration
}

// Totals is the figures of a size answer that add up.
type Totals struct {
	Bytes, Keys, Regions, InsideBytes uint64
}

func (t *Totals) add(other Totals) {
	*t = Totals{t.Bytes + other.Bytes, t.Keys + other.Keys, t.Regions + other.Regions, t.InsideBytes + other.InsideBytes}
}

func (t Totals) atMost(other Totals) bool {
	return t.Bytes <= other.Bytes && t.Keys <= other.Keys && t.Regions <= other.Regions && t.InsideBytes <= other.InsideBytes
}

// Share is what some hosts' regions add to a sample's true answer. Low and High differ only where
// reports are in doubt.
type Share struct {
	Low, High Totals
	// SteadyBytes counts the regions whose size has stood for the workload's size_exact_within_s.
	SteadyBytes uint64
}

// Add adds another host's share.
func (s *Share) Add(other Share) {
	s.Low.add(other.Low)
	s.High.add(other.High)
	s.SteadyBytes += other.SteadyBytes
}

// Check holds a sample against the sum of all hosts' shares, and reports whether it is right.
func (s *Share) Check(sample *Sample, sheet *measure.Sheet) bool {
	answer := sample.Answer
	got := Totals{answer.Bytes, answer.Keys, answer.Regions, answer.InsideBytes}
	sheet.Counts[measure.CheckedSizeSums]++
	if s.Low == s.High {
		sheet.Counts[measure.CheckedExactSums]++
	}
	if got.Bytes < s.SteadyBytes {
		sheet.Fault(measure.PartialSizeAnswers, "at %v, %.48q was said to hold %d bytes, but its unchanged regions hold %d",
			sample.Sent, sample.Range, got.Bytes, s.SteadyBytes)
	}
	right := s.Low.atMost(got) && got.atMost(s.High)
	if !right {
		sheet.Fault(measure.InexactSizeAnswers, "at %v, %.48q at position %d was said to hold %+v, not %+v to %+v",
			sample.Sent, sample.Range, answer.Position, got, s.Low, s.High)
	}
	return right
}

// moment is a state of the map: that at a log position, which was reached by a certain time.
type moment struct {
	position uint64
	by       time.Duration
}

// latest is the state after everything that was sent.
var latest = moment{math.MaxUint64 - 1, measure.Never - 1}

// presence is how the map holds a life at some moment.
type presence struct {
	Sure, Possible bool
	// The least and the most that its size may be, if it is there.
	LowBytes, HighBytes, LowKeys, HighKeys uint64
}

func (p *presence) admit(bytes, keys uint64) {
	if !p.Possible {
		p.Possible, p.LowBytes, p.LowKeys = true, bytes, keys
	}
	p.LowBytes, p.HighBytes = min(p.LowBytes, bytes), max(p.HighBytes, bytes)
	p.LowKeys, p.HighKeys = min(p.LowKeys, keys), max(p.HighKeys, keys)
}

// The values of Ledger.latest that are no report's index.
const (
	// settled is for a life of which Sizes tells all.
	settled = -2
	// noReport ends a chain.
	noReport = -1
)

// chainReports links each life to its listed reports, until unchain.
func (l *Ledger) chainReports() {
	for l.latest = slices.Grow(l.latest, cap(l.Lives)-len(l.latest)); len(l.latest) < len(l.Lives); {
		alarm.Yield(len(l.latest))
		l.latest = append(l.latest, settled)
	}
	for i := range l.ending {
		l.latest[i] = noReport
	}
	for i := range l.Reports {
		alarm.Yield(i)
		r := &l.Reports[i]
		r.earlier, l.latest[r.Life] = l.latest[r.Life], int32(i)
	}
}

// unchain leaves every life settled again.
func (l *Ledger) unchain() {
	for i := range l.ending {
		l.latest[i] = settled
	}
	for i := range l.Reports {
		alarm.Yield(i)
		l.latest[l.Reports[i].Life] = settled
	}
}

// presenceAt works out how the map holds a life, and whether all its reports until
// then gave the size that Sizes has.
func (l *Ledger) presenceAt(i int32, at moment) (p presence, steady bool) {
	life, s, end := &l.Lives[i], &l.Sizes[i], l.endOf(i)
	if end.Position <= at.position {
		return p, false
	}
	steady = end.Sent > at.by
	saved, counter, bytes, keys := s.Changed != measure.Never, life.Counter, s.Bytes, s.Keys
	for j := l.latest[i]; j >= 0; j = l.Reports[j].earlier {
		r := &l.Reports[j]
		if r.saved() && r.Position <= at.position && (!saved || r.Counter > counter) {
			saved, counter, bytes, keys = true, r.Counter, r.Bytes, r.Keys
		}
		steady = steady && (r.Sent > at.by || r.Bytes == s.Bytes)
	}
	if saved {
		p.Sure = end.Doubted > at.by
		p.admit(bytes, keys)
	}
	for j := l.latest[i]; j >= 0; j = l.Reports[j].earlier {
		if r := &l.Reports[j]; r.Doubted && r.Sent <= at.by && (!saved || r.Counter > counter) {
			p.admit(r.Bytes, r.Keys)
		}
	}
	return p, steady
}

// query is a sample, and its share so far.
type query struct {
	*Sample
	*Share
	// first and last are the slots that its range touches.
	first, last  int32
	steadyBefore time.Duration
}

// shares reads the lives once for all samples, a page at a time and in the order in which they lie
// in memory, since it is cache misses and wrongly predicted branches that cost.
func (l *Ledger) shares(samples []Sample) []Share {
	if len(samples) == 0 {
		return nil
	}
	l.chainReports()
	defer l.unchain()
	shares, queries := make([]Share, len(samples)), make([]query, len(samples))
	for i := range samples {
		first, last := l.keys.Touched(samples[i].Range)
		queries[i] = query{&samples[i], &shares[i], int32(first), int32(last), samples[i].Sent - l.steadyFor - l.slack}
	}
	for from := 0; from < len(l.Sizes); from += pageItems {
		alarm.Yield(from + pageItems - 1)
		for q := range queries {
			l.addSettled(&queries[q], from, min(from+pageItems, len(l.Sizes)))
		}
	}
	addToAll := func(i int32) {
		for q := range queries {
			l.addOne(&queries[q], i)
		}
	}
	for j := range l.Reports {
		if alarm.Yield(j); j%touchedAtOnce == 0 {
			l.touch(j, touchedAtOnce, true)
		}
		if i := l.Reports[j].Life; l.latest[i] == int32(j) {
			addToAll(i)
		}
	}
	for i := range l.ending {
		if alarm.Yield(int(i)); l.latest[i] == noReport {
			addToAll(i)
		}
	}
	return shares
}

// addSettled adds, of some lives, those of which Sizes tells all. Their slots place nearly all of them, without a
// branch: a difference that is shifted right is all ones if it is negative, and otherwise 0.
func (l *Ledger) addSettled(q *query, from, to int) {
	var bytes, keys, regions, steady uint64
	sizes, latest, first, last := l.Sizes[from:to], l.latest[from:to], q.first, q.last
	for i := range sizes {
		s := &sizes[i]
		counts := (latest[i] - noReport) >> 31 & int32((s.Changed>>1-measure.Never>>1)>>63)
		inside := ((first - s.First) & (s.Last - last)) >> 31
		if outside := ((s.Last - first) | (last - s.First)) >> 31; counts&^(inside|outside) != 0 {
			l.addOne(q, int32(from+i))
		}
		mask := uint64(inside & counts)
		bytes, keys, regions = bytes+s.Bytes&mask, keys+s.Keys&mask, regions-mask
		steady += s.Bytes & mask & uint64((s.Changed-q.steadyBefore)>>63)
	}
	sure := Totals{bytes, keys, regions, bytes}
	q.Add(Share{Low: sure, High: sure, SteadyBytes: steady})
}

// addOne adds any life.
func (l *Ledger) addOne(q *query, i int32) {
	s, inside := &l.Sizes[i], uint64(1)
	if s.Last < q.first || s.First > q.last {
		return
	}
	if s.First <= q.first || s.Last >= q.last {
		if r := l.rangeOf(i); !r.Overlaps(q.Range) {
			return
		} else if !within(r, q.Range) {
			inside = 0
		}
	}
	p, steady := l.presenceAt(i, moment{q.Answer.Position, q.Answered + l.slack})
	if !p.Possible {
		return
	}
	q.High.add(Totals{p.HighBytes, p.HighKeys, 1, inside * p.HighBytes})
	if p.Sure {
		q.Low.add(Totals{p.LowBytes, p.LowKeys, 1, inside * p.LowBytes})
	}
	if steady && s.Changed < q.steadyBefore {
		q.SteadyBytes += s.Bytes
	}
}
