package state

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// divided returns count pieces of whole at the next version. All but the first have new IDs, from firstID on.
func divided(whole region.Report, count int, firstID uint64, padding int) []region.Report {
	whole.Epoch.Version++
	pieces := slices.Repeat([]region.Report{whole}, count)
	for i := 1; i < count; i++ {
		cut := slices.Concat(whole.Range.Start, fmt.Appendf(nil, "%06d", i), bytes.Repeat([]byte{1}, padding))
		pieces[i].ID, pieces[i].Range.Start, pieces[i-1].Range.End = firstID+uint64(i-1), cut, cut
	}
	return pieces
}

// inParts returns the payloads of SplitPart commands.
func inParts(id uint64, pieces []region.Report, each int) (parts [][]byte) {
	for first := 0; first < len(pieces); first += each {
		batch, _ := encode(pieces[first:min(first+each, len(pieces))])
		parts = append(parts, AppendSplitPart(nil, id, len(pieces), first, batch))
	}
	return parts
}

func (l *log) regionCount() (count int) {
	l.Map.Read(func(r *regionmap.Reader) {
		r.Scan(region.Range{}, func(span *region.Span) bool {
			if !span.IsGap() {
				count++
			}
			return true
		})
	})
	return count
}

func TestNoReaderSeesASplitBeforeItsLastPart(t *testing.T) {
	l, whole, other := newLog(t), report(1, "a", "m"), report(2, "m", "z")
	l.announce(whole)
	l.announce(other)
	parts := inParts(7, divided(whole, 100, 10, 0), 30)
	for _, part := range parts[:len(parts)-1] {
		require.NoError(t, l.command(SplitPart, part).Err)
		other.Counter++
		l.announce(other)
		require.Equal(t, 2, l.regionCount())
	}
	result := l.command(SplitPart, parts[len(parts)-1])
	require.Equal(t, Result{Body: wire.AppendUints(nil, l.position), Reports: 100, Singly: 3}, result)
	require.Equal(t, 101, l.regionCount())
	require.Nil(t, l.staged)

	whole.Epoch.Version += 2
	l.announce(whole)
	require.Equal(t, 100, l.command(SplitPart, inParts(8, divided(whole, 100, 10, 0), 100)[0]).Singly, "IDs that return are slow")
	require.Equal(t, 101, l.regionCount())
}

// One replica is given each split whole, and the other in parts, with a restart from a snapshot between some of them.
func TestASplitInPartsIsAnsweredAndSavedAsAWholeOneIs(t *testing.T) {
	flaws := []func(r, first *region.Report){
		func(r, first *region.Report) { r.ID = first.ID },
		func(r, _ *region.Report) { r.Range.Start = append(slices.Clip(r.Range.Start), 0) },
		func(r, _ *region.Report) { r.Range.End = nil },
		func(r, _ *region.Report) { r.Short = true },
		func(r, _ *region.Report) { r.Peers = []uint64{1, 9} },
		func(r, _ *region.Report) { r.Roles = &region.Roles{Learners: []uint64{9}} },
		func(r, _ *region.Report) { r.Leader = 3 },
		func(r, _ *region.Report) { r.Leader = 2 },
		func(r, _ *region.Report) { r.Term = 1 << 63 },
		func(r, _ *region.Report) { r.Epoch.Version = 1 << 40 },
		func(r, _ *region.Report) { r.Epoch.Version-- },
		func(r, _ *region.Report) { r.Unmeasured = true },
		func(_, _ *region.Report) {},
	}
	whole, parted, rng := newLog(t), newLog(t), rand.New(rand.NewPCG(1, 2))
	for round := range 3 * len(flaws) {
		parent := report(uint64(1000*round+1), fmt.Sprintf("%03d", round), fmt.Sprintf("%03d", round+1))
		whole.announce(parent)
		parted.announce(parent)
		pieces := divided(parent, 20+rng.IntN(40), parent.ID+1, 0)
		flaws[round%len(flaws)](&pieces[[]int{10, 9, 1 + rng.IntN(18)}[round/len(flaws)]], &pieces[0])
		for range 2 {
			var got Result
			for _, part := range inParts(uint64(round), pieces, 10) {
				if snapshot := parted.snapshot(); rng.IntN(2) == 0 {
					require.NoError(t, parted.Restore(parted.position, bufio.NewReader(bytes.NewReader(snapshot))))
					require.Equal(t, snapshot, parted.snapshot())
				}
				got = parted.command(SplitPart, part)
			}
			body, _ := encode(pieces)
			whole.position, got.Singly = parted.position-1, 0
			require.Equal(t, whole.command(Reports, body), got, "round %d", round)
			require.Equal(t, whole.snapshot(), parted.snapshot(), "round %d", round)
		}
	}
}

