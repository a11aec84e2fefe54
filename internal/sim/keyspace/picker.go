package keyspace

import (
	"bytes"
	"math/rand/v2"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/workload"
)

// tailDigits is the length of the number that makes a tail's keys grow.
const tailDigits = 8

// Pick is a place that a Picker chose. Its key costs more, so it is made separately.
type Pick struct {
	Slot int
	// Point is which of a tail's or a sweep's positions was chosen.
	Point int
	salt  uint64
}

// Picker chooses places as a load entry or a cohort says. It knows slots only: for uniform and
// sweep, a caller that knows the current regions does better to choose among those.
type Picker struct {
	keys      *Map
	where     *workload.Where
	low, high int
	zipf      workload.Zipf
	ranks     shuffle
	// cursors holds each point's next slot in a sweep.
	cursors []int
	tail    uint64
}

// NewPicker returns a picker. Two pickers that get equal generators and times make equal picks.
func (m *Map) NewPicker(where *workload.Where) *Picker {
	p := &Picker{keys: m, where: where}
	p.low, p.high = m.Slots(where.Span)
	switch where.Pick {
	case workload.PickZipf:
		p.zipf, p.ranks = workload.NewZipf(p.high-p.low, where.Skew), newShuffle(p.high-p.low, ^m.seed)
	case workload.PickSweep:
		for point := range where.Points {
			p.cursors = append(p.cursors, p.PointStart(point))
		}
	}
	return p
}

// PointStart returns the slot at which a sweep's point begins.
func (p *Picker) PointStart(point int) int { return p.low + point*(p.high-p.low)/p.where.Points }

// Next makes a pick for work that is due at the given time of the run. A tail's keys follow that
// time, so that separate entries and processes work on the same growing end.
func (p *Picker) Next(rng *rand.Rand, due time.Duration) Pick {
	switch p.where.Pick {
	case workload.PickZipf:
		slot := p.low + p.ranks.forward(p.zipf.Draw(rng))
		return Pick{Slot: slot, salt: p.keys.hash(slot, forHotKey) | 1}
	case workload.PickTail:
		point := rng.IntN(p.where.Points)
		p.tail = max(p.tail+1, uint64(max(due, 0)))
		return Pick{Slot: max(p.PointStart(point+1)-1, p.low), Point: point, salt: p.tail}
	case workload.PickSweep:
		point := rng.IntN(p.where.Points)
		slot := p.cursors[point]
		p.cursors[point] = p.low + (slot+1-p.low)%(p.high-p.low)
		return Pick{Slot: slot, Point: point, salt: rng.Uint64() | 1}
	default:
		return Pick{Slot: p.low + rng.IntN(p.high-p.low), salt: rng.Uint64() | 1}
	}
}

// AppendKey appends a pick's key, which lies in its slot and above the slot's start.
func (p *Picker) AppendKey(key []byte, pick Pick) []byte {
	m := p.keys
	if p.where.Pick == workload.PickTail {
		return m.alphabet.appendNumber(m.appendBoundary(key, pick.Slot), tailDigits, pick.salt)
	}
	return m.appendInGroup(key, partOf(m.groupStarts, pick.Slot), pick.Slot, pick.salt)
}

// NextRange picks a range: the whole span, or one of a drawn width that starts at a picked key
// and is clipped to the span.
func (p *Picker) NextRange(rng *rand.Rand, due time.Duration) region.Range {
	if p.where.Width == nil {
		return p.keys.Range(p.low, p.high)
	}
	pick := p.Next(rng, due)
	r := region.Range{Start: p.AppendKey(nil, pick)}
	last := pick.Slot + max(p.where.Width.Int(rng), 1) - 1
	if last >= p.high {
		r.End = p.keys.AppendStart(nil, p.high)
		return r
	}
	r.End = p.keys.AppendKeyIn(nil, rng, last)
	if bytes.Compare(r.End, r.Start) <= 0 {
		r.End = p.keys.AppendStart(nil, last+1)
	}
	return r
}

// CohortRanges returns the range of each subscriber of one of the workload's cohorts.
func (m *Map) CohortRanges(index int) []region.Range {
	c := &m.workload.Subscribers[index]
	picker, rng, ranges := m.NewPicker(&c.Where), m.workload.Rand("cohort", index), make([]region.Range, c.Count)
	for i := range ranges {
		ranges[i] = picker.NextRange(rng, c.From.Duration())
	}
	return ranges
}

// StoresHit draws the stores that one of the workload's events stops, slows, or cuts a feed server
// off from. With a span they are among its initial leaders, except that history is slow wherever its keys go,
// and a slow feed server is so to all.
func (m *Map) StoresHit(index int) (ids []uint64) {
	event, leads := &m.workload.Events[index], map[uint64]bool{}
	anyStore := event.Span == workload.Everything || event.Target == workload.TargetHistory || event.Ails()
	for slot, end := m.Slots(event.Span); !anyStore && slot < end; slot++ {
		leads[m.Leader(slot)] = true
	}
	for _, i := range m.workload.Rand("event", index).Perm(m.workload.Cluster.Stores) {
		if id := uint64(i + 1); anyStore || leads[id] {
			ids = append(ids, id)
		}
	}
	return ids[:event.ShareOf(len(ids))]
}
