// Package regionmodel supports tests of the region map. Model is a naive map, slow and plain
// enough to be checked by eye, that shares no logic with the real one. World makes seeded
// histories of reports and delivers them late, twice and out of order.
//
// Nothing here is safe for concurrent use, and only tests may import it.
package regionmodel

import (
	"bytes"
	"cmp"
	"maps"
	"math/big"
	"reflect"
	"slices"

	"quarry.example/quarry/region"
)

// Model is a list of spans. It keeps the exact version of every departed ID, and has no limit on
// how far an epoch jumps.
type Model struct {
	spans []region.Span
	// newest is the last report saved for each ID, in the map or not.
	newest map[uint64]region.Report
	// reset has the start keys of the spans that were reset, and have not been reported twice since.
	reset map[string]bool
	// resetSince has, for an ID that is not in the map, the ranges that have been reset since it left, or as it did.
	resetSince map[uint64][]region.Range
	// resets has every range that has been reset.
	resets []datedRange
	// taken has, by ID, the reports that resets took, in order.
	taken map[uint64][]region.Report
	// position counts the messages, and refused has its value when each ID was first outdated since the last reset.
	position uint64
	refused  map[uint64]uint64
}

type datedRange struct {
	region.Range
	position uint64
}

// New returns a model that is one gap.
func New() *Model {
	return &Model{
		spans: []region.Span{{}}, newest: map[uint64]region.Report{}, refused: map[uint64]uint64{},
		reset: map[string]bool{}, resetSince: map[uint64][]region.Range{}, taken: map[uint64][]region.Report{},
	}
}

// Spans returns the regions and gaps that touch r, in key order. Their slices must not be changed.
func (m *Model) Spans(r region.Range) (spans []region.Span) {
	for _, span := range m.spans {
		if span.Range.Overlaps(r) {
			spans = append(spans, span)
		}
	}
	return spans
}

// ByID returns a region, if the map holds it.
func (m *Model) ByID(id uint64) (region.Span, bool) {
	for _, span := range m.spans {
		if span.ID == id {
			return span, true
		}
	}
	return region.Span{}, false
}

// Apply judges and applies a message, and returns a verdict for each of its reports.
func (m *Model) Apply(message Message, nowMillis int64) (verdicts []region.Verdict) {
	m.position++
	if message.Pieces && slices.ContainsFunc(message.Reports, m.predatesReset) {
		return slices.Repeat([]region.Verdict{region.SendInFull}, len(message.Reports))
	}
	before := Model{spans: slices.Clone(m.spans)}
	if message.Pieces && slices.ContainsFunc(message.Reports, func(r region.Report) bool {
		alone := Model{spans: before.spans, newest: map[uint64]region.Report{r.ID: m.newest[r.ID]}, reset: m.reset, taken: m.taken}
		alone.resetSince = map[uint64][]region.Range{r.ID: m.resetSince[r.ID]}
		alone.refused = maps.Clone(m.refused)
		return alone.Apply(Message{Reports: []region.Report{r}}, nowMillis)[0] == region.Invalid
	}) {
		return slices.Repeat([]region.Verdict{region.Invalid}, len(message.Reports))
	}
	for _, r := range message.Reports {
		sizes := m
		if message.Pieces {
			sizes = &before
		}
		if r.Unmeasured {
			held, _ := sizes.ByID(r.ID)
			r.Bytes, r.Keys = held.Bytes, held.Keys
		}
		verdict := m.report(r, nowMillis)
		if verdicts = append(verdicts, verdict); verdict == region.Outdated && m.refused[r.ID] == 0 && m.taken[r.ID] != nil {
			m.refused[r.ID] = m.position
		}
	}
	return verdicts
}