// The parts are long enough to be read ahead. Each split has the memory of the last.
func TestPartsThatAreReadAheadGiveTheMapOfWholeSplits(t *testing.T) {
	whole, parted := newLog(t), newLog(t)
	for round, count := range []int{3000, 1500, 4000} {
		parent := report(uint64(10_000*round+1), fmt.Sprint(round), fmt.Sprint(round+1))
		parent.Roles = []*region.Roles{nil, {Learners: []uint64{3}}}[round%2]
		pieces := divided(parent, count, parent.ID+1, 0)
		var entries [][]byte
		for i, part := range inParts(uint64(round), pieces, 500) {
			entries = append(entries, AppendCommand(nil, SplitPart, part))
			Stamp(entries[i], Newest, parted.now)
			parted.Appended(parted.position+uint64(i)+1, entries[i])
		}
		require.Len(t, parted.ahead.begun, len(entries))
		for _, entry := range entries {
			parted.position++
			_, err := parted.Apply(parted.position, entry, false)
			require.NoError(t, err)
			clear(entry)
		}
		body, _ := encode(pieces)
		whole.position = parted.position - 1
		require.Equal(t, wire.AppendUints(nil, parted.position), whole.command(Reports, body).Body)
		require.Equal(t, whole.snapshot(), parted.snapshot())
	}
}

// The pieces lie over newer regions and older ones in turn. The last region to outdate one then loses keys, and a report comes for those.
func TestALateSplitInPartsIsAnsweredAsAWholeOneIs(t *testing.T) {
	whole, parted := newLog(t), newLog(t)
	pieces := divided(report(1, "a", "m"), 60, 10, 0)
	over := func(id uint64, from, to int, version uint64) region.Report {
		r := report(id, string(pieces[from].Range.Start), string(pieces[to].Range.Start))
		r.Epoch.Version = version
		return r
	}
	for _, newer := range [][]region.Report{{over(100, 5, 15, 9), over(101, 15, 20, 9), over(102, 30, 59, 9)}, {over(103, 40, 58, 10)}} {
		for _, r := range newer {
			whole.announce(r)
			parted.announce(r)
		}
		between, _ := encode([]region.Report{over(200, 55, 56, 3)})
		require.Equal(t, whole.command(Reports, between).Body, parted.command(Reports, between).Body)
		got := parted.command(SplitPart, inParts(1, pieces, len(pieces))[0])
		body, _ := encode(pieces)
		require.Equal(t, whole.command(Reports, body).Body, got.Body)
		require.Equal(t, whole.snapshot(), parted.snapshot())
	}
}

func TestASplitThatLacksAPartChangesNothing(t *testing.T) {
	whole := report(1, "a", "m")
	parts, others := inParts(7, divided(whole, 30, 10, 0), 10), inParts(8, divided(whole, 30, 100, 0), 10)
	for name, c := range map[string]struct {
		between func(*log)
		last    []byte
	}{
		"a part is lost":           {func(*log) {}, parts[2]},
		"the part is of another":   {func(*log) {}, others[1]},
		"another split has begun":  {func(l *log) { l.command(SplitPart, others[0]) }, parts[1]},
		"another leader has begun": {func(l *log) { l.position++; _, _ = l.Apply(l.position, nil, false) }, parts[1]},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			l.announce(whole)
			require.NoError(t, l.command(SplitPart, parts[0]).Err)
			c.between(l)
			require.ErrorIs(t, l.command(SplitPart, c.last).Err, refusal.Unavailable)
			require.ErrorIs(t, l.command(SplitPart, parts[2]).Err, refusal.Unavailable)
			require.Equal(t, 1, l.regionCount())
			for _, part := range parts {
				require.NoError(t, l.command(SplitPart, part).Err)
			}
			require.Equal(t, 30, l.regionCount())
		})
	}
}

func TestMalformedPartsAreRefused(t *testing.T) {
	l := newLog(t)
	batch, _ := encode(divided(report(1, "a", "m"), 3, 10, 0))
	for _, payload := range [][]byte{
		nil, AppendSplitPart(nil, 1, 2, 0, batch), AppendSplitPart(nil, 1, 3, 0, nil), AppendSplitPart(nil, 1, 0, 0, batch),
		AppendSplitPart(nil, 1, region.MaxPieces+1, 0, batch), AppendSplitPart(nil, 1, 3, 0, batch[:len(batch)-1]),
	} {
		require.ErrorIs(t, l.command(SplitPart, payload).Err, refusal.Invalid)
		require.Nil(t, l.staged)
	}
	require.Zero(t, l.regionCount())
}

