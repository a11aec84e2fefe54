package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// BenchmarkBadDay applies entries of 64 KiB that have been read ahead, each of one kind of report, and gives the median. Run it with -benchtime 100x.
func BenchmarkBadDay(b *testing.B) {
	l, t := newLog(b), newTraffic()
	t.load(l)
	l.Postpones, l.Map.IsNews = true, func(uint64) bool { return false }
	evictor := make([]byte, 64<<20)
	// Each case has its own regions, and gives their reports in the order in which they are applied.
	next, own := 0, func(*region.Report) {}
	takeOver := func(r *region.Report) { r.Leader, r.Term = r.Peers[1], r.Term+1 }
	shorten := func(r *region.Report) { r.Short, r.Counter = true, r.Counter+1 }
	for _, c := range []struct {
		name         string
		before, then func(*region.Report)
	}{
		{"heartbeats", nil, shorten},
		{"full-heartbeats", nil, func(r *region.Report) { r.Counter++ }},
		{"takeovers", nil, takeOver},
		{"short-takeovers", nil, func(r *region.Report) { takeOver(r); r.Short = true }},
		{"old-heartbeats", takeOver, shorten},
		{"old-full-reports", takeOver, own},
		{"new-versions", nil, func(r *region.Report) { r.Epoch.Version++ }},
		{"merges-of-16", nil, func(r *region.Report) {
			at := next * 101 % (t.grid.Regions/20 - 1) * 20
			*r = t.full(at)
			r.Epoch.Version, r.Range.End = uint64(next), t.grid.Key(at+16)
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			var times []time.Duration
			reports := 0
			for b.Loop() {
				var before, entry []byte
				for len(entry) < 64<<10 {
					var first, second wire.ReportEncoder
					for range 20 {
						next++
						perStore := t.grid.Regions / benchStores
						r := t.full(next%perStore*101%perStore*benchStores + next/perStore*7%benchStores)
						if earlier := r; c.before != nil {
							c.before(&earlier)
							first.Add(&earlier, false)
						}
						c.then(&r)
						second.Add(&r, false)
						reports++
					}
					before, entry = AppendCommand(before, Reports, first.Buf), AppendCommand(entry, Reports, second.Buf)
				}
				Stamp(before, Newest, l.now)
				Stamp(entry, Newest, l.now)
				applyAndIndex(l, before)
				clear(evictor) // This empties the caches.
				l.Expect(l.position, nil)
				l.Appended(l.position+1, entry)
				require.NoError(b, l.ahead.begun[0].finish())
				applying, _ := applyAndIndex(l, entry)
				times = append(times, applying)
			}
			slices.Sort(times)
			b.ReportMetric(float64(times[len(times)/2].Microseconds()), "µs/entry")
			b.ReportMetric(float64(times[len(times)/2].Nanoseconds())*float64(b.N)/float64(reports), "ns/report")
		})
	}
}