func (m *Model) report(r region.Report, nowMillis int64) region.Verdict {
	held, live := m.ByID(r.ID)
	newest := m.newest[r.ID]
	inPlace := live && r.Epoch.Version == held.Epoch.Version
	switch {
	case m.predatesReset(r):
		return region.SendInFull
	case live && r.Compare(&newest) < 0:
		return region.Outdated
	case r.Short && (!live || r.Epoch != held.Epoch || r.Term != held.Term && m.resetAfter(r.Seen, held.Range)):
		return region.SendInFull
	case !live && r.Epoch.Version <= newest.Epoch.Version && !m.wasReset(r.Range) && !m.leftBeforeReset(&r):
		return region.Outdated
	case !live && m.precedesTaken(&r) && !m.isUnsettled(r.Range) && !m.insists(&r, nowMillis) && !m.outlasts(&r, nowMillis):
		return region.Outdated
	case r.Short:
		r.Range, r.Peers = held.Range, held.Peers
	}
	r.Roles = r.Roles.Clone()
	slices.Sort(r.Learners())
	slices.Sort(r.Lagging())
	if inPlace {
		if verdict, final := m.judgeInPlace(&r, &held, &newest); final {
			return verdict
		}
	} else if slices.ContainsFunc(m.Spans(r.Range), func(s region.Span) bool { return s.Epoch.Version >= r.Epoch.Version }) {
		return region.Outdated
	}
	if (!live || r.Epoch != held.Epoch || r.Term != held.Term) && m.wasTaken(&r) && !m.isUnsettled(r.Range) && !m.insists(&r, nowMillis) {
		return region.Outdated
	}
	spans, reset := m.with(region.Span{Region: r.Clone(), HeardMillis: nowMillis, Unmeasured: r.Unmeasured && (!inPlace || held.Unmeasured)}, !inPlace && m.wasReset(r.Range))
	if bits := totalBits(spans); bits > 64 || bits > 63 && growsLarge(&r, &held) || m.overgrown(&r, &held) {
		return region.Invalid
	}
	m.spans, m.reset, m.newest[r.ID] = spans, reset, r
	delete(m.resetSince, r.ID)
	return region.Saved
}

// judgeInPlace is for a report at the version of held. A verdict is final if the report changes nothing.
func (m *Model) judgeInPlace(r *region.Report, held *region.Span, newest *region.Report) (verdict region.Verdict, final bool) {
	if r.Epoch == held.Epoch {
		if !slices.Equal(slices.Sorted(slices.Values(r.Peers)), slices.Sorted(slices.Values(held.Peers))) {
			return region.Invalid, true
		}
		r.Peers = held.Peers
	}
	if !r.Range.Equal(held.Range) || !slices.Contains(r.Peers, r.Leader) || !possibleRoles(&r.Region) {
		return region.Invalid, true
	}
	if r.Compare(newest) == 0 {
		switch {
		case r.Leader != held.Leader:
			return region.Invalid, true
		case r.Counter == 0:
		case r.Bytes == held.Bytes && r.Keys == held.Keys && reflect.DeepEqual(r.Roles, held.Roles):
			if !m.wasReset(r.Range) {
				return region.Saved, true
			}
		default:
			return region.Invalid, true
		}
	} else if r.Epoch == held.Epoch && r.Term == held.Term && r.Leader != held.Leader {
		return region.Outdated, true
	}
	return verdict, false
}

// possibleRoles takes it that neither list has a store twice.
func possibleRoles(r *region.Region) bool {
	for _, store := range r.Learners() {
		if slices.Contains(r.Peers, store) {
			return false
		}
	}
	copies := slices.Concat(r.Peers, r.Learners())
	return !slices.ContainsFunc(r.Lagging(), func(store uint64) bool { return store == r.Leader || !slices.Contains(copies, store) })
}

func (m *Model) wasReset(r region.Range) bool {
	spans := m.Spans(r)
	return m.reset[string(spans[0].Range.Start)] && m.reset[string(spans[len(spans)-1].Range.Start)]
}

// leftBeforeReset reports whether both ends of a report's range have been reset since its ID was last in the map.
func (m *Model) leftBeforeReset(r *region.Report) bool {
	var first, last bool
	for _, keys := range m.resetSince[r.ID] {
		first = first || keys.Contains(r.Range.Start)
		last = last || keys.Overlaps(r.Range) && (len(keys.End) == 0 || !r.Range.EndsAfter(keys.End))
	}
	return first && last
}

