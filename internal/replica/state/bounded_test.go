package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/regionmodel"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/legacy"
)

func TestCommandsThatLeaveTheMapAloneDoNotWaitForItsReaders(t *testing.T) {
	l := newLog(t)
	l.Map.Read(func(*regionmap.Reader) {
		l.allocate(AllocateIDs, 1)
		l.allocate(AllocateTimestamps, 1)
		require.NoError(t, l.subscribe("audit", 0, time.Hour))
		require.NoError(t, l.command(Tick, nil).Err)
		require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 9, Address: "s:1"}}))
		require.Equal(t, l.position, l.Map.Position())
	})
}

// BenchmarkHeaviest applies the heaviest command of each kind to a fresh map, and reports how long
// the entry took. Run it with -benchtime 1x.
func BenchmarkHeaviest(b *testing.B) {
	t := &traffic{grid: regionmodel.Grid{Regions: *benchRegions}, rng: rand.New(rand.NewPCG(1, 2)), counter: 1}
	regions := t.grid.Regions
	wide := func(id, from, to int, version uint64) *region.Report {
		r := t.full(from)
		r.ID, r.Range.End, r.Epoch.Version = uint64(id), t.grid.Key(to), version
		return &r
	}
	// pieces divides region 1000 in count, at keys that are longer by padding.
	pieces := func(e *wire.ReportEncoder, count, padding int) {
		r := t.full(1000)
		prefix, end := slices.Concat(r.Range.Start, bytes.Repeat([]byte{1}, padding)), r.Range.End
		for i := range count {
			if r.Range.End = fmt.Appendf(bytes.Clone(prefix), "%06d", i); i == count-1 {
				r.Range.End = end
			}
			r.ID, r.Epoch.Version = uint64(regions+1+i), 2
			e.Add(&r, i > 0)
			r.Range.Start = r.Range.End
		}
	}
	for _, c := range []struct {
		name  string
		count int
		add   func(e *wire.ReportEncoder, i int)
	}{
		{"OutdatedByTheLastRegion", 1000, func(e *wire.ReportEncoder, i int) { e.Add(wide(regions+1+i, 0, regions, 5), false) }},
		{"EvictHalf", 1, func(e *wire.ReportEncoder, _ int) { e.Add(wide(regions+1, 1, regions/2, 5), false) }},
		{"EvictAThousandthEach", 999, func(e *wire.ReportEncoder, i int) {
			e.Add(wide(regions+1+i, i*(regions/1000), (i+1)*(regions/1000), 5), false)
		}},
		{"EvictSixteenEach", 1000, func(e *wire.ReportEncoder, i int) { e.Add(wide(regions+1+i, i*100, i*100+16, 5), false) }},
		{"Split", 1, func(e *wire.ReportEncoder, _ int) { pieces(e, region.MaxPieces, 0) }},
		{"SplitAtLongKeys", 1, func(e *wire.ReportEncoder, _ int) { pieces(e, 500, region.MaxKeyBytes-100) }},
		{"FullHeartbeats", region.MaxBatch, func(e *wire.ReportEncoder, _ int) {
			r := t.full(t.rng.IntN(regions - 1))
			r.Counter++
			e.Add(&r, false)
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			l := newLog(b)
			t.load(l)
			var e wire.ReportEncoder
			e.Add(wide(regions, regions-1, regions, 9), false)
			require.NoError(b, l.command(Reports, e.Buf).Err)
			e = wire.ReportEncoder{}
			for i := range c.count {
				c.add(&e, i)
			}
			for b.Loop() {
				require.NoError(b, l.command(Reports, e.Buf).Err)
			}
			start := time.Now()
			for more := true; more; {
				more = l.Map.Step()
			}
			b.ReportMetric(float64(time.Since(start).Milliseconds()), "sweep-and-index-ms")
		})
	}
	b.Run("Tables", heaviestOnTables)
}

