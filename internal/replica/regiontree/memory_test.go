package regiontree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func newBoundedScene(t *testing.T) *scene {
	s := newScene(t)
	s.bounded = true
	return s
}

// over reports the keys from one number to another.
func over(id uint64, from, to int, version uint64, changes ...func(*region.Report)) region.Report {
	r := at(id, "", version, changes...)
	r.Range = region.Range{Start: binary.BigEndian.AppendUint32(nil, uint32(from)), End: binary.BigEndian.AppendUint32(nil, uint32(to))}
	return r
}

func row(count int, report func(i int) region.Report) (reports []region.Report) {
	for i := range count {
		reports = append(reports, report(i))
	}
	return reports
}

// beat sends independent reports in one entry, and counts those with the verdict wanted.
func (s *scene) beat(wanted region.Verdict, reports []region.Report) (count int) {
	verdicts := make([]region.Verdict, len(reports))
	s.begin()
	s.tree.Heartbeats(reports, verdicts)
	s.tree.End()
	s.tree.Reclaim(new(s.tree.Freeze()))
	return len(slices.DeleteFunc(verdicts, func(v region.Verdict) bool { return v != wanted }))
}

// The IDs come in blocks, from the highest down, with an unused one between. So each tombstone has known IDs up to the next run, but for one.
func TestTombstonesDoNotPileUpWhateverTheOrderOfIDs(t *testing.T) {
	const pieces, rounds, keep = 1024, 40, 100
	for name, split := range map[string]func(*scene, []region.Report){
		"heartbeats": func(s *scene, pieces []region.Report) { s.beat(region.Saved, pieces) },
		"long splits": func(s *scene, pieces []region.Report) {
			s.begin()
			s.tree.Prepay(pieces, 0)
			s.tree.LongSplit(pieces, make([]region.Verdict, len(pieces)))
			s.tree.End()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBoundedScene(t)
			s.tree.limits.tombstones = keep
			id := func(n int) uint64 { return uint64(1<<30 - n/maxBridge*(maxBridge+1) + n%maxBridge) }
			for round := range rounds {
				split(s, row(pieces, func(i int) region.Report { return over(id(round*pieces+i), i, i+1, uint64(2*round+1)) }))
				require.EqualValues(t, pieces, s.tree.Total().Regions)
				s.expect("saved", over(1, 0, pieces, uint64(2*round+2)))
			}
			require.Less(t, s.tree.Departed(), keep+2*pieces+rounds*pieces/maxBridge+maxBridge)
			s.tree.sweepDownTo(0)
			for n := range rounds * pieces {
				require.Greater(t, s.tree.tombstones.lastVersion(id(n)), uint64(2*(n/pieces)))
			}
			s.expect("saved", over(id(0)-1, pieces, pieces+1, 1))
		})
	}
}

// An ID that a run keeps out gets a tombstone, and none is compacted until a wide merge has been paid for.
func TestOutdatedReportsLeaveFewTombstonesAfterAWideMerge(t *testing.T) {
	const regions, rounds, keep = 4096, 10, 10
	s := newBoundedScene(t)
	s.tree.limits.tombstones = keep
	for round := range rounds {
		s.beat(region.Saved, row(regions, func(i int) region.Report { return over(uint64(2+round*regions+i), i, i+1, uint64(round+2)) }))
	}
	s.expect("saved", over(1, 0, regions, rounds+2))
	late := row((rounds-2)*regions, func(i int) region.Report { return over(uint64(2+i), regions, regions+1, 1) })
	require.Equal(t, len(late), s.beat(region.Outdated, late))
	require.Less(t, s.tree.Departed(), regions)
}

func TestALargeMapHasFewerTombstonesThanSpans(t *testing.T) {
	const regions, keep = 8000, 10
	s := newBoundedScene(t)
	s.tree.limits.tombstones = keep
	// This region stays silent, so no cycle ends.
	s.expect("saved", over(1, regions, regions+1, 1))
	s.tree.tombstones.cycle, s.tree.tombstones.reported = !s.tree.tombstones.cycle, 0
	for round := range 3 {
		s.beat(region.Saved, row(regions, func(i int) region.Report { return over(uint64(2+round*regions+i), i, i+1, uint64(round+1)) }))
	}
	require.InDelta(t, regions/spansPerTombstone, s.tree.tombstones.recent.count, 2*keep)
}

// mostPeers gives a region as many peers and learners as it may have, of which all but the leader are lagging.
func mostPeers(r *region.Report) {
	stores := make([]uint64, region.MaxPeers)
	for i := range stores {
		stores[i] = uint64(i + 1)
	}
	r.Epoch.ConfVer, r.Peers, r.Roles = 2, stores[:12], &region.Roles{Learners: stores[12:], Lagging: stores[1:]}
}