// wasTaken reports whether a reset took this report, or a later heartbeat of the same.
func (m *Model) wasTaken(r *region.Report) bool {
	return slices.ContainsFunc(m.taken[r.ID], func(taken region.Report) bool {
		return r.Epoch == taken.Epoch && r.Term == taken.Term && r.Leader == taken.Leader && r.Counter <= taken.Counter &&
			r.Range.Equal(taken.Range) && slices.Equal(slices.Sorted(slices.Values(r.Peers)), slices.Sorted(slices.Values(taken.Peers)))
	})
}

// isUnsettled is wasReset, for every region between the ends too.
func (m *Model) isUnsettled(keys region.Range) bool {
	return m.wasReset(keys) && !slices.ContainsFunc(m.Spans(keys), func(s region.Span) bool { return !s.IsGap() && !m.wasReset(s.Range) })
}

// predatesReset is the rule for resets: no report that was sent before one of its keys was reset is judged after that.
func (m *Model) predatesReset(r region.Report) bool {
	if held, live := m.ByID(r.ID); live && r.Short {
		r.Range = held.Range
	}
	return r.Seen != 0 && m.resetAfter(r.Seen, r.Range)
}

func (m *Model) resetAfter(position uint64, keys region.Range) bool {
	return slices.ContainsFunc(m.resets, func(reset datedRange) bool {
		return (position == 0 || reset.position > position) && reset.Overlaps(keys)
	})
}

// insists reports whether r follows a refusal of its ID.
func (m *Model) insists(r *region.Report, nowMillis int64) bool {
	if r.Seen == 0 && r.Counter == 0 {
		return m.outlasts(r, nowMillis)
	}
	return m.refused[r.ID] != 0 && r.Seen >= m.refused[r.ID]
}

// outlasts reports whether r gives no position, and neither its ID nor a region in its range has been reported for 30 s.
func (m *Model) outlasts(r *region.Report, nowMillis int64) bool {
	own, _ := m.ByID(r.ID)
	return r.Seen == 0 && !slices.ContainsFunc(append([]region.Span{own}, m.Spans(r.Range)...), func(s region.Span) bool {
		return !s.IsGap() && nowMillis-s.HeardMillis < 30_000
	})
}

// precedesTaken reports whether r is from before its ID's last version, and has no higher counter than a reset last took.
func (m *Model) precedesTaken(r *region.Report) bool {
	taken := m.taken[r.ID]
	return len(taken) > 0 && r.Epoch.Version < m.newest[r.ID].Epoch.Version && r.Counter <= taken[len(taken)-1].Counter
}

// overgrown reports whether a large region grows on a store whose large regions hold too much.
func (m *Model) overgrown(r *region.Report, held *region.Span) bool {
	const limit = 1 << 54
	var size, keys uint64
	for _, s := range m.spans {
		if s.Leader == r.Leader && max(s.Bytes, s.Keys) >= large {
			size, keys = size+s.Bytes, keys+s.Keys
		}
	}
	return max(size, keys) > limit && growsLarge(r, held)
}

const large = 1 << 31

func growsLarge(r *region.Report, held *region.Span) bool {
	return max(r.Bytes, r.Keys) >= large && (r.Bytes > held.Bytes || r.Keys > held.Keys)
}

// Reset makes one gap of the spans that touch r and of the gaps beside them. A reset of every key
// also forgets the IDs that are not in the map.
func (m *Model) Reset(r region.Range) {
	from := slices.IndexFunc(m.spans, func(s region.Span) bool { return s.Range.Overlaps(r) })
	to := from + len(m.Spans(r))
	for from > 0 && m.spans[from-1].IsGap() {
		from--
	}
	for to < len(m.spans) && m.spans[to].IsGap() {
		to++
	}
	if r.Equal(region.Range{}) {
		maps.DeleteFunc(m.newest, func(id uint64, _ region.Report) bool {
			_, live := m.ByID(id)
			return !live
		})
	}
	for _, s := range m.spans[from:to] {
		if !s.IsGap() {
			m.taken[s.ID] = append(m.taken[s.ID], m.newest[s.ID])
		}
	}
	changed := region.Range{Start: m.spans[from].Range.Start, End: m.spans[to-1].Range.End}
	if first := m.spans[from]; !first.Range.Overlaps(r) && first.Epoch.Version == 0 && m.wasReset(first.Range) {
		changed.Start = first.Range.End
	}
	m.resets = append(m.resets, datedRange{changed, m.position})
	m.spans = slices.Replace(m.spans, from, to, gap(m.spans[from].Range.Start, m.spans[to-1].Range.End, 0))
	m.reset[string(m.spans[from].Range.Start)] = true
	clear(m.refused)
	for id := range m.newest {
		if _, live := m.ByID(id); !live {
			m.resetSince[id] = append(m.resetSince[id], m.spans[from].Range)
		}
	}
}