func heaviestOnTables(b *testing.B) {
	l := newLog(b)
	timed := func(unit string, do func()) {
		start := time.Now()
		do()
		b.ReportMetric(float64(time.Since(start).Microseconds()), unit)
	}
	register := func(id uint64) {
		require.NoError(b, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}, Session: id}))
	}
	for id := range uint64(legacy.MaxStores - 4) {
		register(id + 5)
	}
	for i := range feeds.MaxSubscriptions {
		require.NoError(b, l.subscribe(fmt.Sprint("subscription ", i), 0, time.Hour))
	}
	timed("last-store-µs", func() { register(4) })
	timed("tick-µs", func() { require.NoError(b, l.command(Tick, nil).Err) })
	timed("snapshot-µs", func() { l.Snapshot().Close() })
}

// Each merge replaces 10 regions. They come alone, or as the two pieces of one change.
func TestAnEntryReplacesOnlySoManyRegionsAndAsksForTheRestAgain(t *testing.T) {
	const merges, width = 200, 10
	for _, version := range []Version{Version7, Newest} {
		for _, pieces := range []int{1, 2} {
			l := newLogAt(t, version)
			key := func(i int) string { return fmt.Sprintf("%05d", i) }
			var waiting [][]region.Report
			for i := range merges * width {
				l.announce(report(uint64(i+1), key(i), key(i+1)))
				if i%width == 0 {
					if i/width%pieces == 0 {
						waiting = append(waiting, nil)
					}
					last := &waiting[len(waiting)-1]
					*last = append(*last, report(uint64(i+1), key(i), key(i+width), func(r *region.Report) { r.Epoch.Version++ }))
				}
			}
			entries := 0
			for ; len(waiting) > 0; entries++ {
				narrow := report(9000, "x", "y", func(r *region.Report) { r.Epoch.Version += uint64(entries) })
				body, count := encode(append(waiting, []region.Report{narrow})...)
				before := l.regionCount()
				_, again, err := wire.DecodeVerdicts(l.command(Reports, body).Body, count)
				require.NoError(t, err)
				saved := count - 1 - len(again)
				require.Zero(t, saved%pieces)
				for i, e := range again {
					require.Equal(t, wire.Exception{Index: saved + i, Verdict: region.SendInFull}, e)
				}
				require.InDelta(t, saved*(width-1), before-l.regionCount(), 1)
				waiting = waiting[saved/pieces:]
			}
			require.Equal(t, map[Version]int{Version7: 1, Newest: 4}[version], entries)
			require.EqualValues(t, merges+1, l.regionCount())
		}
	}
}

// Each merge of four regions is followed, in the same message, by its split into two pieces that have no size of their own.
func TestNoReportOvertakesOneOfItsKeysThatIsAskedForAgain(t *testing.T) {
	const merges, width, size = 200, 4, 100
	l := newLog(t)
	piece := func(id, from, to int, version, bytes uint64) region.Report {
		return report(uint64(id+1), fmt.Sprintf("%05d", from), fmt.Sprintf("%05d", to), func(r *region.Report) {
			r.Epoch.Version, r.Bytes, r.Unmeasured = version, bytes, bytes == 0
		})
	}
	var waiting [][]region.Report
	for i := range merges * width {
		l.announce(piece(i, i, i+1, 1, size))
		if i%width == 0 {
			waiting = append(waiting, []region.Report{piece(i, i, i+width, 2, width*size)}, []region.Report{piece(i, i, i+2, 3, 0), piece(10_000+i, i+2, i+width, 3, 0)})
		}
	}
	entries := 0
	for ; len(waiting) > 0; entries++ {
		body, count := encode(waiting...)
		_, again, err := wire.DecodeVerdicts(l.command(Reports, body).Body, count)
		require.NoError(t, err)
		saved := count - len(again)
		for i, e := range again {
			require.Equal(t, wire.Exception{Index: saved + i, Verdict: region.SendInFull}, e)
		}
		waiting = waiting[saved/3*2:]
	}
	require.Equal(t, 2, entries)
	var total uint64
	for i := 0; i < merges*width; i += width {
		total += l.spanAt(fmt.Appendf(nil, "%05d", i)).Bytes
	}
	require.EqualValues(t, merges*width*size, total)
}
