package regionmap

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// The map is small and applying never rests, so most slots that the worker is about to read change first,
// and many pass to another region.
func TestSizesAreExactForTheirPositionWhileApplyingRuns(t *testing.T) {
	forEachSeed(t, func(t *trial) {
		keys := t.world.Range()
		messages, sizes := make([]regionmodel.Message, 1500), []region.Size{t.model.Size(keys)}
		totals := [][]region.StoreTotal{t.model.StoreTotals()}
		for i := range messages {
			messages[i] = t.world.Next()
			t.model.Apply(messages[i], t.real.now)
			sizes, totals = append(sizes, t.model.Size(keys)), append(totals, t.model.StoreTotals())
			sizes[i+1].Position = uint64(i + 1)
		}
		t.real.publish()
		t.real.run()
		var asker sync.WaitGroup
		asker.Go(func() {
			for next := uint64(0); next < uint64(len(sizes)); {
				size, err := t.real.Size(t.Context(), next, keys)
				if !assert.NoError(t, err) || !assert.Equal(t, sizes[size.Position], size) {
					return
				}
				stores, position, err := t.real.StoreTotals(t.Context(), next)
				if !assert.NoError(t, err) || !assert.Equal(t, totals[position], stores) {
					return
				}
				next = position + 1
			}
		})
		for _, message := range messages {
			t.real.deliver(message)
		}
		asker.Wait()
		t.real.auditAll(4 * len(t.world.Regions))
	})
}

// One entry resizes more regions than a cut holds, so tickets are reused, and the tree is replaced under the worker. Scans say what is right.
func TestSizesAreExactThroughEvictionsResetsAndRestores(t *testing.T) {
	for seed := range max(*seeds/15, 1) {
		grid, r, rng := regionmodel.Grid{Regions: 12_000}, newReplica(t), rand.New(rand.NewPCG(seed, 6))
		keys, versions := region.Range{Start: grid.Key(100), End: grid.Key(grid.Regions - 100)}, make([]uint64, grid.Regions)
		want, got := map[uint64]region.Size{0: {}}, map[region.Size]bool{}
		r.run()
		ctx, stop := context.WithCancel(t.Context())
		var asker sync.WaitGroup
		asker.Go(func() {
			for ; ctx.Err() == nil; r.index.Audit() {
				if size, err := r.Size(ctx, 0, keys); err == nil {
					got[region.Size{Position: size.Position, Bytes: size.Bytes, Keys: size.Keys, Regions: size.Regions}] = true
				}
			}
		})
		for round := range uint64(40) {
			from, to := rng.IntN(grid.Regions/8), grid.Regions-rng.IntN(grid.Regions)>>rng.IntN(4)
			to = max(to, from+1)
			var reports []region.Report
			switch wide := grid.Report(from); {
			case round%8 == 0:
				for i := from; i < to; i++ {
					reports, versions[i] = append(reports, grid.Report(i)), round+1
					reports[i-from].Epoch.Version = round + 1
				}
			case round%8 > 4 && rng.IntN(3) == 0:
				wide.ID, wide.Range.End, wide.Epoch.Version = 1<<30+round, grid.Key(to), round+1
				reports = append(reports, wide)
			default:
				for i := from; i < to; i++ {
					beat := grid.Heartbeat(i, round+2)
					beat.Epoch.Version, beat.Bytes = max(versions[i], 1), rng.Uint64N(1<<20)
					reports = append(reports, beat)
				}
			}
			scan := func() {
				size := region.Size{Position: r.position}
				r.Read(func(reader *Reader) {
					reader.Scan(keys, func(span *region.Span) bool {
						size.Bytes, size.Keys, size.Regions = size.Bytes+span.Bytes, size.Keys+span.Keys, size.Regions+min(span.ID, 1)
						return true
					})
				})
				want[r.position] = size
			}
			r.report(reports...)
			scan()
			switch rng.IntN(12) {
			case 0:
				r.restore(r)
			case 1, 2:
				r.position++
				r.Apply(r.position, r.now, func(w *Writer) { w.Reset(region.Range{Start: grid.Key(from), End: grid.Key(to)}) })
				scan()
			}
		}
		r.auditAll(2 * grid.Regions)
		r.Close()
		stop()
		asker.Wait()
		for size := range got {
			assert.Equal(t, want[size.Position], size, "seed %d", seed)
		}
	}
}

