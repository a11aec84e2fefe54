package regionmap

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

var (
	benchRegions = flag.Int("regions", 2_000_000, "how many regions the benchmarks load")
	benchPrefix  = flag.Int("prefix", 0, "how many more bytes all the benchmarks' keys share")
)

// entryReports is how many heartbeats the benchmarks put into a log entry.
const entryReports = 256

type bench struct {
	*replica
	grid    regionmodel.Grid
	rng     *rand.Rand
	counter uint64
}

func benchGrid() regionmodel.Grid {
	return regionmodel.Grid{Regions: *benchRegions, Prefix: bytes.Repeat([]byte("p"), *benchPrefix)}
}

// BenchmarkLoad reports the cost of a first report, and the slowest entry of 64, which shows
// whether growing ever stalls.
func BenchmarkLoad(b *testing.B) {
	grid := benchGrid()
	random := shuffled(grid.Regions)
	for _, c := range []struct {
		name  string
		order []int
	}{{"random", random}, {"ascending", slices.Sorted(slices.Values(random))}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				r := newReplica(b)
				var reports []region.Report
				var took []time.Duration
				var total time.Duration
				for group := range slices.Chunk(c.order, 64) {
					reports = reports[:0]
					for _, i := range group {
						reports = append(reports, grid.Report(i))
					}
					start := time.Now()
					r.report(reports...)
					took = append(took, time.Since(start))
					total += took[len(took)-1]
				}
				slices.Sort(took)
				b.ReportMetric(float64(total)/float64(grid.Regions), "ns/region")
				b.ReportMetric(float64(took[len(took)*999/1000].Microseconds()), "p999-µs/entry")
				b.ReportMetric(float64(took[len(took)-1].Microseconds()), "max-µs/entry")
				b.ReportMetric(float64(r.Stats().MemoryBytes)/float64(grid.Regions), "tree-B/region")
				r.Close()
			}
		})
	}
}