// with returns the spans that result from putting a region in, and which of them count as reset.
func (m *Model) with(added region.Span, addedIsReset bool) (joined []region.Span, reset map[string]bool) {
	reset = maps.Clone(m.reset)
	reset[string(added.Range.Start)] = addedIsReset
	added.Range = rangeOf(added.Range.Start, added.Range.End)
	spans := []region.Span{added}
	for _, s := range m.spans {
		switch {
		case s.Range.Overlaps(added.Range):
			if bytes.Compare(s.Range.Start, added.Range.Start) < 0 {
				spans = append(spans, gap(s.Range.Start, added.Range.Start, s.Epoch.Version))
			}
			if added.Range.End != nil && s.Range.EndsAfter(added.Range.End) {
				spans = append(spans, gap(added.Range.End, s.Range.End, s.Epoch.Version))
				reset[string(added.Range.End)] = m.reset[string(s.Range.Start)]
			}
		case s.ID == added.ID:
			spans = append(spans, gap(s.Range.Start, s.Range.End, s.Epoch.Version))
		default:
			spans = append(spans, s)
		}
	}
	slices.SortFunc(spans, func(a, b region.Span) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && s.IsGap() && joined[last].IsGap() && s.Epoch == joined[last].Epoch &&
			reset[string(s.Range.Start)] == reset[string(joined[last].Range.Start)] {
			joined[last].Range.End = s.Range.End
		} else {
			joined = append(joined, s)
		}
	}
	return joined, reset
}

// rangeOf spells both ends of the keyspace as nil, as the real map does.
func rangeOf(start, end []byte) region.Range {
	return region.Range{Start: append([]byte(nil), start...), End: append([]byte(nil), end...)}
}

func gap(start, end []byte, floor uint64) region.Span {
	return region.Span{Region: region.Region{Range: rangeOf(start, end), Epoch: region.Epoch{Version: floor}}}
}

func totalBits(spans []region.Span) int {
	var size, keys, n big.Int
	for _, s := range spans {
		size.Add(&size, n.SetUint64(s.Bytes))
		keys.Add(&keys, n.SetUint64(s.Keys))
	}
	return max(size.BitLen(), keys.BitLen())
}

// Size adds up the regions that touch r. The position is left 0.
func (m *Model) Size(r region.Range) (size region.Size) {
	for _, s := range m.Spans(r) {
		if s.IsGap() {
			size.HasGaps = true
			continue
		}
		size.Bytes += s.Bytes
		size.Keys += s.Keys
		size.Regions++
		if r.Contains(s.Range.Start) && (len(r.End) == 0 || !s.Range.EndsAfter(r.End)) {
			size.InsideBytes += s.Bytes
		}
	}
	return size
}

// StoreTotals adds up each store's regions, in order of store ID.
func (m *Model) StoreTotals() []region.StoreTotal {
	totals := map[uint64]region.StoreTotal{}
	for _, s := range m.spans {
		for _, store := range s.Peers {
			total := totals[store]
			total.Store = store
			total.PeerBytes += s.Bytes
			total.PeerRegions++
			if store == s.Leader {
				total.LeaderBytes += s.Bytes
				total.LeaderKeys += s.Keys
				total.LeaderRegions++
			}
			totals[store] = total
		}
	}
	sorted := slices.AppendSeq([]region.StoreTotal{}, maps.Values(totals))
	slices.SortFunc(sorted, func(a, b region.StoreTotal) int { return cmp.Compare(a.Store, b.Store) })
	return sorted
}