// readsAs reports whether every way of reading gives these spans.
func readsAs(t *testing.T, r *Reader, want []region.Span) bool {
	var got []region.Span
	keep := func(span *region.Span) {
		if span != nil {
			got = append(got, span.CloneSpan())
		}
	}
	r.Scan(everything, func(span *region.Span) bool { keep(span); return true })
	var byKey, byID []region.Query
	var regions []region.Span
	for _, span := range want {
		if byKey = append(byKey, region.Query{Key: span.Range.Start}); !span.IsGap() {
			byID, regions = append(byID, region.Query{By: region.ByID, ID: span.ID}), append(regions, span)
		}
	}
	r.Lookup(append(byKey, byID...), keep)
	return assert.Equal(t, slices.Concat(want, want, regions), got, "at position %d", r.Position())
}

// Slots, nodes and pages pass to other regions all the time. One reader races with applying, and another stays at a position while entries go by.
func TestReadersSeeExactlyTheirPositionWhileApplyingRuns(t *testing.T) {
	forEachSeed(t, func(t *trial) {
		messages, spans := make([]regionmodel.Message, 900), [][]region.Span{t.model.Spans(everything)}
		for i := range messages {
			if messages[i] = t.world.Next(); i%300 == 299 {
				messages[i] = t.world.Lie()
			}
			t.model.Apply(messages[i], t.real.now)
			spans = append(spans, t.model.Spans(everything))
		}
		t.real.run()
		var done atomic.Bool
		var racer sync.WaitGroup
		racer.Go(func() {
			for right := true; right && !done.Load(); {
				t.real.Read(func(r *Reader) { right = readsAs(t.T, r, spans[r.Position()]) })
			}
		})
		for some := range slices.Chunk(messages, 30) {
			t.real.Read(func(r *Reader) {
				for _, message := range some {
					t.real.deliver(message)
				}
				readsAs(t.T, r, spans[r.Position()])
			})
		}
		done.Store(true)
		racer.Wait()
	})
}

// Neither the index nor the snapshot has a goroutine here, and a reader stands still for a second.
func TestWhatIsKeptForStalledReadersIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, grid := loaded(t, 1000)
		r.publish()
		r.maxKept = 64 << 10
		want, snapshot, start := r.encode(), r.Snapshot(), time.Now()
		defer snapshot.Close()
		go r.Read(func(*Reader) { time.Sleep(time.Second) })
		synctest.Wait()
		for i := range 5 * grid.Regions {
			r.report(grid.Heartbeat(i%grid.Regions, uint64(i+2)))
			oldest, _ := r.published.Oldest()
			require.LessOrEqual(t, r.tree.Reclaim(&oldest.State), r.maxKept)
			require.True(t, i > 100 || time.Since(start) == 0, "applying waited with little kept")
		}
		var got bytes.Buffer
		_, err := snapshot.WriteTo(&got)
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got.Bytes()))
	})
}

// The map is large enough to have memory outside the heap, which Close gives back to the system.
func TestAReplacedTreeIsKeptUntilItsReadersAreDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, grid := loaded(t, 80_000)
		regions := 0
		var reading sync.WaitGroup
		reading.Go(func() {
			r.Read(func(reader *Reader) {
				time.Sleep(time.Second)
				reader.Scan(everything, func(*region.Span) bool { regions++; return true })
			})
		})
		synctest.Wait()
		r.Close()
		reading.Wait()
		require.Equal(t, grid.Regions, regions)
	})
}