func TestAFullStoreStaysWithinItsAllowanceWhateverItsPeers(t *testing.T) {
	const allowance, batch = 24 << 20, 1000
	s := newBoundedScene(t)
	s.tree.limits.allowance = allowance
	reports := func(first int, changes ...func(*region.Report)) []region.Report {
		return row(batch, func(i int) region.Report { return over(uint64(1+first+i), first+i, first+i+1, 1, changes...) })
	}
	empty, regions := s.tree.pool.Bytes(), 0
	for s.beat(region.Saved, reports(regions)) == batch {
		regions += batch
	}
	for first := 0; first < regions; first += batch {
		require.Equal(t, batch, s.beat(region.Saved, reports(first, mostPeers)))
	}
	// The size index takes about 20 bytes for each.
	require.InEpsilon(t, allowance*9/10, s.tree.pool.Bytes()-empty+20*regions, 0.1)
	require.Equal(t, reports(0, mostPeers)[0].Roles, s.region(1).Roles)
}

// The allowance is a fiftieth of the real one, and so are the counts.
func TestAStoreHoldsSixMillionRegionsOrThreeMillionApartWithinItsAllowance(t *testing.T) {
	const share, batch = 50, 1000
	for stride, regions := range map[int]int{1: 6_000_000 / share, 2: 3_000_000 / share} {
		s := newBoundedScene(t)
		s.tree.limits.allowance /= share
		empty, key := s.tree.pool.Bytes(), func(n int) []byte { return fmt.Appendf(nil, "user/%025d", n) }
		for first := 0; first < regions; first += batch {
			require.Equal(t, batch, s.beat(region.Saved, row(batch, func(i int) region.Report {
				r := at(uint64(1+first+i), "", 1, mostPeers)
				r.Range = region.Range{Start: key((first + i) * stride), End: key((first+i)*stride + 1)}
				return r
			})))
		}
		require.Less(t, s.tree.pool.Bytes()-empty+20*regions*stride, int(s.tree.limits.allowance))
	}
}

func TestAStoreThatHoldsMoreThanVersion9AllowsKeepsItAll(t *testing.T) {
	const regions = 100
	s := newScene(t)
	s.tree.limits.allowance = (regions + 1) * (spanPrice + 4)
	reports := func(changes ...func(*region.Report)) []region.Report {
		return row(regions, func(i int) region.Report { return over(uint64(1+i), i, i+1, 1, changes...) })
	}
	require.Equal(t, regions, s.beat(region.Saved, reports()))
	before := finish(s.tree.NewSnapshotter())
	s.restart()
	require.True(t, bytes.Equal(before, finish(s.tree.NewSnapshotter())))
	s.bounded, s.now = true, s.now+100_000
	require.Greater(t, s.tree.stores.book(1).holdings, s.tree.limits.allowance*3/4)

	require.Equal(t, regions, s.beat(region.Saved, reports(sized(1, 20), short)))
	require.Equal(t, regions, s.beat(region.Saved, reports(mostPeers)))
	require.Contains(t, s.send(over(regions+1, regions, regions+1, 1)), holdsTooMuch)
	s.tree.Reset(region.Range{})
	require.Equal(t, regions, s.beat(region.Saved, reports(sized(2, 20))), "it may bring back what it had")
	s.expect("saved", over(1, 0, regions/2, 2))
	s.expect("saved", over(regions+1, regions, regions+1, 1))
}

func TestAQueueOfTombstonesGivesItsMemoryBack(t *testing.T) {
	const count, left = 1 << 20, 1000
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var queue tombstoneQueue
	before := heap()
	for id := range uint64(count) {
		queue.push(tombstone{id: id, version: id + 1})
	}
	full := heap() - before
	for queue.count > left {
		queue.pop()
	}
	require.Less(t, heap()-before, full/5)
	for id := range uint64(count) {
		if got := queue.byID.get(id).version; got != (id+1)*bit(id >= count-left) {
			t.Fatalf("ID %d has version %d", id, got)
		}
	}
}

func TestQueuedIDsAgreeWithAMap(t *testing.T) {
	rng, got, want := rand.New(rand.NewPCG(3, 4)), newQueuedIDs(), map[uint64]queued{}
	for step := range uint32(600_000) {
		// It fills and empties, twice. IDs 0 and 2⁶⁴-1 are among them.
		id, filling := rng.Uint64N(40_000)-1, step/150_000%2 == 0
		known, found := got.find(id)
		if wanted, has := want[id]; known != wanted || found != has {
			t.Fatalf("ID %d has %v, not %v", id, known, wanted)
		}
		if got.warm([]uint64{id}); filling == (rng.IntN(30) > 0) {
			want[id] = queued{uint64(step % 2), place(step), step % 3}
			got.set(id, want[id])
		} else {
			delete(want, id)
			got.remove(id)
		}
	}
	require.Equal(t, slices.Sorted(maps.Keys(want)), slices.Sorted(got.ids))
}
