package state

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// BenchmarkReadersBesideApplying applies entries on a schedule beside one goroutine that looks up single
// keys, as the event loop does, and some that look up 64 at a time without pause. It reports how long each side takes.
func BenchmarkReadersBesideApplying(b *testing.B) {
	l, t := newLog(b), newTraffic()
	t.load(l)
	queries := make([]region.Query, 1<<18)
	for i := range queries {
		queries[i].Key = t.grid.Key(t.rng.IntN(t.grid.Regions))
	}
	for _, c := range []struct {
		name   string
		frames int
		frame  func() []byte
		period time.Duration
	}{
		{"rated", 3, t.frame, time.Millisecond}, {"tenfold", 25, t.frame, time.Millisecond}, {"takeover", 10, t.takenOver, 4 * time.Millisecond},
	} {
		for _, workers := range []int{0, 2} {
			b.Run(fmt.Sprintf("%s/workers=%d", c.name, workers), func(b *testing.B) {
				entries := make([][]byte, 2*time.Second/c.period)
				for i := range entries {
					for range c.frames {
						entries[i] = AppendCommand(entries[i], Reports, c.frame())
					}
					Stamp(entries[i], Newest, l.now)
				}
				readBeside(b, l, entries, c.period, queries, workers)
			})
		}
	}
}

// takenOver returns a store's full reports of regions that it leads in a new term.
func (t *traffic) takenOver() []byte {
	var e wire.ReportEncoder
	t.counter++
	store := t.rng.IntN(benchStores)
	for range frameReports {
		row := t.rng.IntN(t.grid.Regions / benchStores)
		r := t.full(row*benchStores + (store+2*benchStores-row%(benchStores/3)-2)%benchStores)
		r.Leader, r.Term = r.Peers[1], t.counter
		e.Add(&r, false)
	}
	return e.Buf
}

func readBeside(b *testing.B, l *log, entries [][]byte, period time.Duration, queries []region.Query, workers int) {
	ctx, stop := context.WithCancel(b.Context())
	var others sync.WaitGroup
	others.Go(func() { l.Map.Run(ctx) })
	lookUp := func(count int) {
		some := queries[rand.IntN(len(queries)-count):][:count]
		l.Map.Read(func(r *regionmap.Reader) { r.Lookup(some, func(*region.Span) {}) })
	}
	var singles, applies []time.Duration
	others.Go(func() {
		for due := time.Now(); ctx.Err() == nil; due = due.Add(20 * time.Microsecond) {
			spinUntil(due)
			lookUp(1)
			singles = append(singles, time.Since(due))
		}
	})
	var keys atomic.Int64
	for range workers {
		others.Go(func() {
			for ctx.Err() == nil {
				lookUp(64)
				keys.Add(64)
			}
		})
	}
	began := time.Now()
	for i, entry := range entries {
		spinUntil(began.Add(time.Duration(i) * period))
		start := time.Now()
		l.position++
		if _, err := l.Apply(l.position, entry, true); err != nil {
			b.Fatal(err)
		}
		applies = append(applies, time.Since(start))
	}
	b.ReportMetric(float64(keys.Load())/time.Since(began).Seconds()/1e6, "Mkeys/s")
	stop()
	others.Wait()
	for name, times := range map[string][]time.Duration{"apply": applies, "single": singles} {
		slices.Sort(times)
		for _, percent := range []int{50, 90, 99} {
			b.ReportMetric(float64(times[len(times)*percent/100].Microseconds()), fmt.Sprintf("%s-p%d-µs", name, percent))
		}
	}
	b.ReportMetric(0, "ns/op")
}

func spinUntil(t time.Time) {
	for time.Until(t) > 0 { //nolint:revive // Sleeping would add a wake-up to what is measured.
	}
}
