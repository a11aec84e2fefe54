package state

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

var (
	benchRegions = flag.Int("regions", 2_000_000, "how many regions the benchmarks load")
	benchPrefix  = flag.Int("prefix", 0, "how many more bytes all keys share")
	benchAhead   = flag.Bool("ahead", true, "read an entry that is due while the last is applied")
	benchSorted  = flag.Bool("sorted", false, "load in key order, which lays the map out as a restore does")
	benchHot     = flag.Int("hot", 1, "splits fall in one part of the keys in this many")
	// Stores that report their regions in key order, 64 at a time, fill about this stretch together.
	benchStretch = flag.Int("stretch", 64*benchStores, "how many neighbouring regions the stores load in turn")
)

const (
	benchStores  = 6000
	frameReports = 80
	// Every restless'th region of a store splits and merges, and the others send heartbeats.
	restless = 16
)

// traffic makes the reports of a large cluster, in which store s leads every region i = s mod stores.
type traffic struct {
	grid    regionmodel.Grid
	rng     *rand.Rand
	counter uint64
	// frames is how many stores' frames share a log entry.
	frames int
	// halved holds the regions that have split, as they will be when merged again.
	halved []region.Report
}

func newTraffic() *traffic {
	grid := regionmodel.Grid{Regions: *benchRegions, Prefix: make([]byte, *benchPrefix)}
	return &traffic{grid: grid, rng: rand.New(rand.NewPCG(1, 2)), counter: 1, frames: 16}
}

func (t *traffic) full(i int) region.Report {
	r := t.grid.Report(i)
	r.Leader = uint64(i%benchStores) + 1
	step := uint64(i/benchStores)%(benchStores/3) + 1
	r.Peers = []uint64{r.Leader, (r.Leader+step)%benchStores + 1, (r.Leader+2*step)%benchStores + 1}
	return r
}

// frame returns a store's heartbeats. One frame in three also holds a split or a merge.
func (t *traffic) frame() []byte {
	e := wire.ReportEncoder{Buf: make([]byte, 0, 32*frameReports)}
	store, groups := t.rng.IntN(benchStores), t.grid.Regions/benchStores/restless
	t.counter++
	for range frameReports {
		r := t.grid.Heartbeat((t.rng.IntN(groups)*restless+1+t.rng.IntN(restless-1))*benchStores+store, t.counter)
		r.Leader = uint64(store) + 1
		e.Add(&r, false)
	}
	switch {
	case t.counter%6 == 0:
		whole := t.full(t.rng.IntN(max(groups / *benchHot, 1))*restless*benchStores + store)
		whole.Epoch.Version = t.counter
		left, right, middle := whole, whole, append(slices.Clone(whole.Range.Start), 0)
		left.ID, left.Range.End, right.Range.Start = uint64(t.grid.Regions)+t.counter, middle, middle
		e.Add(&left, false)
		e.Add(&right, true)
		whole.Epoch.Version++
		t.halved = append(t.halved, whole)
	case t.counter%6 == 3 && len(t.halved) > 1000:
		e.Add(&t.halved[0], false)
		t.halved = t.halved[1:]
	}
	return e.Buf
}

// load returns the time that applying and the index took.
func (t *traffic) load(l *log) (applying, indexing time.Duration) {
	for id := range uint64(benchStores) {
		require.NoError(l, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id + 1, Address: "s:1"}}))
	}
	l.counters.LastID = 1 << 40
	var waiting []byte
	queue := func(entry []byte) {
		if *benchAhead {
			l.Expect(l.position+2, entry)
		}
		applied, indexed := applyAndIndex(l, waiting)
		applying, indexing, waiting = applying+applied, indexing+indexed, entry
	}
	for first := 0; first < t.grid.Regions; first += *benchStretch {
		var order []int
		for _, store := range t.rng.Perm(benchStores) {
			for i := store; i < min(*benchStretch, t.grid.Regions-first); i += benchStores {
				order = append(order, i)
			}
		}
		if *benchSorted {
			slices.Sort(order)
		}
		for group := range slices.Chunk(order, 1024) {
			var e wire.ReportEncoder
			for _, i := range group {
				e.Add(new(t.full(first+i)), false)
			}
			queue(entryOf(l.now, e.Buf))
		}
	}
	queue(nil)
	return applying, indexing
}