// BenchmarkLongSplit reports how long the entries of the largest splits take. Run it with -benchtime 20x.
func BenchmarkLongSplit(b *testing.B) {
	l, t := newLog(b), newTraffic()
	t.load(l)
	nextID := uint64(2 * t.grid.Regions)
	for _, c := range []struct {
		name          string
		each, padding int
		// returning has each split's IDs be those of an earlier one, which has been merged.
		returning bool
	}{
		{"whole", 0, 0, false}, {"parts", 740, 0, false}, {"whole/long-keys", 0, 480, false}, {"parts/long-keys", 64, 480, false},
		{"whole/returning", 0, 0, true}, {"parts/returning", 740, 0, true},
	} {
		b.Run(c.name, func(b *testing.B) {
			var others, last []time.Duration
			for b.Loop() {
				whole := t.full(int(nextID/region.MaxPieces*1000) % t.grid.Regions)
				if c.returning {
					earlier, _ := encode(divided(whole, region.MaxPieces, nextID, 0))
					whole.Epoch.Version += 2
					merged, _ := encode([]region.Report{whole})
					applyAndIndex(l, entryOf(l.now, earlier))
					applyAndIndex(l, entryOf(l.now, merged))
				}
				pieces := divided(whole, region.MaxPieces, nextID, c.padding)
				nextID += region.MaxPieces
				kind, payloads := Reports, [][]byte{nil}
				if payloads[0], _ = encode(pieces); c.each > 0 {
					kind, payloads = SplitPart, inParts(1, pieces, c.each)
				}
				for _, payload := range payloads {
					start := time.Now()
					result := l.command(kind, payload)
					others = append(others, time.Since(start))
					require.Equal(b, wire.AppendUints(nil, l.position), result.Body)
				}
				others, last = others[:len(others)-1], append(last, others[len(others)-1])
				applyAndIndex(l, nil)
			}
			for name, times := range map[string][]time.Duration{"last": last, "other": others} {
				if slices.Sort(times); len(times) > 0 {
					b.ReportMetric(float64(times[len(times)/2].Microseconds()), name+"-median-µs")
					b.ReportMetric(float64(times[len(times)-1].Microseconds()), name+"-worst-µs")
				}
			}
		})
	}
}

// BenchmarkSplitSentAgain reports the last entry of a split that the map has, or has since merged. Run it with -benchtime 20x.
func BenchmarkSplitSentAgain(b *testing.B) {
	l, t := newLog(b), newTraffic()
	t.load(l)
	l.Map.IsNews = func(uint64) bool { return false }
	whole := t.full(7)
	parts := inParts(1, divided(whole, region.MaxPieces, uint64(2*t.grid.Regions), 0), 740)
	send := func(b *testing.B) {
		var last []time.Duration
		for b.Loop() {
			last = append(last, l.lastOf(parts))
		}
		slices.Sort(last)
		b.ReportMetric(float64(last[len(last)/2].Microseconds()), "last-median-µs")
	}
	l.lastOf(parts)
	b.Run("saved", send)
	whole.Epoch.Version += 2
	l.announce(whole)
	b.Run("merged", send)
}

// lastOf applies some parts, and returns the time of the last.
func (l *log) lastOf(parts [][]byte) (took time.Duration) {
	for _, payload := range parts {
		start := time.Now()
		require.NoError(l, l.command(SplitPart, payload).Err)
		took = time.Since(start)
	}
	applyAndIndex(l, nil)
	return took
}

// BenchmarkBroadChange reports the last entry of a change whose pieces each replace 16 regions. Run it with -benchtime 5x.
func BenchmarkBroadChange(b *testing.B) {
	const width = 16
	l, t := newLog(b), newTraffic()
	t.load(l)
	l.Map.IsNews = func(uint64) bool { return false }
	var last []time.Duration
	for next := 0; b.Loop(); {
		pieces := make([]region.Report, region.MaxPieces)
		for i := range pieces {
			pieces[i] = t.full(next)
			pieces[i].Epoch.Version, pieces[i].Range.End = 100, t.grid.Key(next+width)
			next += width
		}
		last = append(last, l.lastOf(inParts(1, pieces, 740)))
		require.EqualValues(b, t.grid.Regions-next+next/width, l.Map.Stats().Regions)
	}
	slices.Sort(last)
	b.ReportMetric(float64(last[len(last)/2].Milliseconds()), "last-median-ms")
}