func BenchmarkMap(b *testing.B) {
	m := &bench{replica: newReplica(b), grid: benchGrid(), rng: rand.New(rand.NewPCG(3, 4)), counter: 1}
	m.load(m.grid, shuffled(m.grid.Regions))
	m.publish()
	b.Logf("tree and index take %d MB", m.Stats().MemoryBytes/1e6)
	b.Run("ShortHeartbeat", func(b *testing.B) { m.heartbeats(b, true) })
	b.Run("FullHeartbeat", func(b *testing.B) { m.heartbeats(b, false) })
	b.Run("HeartbeatDuringSnapshot", func(b *testing.B) {
		defer m.Snapshot().Close()
		m.heartbeats(b, true)
	})
	b.Run("Locate/1", func(b *testing.B) { m.locate(b, 1) })
	b.Run("Locate/50", func(b *testing.B) { m.locate(b, 50) })
	b.Run("ByID", m.byID)
	b.Run("ScanAll", m.scanAll)
	b.Run("SizeOfHalf/same", func(b *testing.B) { m.sizeOfHalf(b, 1) })
	b.Run("SizeOfHalf/random", func(b *testing.B) { m.sizeOfHalf(b, 1<<18) })
	b.Run("TenThousandSizes", func(b *testing.B) {
		ranges := make([]region.Range, 10_000)
		for b.Loop() {
			b.StopTimer()
			for i := range ranges {
				first := m.rng.IntN(m.grid.Regions - m.grid.Regions/len(ranges))
				ranges[i] = region.Range{Start: m.grid.Key(first), End: append(m.grid.Key(first+m.grid.Regions/len(ranges)), 1)}
			}
			b.StartTimer()
			if _, err := m.Sizes(b.Context(), 0, ranges); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("CutIn1000", m.cut)
	b.Run("Audit", m.audit)
	b.Run("Snapshot", m.snapshot)
	b.Run("Restore", m.restoreAndBuild)
	b.Run("SplitAndMerge", m.splitAndMerge)
	m.run()
	b.Run("Publish", m.publishing)
}

// heartbeats times the tree and the index's worker apart, for each heartbeat.
func (m *bench) heartbeats(b *testing.B, short bool) {
	reports, verdicts := make([]region.Report, entryReports), make([]region.Verdict, entryReports)
	var tree, index time.Duration
	for b.Loop() {
		m.counter++
		m.position++
		for j := range reports {
			i := m.rng.IntN(m.grid.Regions)
			reports[j] = m.grid.Heartbeat(i, m.counter)
			if !short {
				full := m.grid.Report(i)
				reports[j].Short, reports[j].Range, reports[j].Peers = false, full.Range, full.Peers
			}
		}
		start := time.Now()
		m.Apply(m.position, m.now, func(w *Writer) { w.tree.Heartbeats(reports, verdicts) })
		applied := time.Now()
		m.Step()
		m.followSnapshot()
		tree, index = tree+applied.Sub(start), index+time.Since(applied)
	}
	require.Equal(b, region.Saved, slices.Max(verdicts))
	b.ReportMetric(float64(tree)/float64(b.N*entryReports), "tree-ns/heartbeat")
	b.ReportMetric(float64(index)/float64(b.N*entryReports), "index-ns/heartbeat")
}

func (m *bench) splitAndMerge(b *testing.B) {
	verdicts, version := make([]region.Verdict, 2), uint64(1)
	var tree time.Duration
	for b.Loop() {
		whole := m.grid.Report(1 + m.rng.IntN(m.grid.Regions-1))
		pieces, middle := []region.Report{whole, whole}, append(slices.Clone(whole.Range.Start), 0)
		pieces[0].ID, pieces[0].Range.End, pieces[1].Range.Start = uint64(m.grid.Regions)+version, middle, middle
		pieces[0].Epoch.Version, pieces[1].Epoch.Version, whole.Epoch.Version = version+1, version+1, version+2
		version += 2
		m.position++
		start := time.Now()
		m.Apply(m.position, m.now, func(w *Writer) {
			w.Pieces(pieces, make([]uint32, len(pieces)), verdicts)
			w.Pieces([]region.Report{whole}, []uint32{0}, verdicts)
		})
		tree += time.Since(start)
	}
	require.Equal(b, region.Saved, slices.Max(verdicts))
	b.ReportMetric(float64(tree)/float64(b.N), "tree-ns/pair")
}

func (m *bench) locate(b *testing.B, batch int) {
	queries := make([]region.Query, 1<<18)
	for i := range queries {
		queries[i].Key = append(m.grid.Key(m.rng.IntN(m.grid.Regions)), 1)
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		at := i * batch % (len(queries) - batch)
		m.Read(func(r *Reader) { r.Lookup(queries[at:at+batch], func(*region.Span) {}) })
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batch), "ns/key")
}

func (m *bench) byID(b *testing.B) {
	var span region.Span
	b.ReportAllocs()
	for b.Loop() {
		m.Read(func(r *Reader) { r.ByID(1+m.rng.Uint64N(uint64(m.grid.Regions)), &span) })
	}
}

func (m *bench) scanAll(b *testing.B) {
	for b.Loop() {
		m.Read(func(r *Reader) { r.Scan(everything, func(*region.Span) bool { return true }) })
	}
}

// sizeOfHalf asks about half the regions, between keys that are no boundaries.
func (m *bench) sizeOfHalf(b *testing.B, different int) {
	ranges := make([]region.Range, different)
	for i := range ranges {
		first := m.rng.IntN(m.grid.Regions / 2)
		ranges[i] = region.Range{Start: append(m.grid.Key(first), 1), End: append(m.grid.Key(first+m.grid.Regions/2), 1)}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if _, err := m.Size(b.Context(), 0, ranges[i%different]); err != nil {
			b.Fatal(err)
		}
	}
}

// publishing times a query that waits for the entry just applied.
func (m *bench) publishing(b *testing.B) {
	reports, verdicts := make([]region.Report, entryReports), make([]region.Verdict, entryReports)
	var waits []time.Duration
	for b.Loop() {
		m.counter++
		m.position++
		for j := range reports {
			reports[j] = m.grid.Heartbeat(m.rng.IntN(m.grid.Regions), m.counter)
		}
		m.Apply(m.position, m.now, func(w *Writer) { w.tree.Heartbeats(reports, verdicts) })
		start := time.Now()
		_, err := m.Size(b.Context(), m.position, everything)
		waits = append(waits, time.Since(start))
		require.NoError(b, err)
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

func (m *bench) cut(b *testing.B) {
	for b.Loop() {
		_, _, err := m.Cut(b.Context(), 0, everything, 1000)
		require.NoError(b, err)
	}
}

func (m *bench) audit(b *testing.B) {
	for b.Loop() {
		m.index.Audit()
	}
	require.Zero(b, m.Stats().AuditMismatches)
}

func (m *bench) snapshot(b *testing.B) {
	for b.Loop() {
		snapshot := m.Snapshot()
		n, err := snapshot.WriteTo(io.Discard)
		require.NoError(b, err)
		snapshot.Close()
		b.ReportMetric(float64(n)/float64(m.grid.Regions), "B/region")
	}
}

func (m *bench) restoreAndBuild(b *testing.B) {
	encoded := m.encode()
	var tree time.Duration
	for b.Loop() {
		r, start := newReplica(b), time.Now()
		require.NoError(b, r.Restore(m.position, bufio.NewReaderSize(bytes.NewReader(encoded), 1<<20), func() {}))
		tree += time.Since(start)
		r.publish()
		b.ReportMetric(float64(r.Stats().MemoryBytes)/1e6, "MB")
		r.Close()
	}
	b.ReportMetric(float64(tree.Milliseconds())/float64(b.N), "tree-ms")
}

// BenchmarkEviction evicts half the map. Until that has been swept it applies an entry of heartbeats,
// looks up a key and asks for a size, in turn, and reports the worst of each. Run it with -benchtime 1x.
func BenchmarkEviction(b *testing.B) {
	r, grid := newReplica(b), benchGrid()
	r.load(grid, shuffled(grid.Regions))
	r.publish()
	r.run()
	worst := map[string]time.Duration{}
	timed := func(unit string, do func()) {
		start := time.Now()
		do()
		worst[unit] = max(worst[unit], time.Since(start))
	}
	wide, heartbeats := grid.Report(0), make([]region.Report, entryReports)
	wide.Range.End, wide.Epoch.Version = grid.Key(grid.Regions/2), 2
	for b.Loop() {
		timed("evict-ms", func() { r.report(wide) })
		for sweeping := true; sweeping; time.Sleep(time.Millisecond) {
			for i := range heartbeats {
				heartbeats[i] = grid.Heartbeat(rand.IntN(grid.Regions), r.position)
			}
			timed("entry-ms", func() { r.report(heartbeats...) })
			timed("lookup-ms", func() {
				r.Read(func(reader *Reader) {
					reader.Lookup([]region.Query{{Key: wide.Range.End}}, func(*region.Span) {})
					sweeping = reader.state.Sweeping
				})
			})
			timed("size-ms", func() {
				_, err := r.Size(b.Context(), r.position, everything)
				require.NoError(b, err)
			})
		}
	}
	for unit, took := range worst {
		b.ReportMetric(took.Seconds()*1000, unit)
	}
}

// BenchmarkLargestSplit applies one split that nearly fills a message, with many pieces or with long keys.
func BenchmarkLargestSplit(b *testing.B) {
	for _, count := range []int{region.MaxPieces, 512} {
		for _, shared := range []bool{true, false} {
			b.Run(fmt.Sprintf("pieces=%d/shared=%t", count, shared), func(b *testing.B) {
				r, grid, random := newReplica(b), regionmodel.Grid{Regions: 200_000}, rand.NewChaCha8([32]byte{})
				r.load(grid, shuffled(grid.Regions))
				r.publish()
				var tree, index time.Duration
				for i := 1; b.Loop(); i++ {
					pieces, verdicts := slices.Repeat([]region.Report{grid.Report(i)}, count), make([]region.Verdict, count)
					for j := range pieces {
						pieces[j].ID, pieces[j].Epoch.Version = uint64(grid.Regions+i*count+j), 2
						if j == 0 {
							continue
						}
						number, filler := binary.BigEndian.AppendUint16(nil, uint16(j)), make([]byte, region.MaxMessageBytes/2/count-100)
						cut := slices.Concat(grid.Key(i), filler, number)
						if !shared {
							_, _ = random.Read(filler)
							cut = slices.Concat(grid.Key(i), number, filler)
						}
						pieces[j-1].Range.End, pieces[j].Range.Start = cut, cut
					}
					r.position++
					start := time.Now()
					r.Apply(r.position, r.now, func(w *Writer) { w.Pieces(pieces, make([]uint32, len(pieces)), verdicts) })
					applied := time.Now()
					r.publish()
					tree, index = tree+applied.Sub(start), index+time.Since(applied)
					require.Equal(b, region.Saved, slices.Max(verdicts))
				}
				b.ReportMetric(tree.Seconds()*1000/float64(b.N), "tree-ms")
				b.ReportMetric(index.Seconds()*1000/float64(b.N), "index-ms")
			})
		}
	}
}