func entryOf(now int64, reports []byte) []byte {
	entry := AppendCommand(nil, Reports, reports)
	Stamp(entry, Newest, now)
	return entry
}

func applyAndIndex(l *log, entry []byte) (applying, indexing time.Duration) {
	l.position++
	start := time.Now()
	results, err := l.Apply(l.position, entry, true)
	applied := time.Now()
	require.NoError(l, err)
	for i := range results {
		results[i].Complete()
	}
	for building := true; building; {
		building = l.Map.Step()
	}
	return applied.Sub(start), time.Since(applied)
}

// BenchmarkFirstLoad reports what each region of a new map costs.
func BenchmarkFirstLoad(b *testing.B) {
	for b.Loop() {
		l := newLog(b)
		applying, indexing := newTraffic().load(l)
		b.ReportMetric(float64(applying)/float64(*benchRegions), "apply-ns/region")
		b.ReportMetric(float64(indexing)/float64(*benchRegions), "index-ns/region")
		b.ReportMetric(float64(l.Map.Stats().MemoryBytes)/float64(*benchRegions), "B/region")
		l.Map.Close()
	}
}

// BenchmarkSplitAndEvict has one store split a region in as many pieces as it may, and replace them by one, again and again.
func BenchmarkSplitAndEvict(b *testing.B) {
	l, t := newLog(b), newTraffic()
	t.load(l)
	key := func(i uint64) []byte { return binary.BigEndian.AppendUint64(t.grid.Key(7), i) }
	piece, took := t.full(7), map[uint64][]time.Duration{}
	for b.Loop() {
		for _, width := range []uint64{1, region.MaxPieces} {
			var e wire.ReportEncoder
			piece.Epoch.Version++
			for i := uint64(0); i < region.MaxPieces; i += width {
				piece.ID, piece.Range = 1<<32+2*width+i, region.Range{Start: key(i), End: key(i + width)}
				e.Add(&piece, i > 0)
			}
			applied, _ := applyAndIndex(l, entryOf(l.now, e.Buf))
			took[width] = append(took[width], applied)
		}
	}
	b.ReportMetric(p99(took[1]), "split-p99-ms")
	b.ReportMetric(took[1][b.N/2].Seconds()*1000, "split-p50-ms")
	b.ReportMetric(p99(took[region.MaxPieces]), "evict-p99-ms")
}

// BenchmarkContended applies entries on a schedule while everything else that takes the tree's
// lock runs too: the index's worker, size queries, a scanner, lookups and, in half the cases, snapshots.
func BenchmarkContended(b *testing.B) {
	l, t := newLog(b), newTraffic()
	t.load(l)
	for _, t.frames = range []int{6, 16, 44} {
		for _, snapshots := range []bool{false, true} {
			for _, millions := range []int{2, 4, 100} {
				name := fmt.Sprintf("entry=%d/snapshots=%t/offered=%dM", t.frames*frameReports, snapshots, millions)
				b.Run(name, func(b *testing.B) { contend(b, l, t, millions, snapshots) })
			}
		}
	}
}

// BenchmarkAlone applies entries and steps the index in turn, on one goroutine. It reports the median cost of each, which
// a busy machine disturbs little.
func BenchmarkAlone(b *testing.B) {
	l, t := newLog(b), newTraffic()
	t.load(l)
	alone := func(b *testing.B, frame func() []byte) {
		var applying, indexing []time.Duration
		for b.Loop() {
			applied, indexed := applyAndIndex(l, t.entry(l.now, frame))
			applying, indexing = append(applying, applied), append(indexing, indexed)
		}
		for unit, times := range map[string][]time.Duration{"apply-ns/report": applying, "index-ns/report": indexing} {
			slices.Sort(times)
			b.ReportMetric(float64(times[len(times)/2])/float64(t.frames*frameReports), unit)
		}
	}
	b.Run("heartbeats", func(b *testing.B) { alone(b, t.frame) })
	b.Run("takeovers", func(b *testing.B) { alone(b, t.takenOver) })
}

func contend(b *testing.B, l *log, t *traffic, millions int, snapshots bool) {
	// These are made beforehand, so that making them neither takes a core nor sets the pace.
	entries := make([][]byte, b.N)
	for i := range entries {
		entries[i] = t.entry(l.now, t.frame)
	}
	ctx, stop := context.WithCancel(b.Context())
	var others sync.WaitGroup
	repeat := func(pause time.Duration, step func()) {
		others.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				step()
			}
		})
	}
	others.Go(func() { l.Map.Run(ctx) })
	var waits, sizes, lookups []time.Duration
	repeat(time.Millisecond, func() {
		start := time.Now()
		_, _ = l.Map.Size(ctx, l.Map.Position(), region.Range{})
		sizes = append(sizes, time.Since(start))
	})
	repeat(time.Millisecond, func() { lookups = scanAndLookUp(l.Map, t.grid, lookups) })
	var snapshot sink
	if snapshots {
		repeat(0, func() { snapshot.take(ctx, l.Map) })
	}

	reports := t.frames * frameReports
	b.ResetTimer()
	due := time.Now()
	expected := 0
	for i, entry := range entries {
		period := time.Duration(reports) * time.Microsecond / time.Duration(millions)
		due = due.Add(period)
		time.Sleep(time.Until(due))
		l.position++
		for expected = max(expected, i+1); *benchAhead && expected < min(len(entries), i+8) && time.Since(due) > time.Duration(expected-i)*period; expected++ {
			l.Expect(l.position+uint64(expected-i), entries[expected])
		}
		if _, err := l.Apply(l.position, entry, true); err != nil {
			b.Fatal(err)
		}
		waits = append(waits, time.Since(due))
	}
	b.StopTimer()
	stop()
	others.Wait()
	b.ReportMetric(float64(b.N*reports)/b.Elapsed().Seconds()/1e6, "M/s")
	b.ReportMetric(p99(waits), "late-p99-ms")
	b.ReportMetric(p99(lookups), "lookup-p99-ms")
	b.ReportMetric(p99(sizes), "size-p99-ms")
	b.ReportMetric(float64(snapshot.bytes)/b.Elapsed().Seconds()/1e6, "snapshot-MB/s")
	require.Zero(b, l.Map.Stats().AuditMismatches)
}

func (t *traffic) entry(now int64, frame func() []byte) []byte {
	entry := make([]byte, 0, t.frames*frameReports*24)
	for range t.frames {
		entry = AppendCommand(entry, Reports, frame())
	}
	Stamp(entry, Newest, now)
	return entry
}

// scanAndLookUp reads a page of 1,024 spans and 32 single keys, in the holds that a server takes.
// It appends how long each lookup took.
func scanAndLookUp(m *regionmap.Map, grid regionmodel.Grid, took []time.Duration) []time.Duration {
	first := rand.IntN(grid.Regions - 1024)
	for at := first; at < first+1024; at += 128 {
		keys := region.Range{Start: grid.Key(at), End: grid.Key(at + 128)}
		m.Read(func(r *regionmap.Reader) { r.Scan(keys, func(*region.Span) bool { return true }) })
	}
	for range 32 {
		queries := []region.Query{{Key: grid.Key(rand.IntN(grid.Regions))}}
		start := time.Now()
		m.Read(func(r *regionmap.Reader) { r.Lookup(queries, func(*region.Span) {}) })
		took = append(took, time.Since(start))
	}
	return took
}

// sink counts the bytes of snapshots, until its context ends.
type sink struct {
	ctx   context.Context
	bytes int
}

func (s *sink) take(ctx context.Context, m *regionmap.Map) {
	s.ctx = ctx
	snapshot := m.Snapshot()
	defer snapshot.Close()
	_, _ = snapshot.WriteTo(s)
}

func (s *sink) Write(p []byte) (int, error) {
	s.bytes += len(p)
	return len(p), s.ctx.Err()
}

func p99(times []time.Duration) float64 {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)*99/100].Seconds() * 1000
}
