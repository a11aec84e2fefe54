package regiontree

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// cover reports one region over regions [from, to) of a grid.
func cover(grid regionmodel.Grid, id uint64, from, to int, version uint64) region.Report {
	r := grid.Report(from)
	r.ID, r.Range.End, r.Epoch.Version = id, grid.Key(to), version
	return r
}

func gridScene(t *testing.T, grid regionmodel.Grid, rules Rules) *scene {
	s := newLegacyScene(t)
	s.tree.Free()
	s.tree = gridTree(grid)
	s.tree.rules = rules
	return s
}

// work returns how many spans the tree visits during do.
func (s *scene) work(do func()) uint64 {
	before := s.tree.visits
	do()
	return s.tree.visits - before
}

func TestWideReportVisitsFewSpansWhateverTheMapsSize(t *testing.T) {
	// A survey reads the narrow limit and then two leaves at most, and Explain does so again.
	const survey = 16 + 2*32
	for _, regions := range []int{2_000, 100_000} {
		for _, rules := range []Rules{Rules1, NewestRules} {
			grid := regionmodel.Grid{Regions: regions}
			s := gridScene(t, grid, rules)
			s.expect("saved", cover(grid, uint64(regions), regions-1, regions, 9))
			require.LessOrEqual(t, s.work(func() {
				require.Regexp(t, fmt.Sprint("^outdated by #", regions), s.send(cover(grid, 1<<30, 0, regions, 5)))
			}), uint64(2*survey))
			if rules == Rules1 {
				continue
			}
			require.LessOrEqual(t, s.work(func() { s.expect("saved", cover(grid, 1<<30, 1, regions-1, 5)) }), uint64(survey+paidPerEntry+2*32))
			require.True(t, s.tree.Sweeping())
			require.EqualValues(t, 3, s.tree.Total().Regions)
			for s.tree.Sweeping() {
				require.LessOrEqual(t, s.work(func() { s.tree.Sweep() }), uint64(sweepLeaves*32))
			}
			require.Equal(t, regions-2, s.tree.Departed())
			require.NoError(t, check(t, s.tree, func() {}))
		}
	}
}

func TestEvictedRegionsCountAgainstTheirLeaderWhileThereIsDebt(t *testing.T) {
	grid := regionmodel.Grid{Regions: 8 * paidPerEntry}
	large := func(i int, counter uint64) region.Report {
		r := grid.Report(i)
		r.Leader, r.Peers, r.Counter, r.Bytes = 1, []uint64{1}, counter, region.MaxRegionSize
		return r
	}
	for _, restart := range []bool{false, true} {
		s := gridScene(t, grid, NewestRules)
		for i := range maxLargeLoad/region.MaxRegionSize + 1 {
			r := large(grid.Regions-100+i, 2)
			r.Epoch.ConfVer++
			s.expect("saved", r)
		}
		s.expect("saved", cover(grid, 1<<30, 1, grid.Regions, 2))
		if restart {
			s.restart()
		}
		grown := large(0, 2)
		grown.Epoch.ConfVer++
		for range 6 {
			require.Regexp(t, "^invalid: store 1 already leads", s.send(grown))
		}
		s.send(grown)
		s.expect("saved", grown)
	}
}

func TestEntriesPayForASweepByTheClockHoweverManyTheyAre(t *testing.T) {
	grid := regionmodel.Grid{Regions: 20_000}
	s := gridScene(t, grid, NewestRules)
	s.bounded = true
	s.expect("saved", cover(grid, 1<<30, 1, grid.Regions, 2))
	paid := func(entries int, millis int64) uint64 {
		before := s.tree.sweeper.debt
		s.now += millis
		for i := range entries {
			if i%5 == 1 {
				s.restart()
			}
			s.begin()
			s.tree.End()
		}
		return before - s.tree.sweeper.debt
	}
	require.EqualValues(t, paidPerMilli+10*leastPaid, paid(10, 1))
	require.EqualValues(t, paidPerEntry, paid(1, 1000))
	require.EqualValues(t, leastPaid, paid(1, -5))
}

// wideTraffic makes messages for a grid: wide reports, reports that fill their ranges again, and
// heartbeats, many of them from regions that have been evicted.
type wideTraffic struct {
	grid    regionmodel.Grid
	rng     *rand.Rand
	version uint64
	// huge makes some sizes a large part of the 64-bit total, each on a store of its own.
	huge bool
}

func (w *wideTraffic) next() (message regionmodel.Message) {
	w.version++
	n := w.grid.Regions
	from := w.rng.IntN(n)
	switch w.rng.IntN(3) {
	case 0:
		for i := from; i < min(from+1+w.rng.IntN(n), n); i++ {
			message.Reports = append(message.Reports, cover(w.grid, uint64(i+1), i, i+1, w.version))
			message.Reports[i-from].Unmeasured = i%5 == 0
		}
		message.Pieces = true
	default:
		for range 6 {
			from, id := w.rng.IntN(n), 1+w.rng.Uint64N(uint64(n+n/8))
			r := cover(w.grid, id, from, min(from+1+w.rng.IntN(1+n>>w.rng.IntN(12)), n), w.version-w.rng.Uint64N(min(w.version, 12)))
			if w.rng.IntN(3) == 0 {
				r.Range.Start = append(r.Range.Start, 0)
			}
			r.Bytes <<= 8 * w.rng.IntN(2)
			message.Reports = append(message.Reports, r, w.grid.Heartbeat(w.rng.IntN(n), w.version))
		}
	}
	for i := 0; w.huge && i < 3; i++ {
		if r := &message.Reports[w.rng.IntN(len(message.Reports))]; !r.Short {
			r.Leader, r.Bytes, r.Keys = w.rng.Uint64(), 1<<(61+w.rng.IntN(3)), 1<<w.rng.IntN(64)
			r.Peers = []uint64{r.Leader}
		}
	}
	return message
}

func (s *scene) verdicts(message regionmodel.Message) []region.Verdict {
	verdicts := make([]region.Verdict, len(message.Reports))
	s.tree.Begin(s.tree.Position()+1, s.now)
	defer s.tree.End()
	if message.Pieces {
		s.tree.Pieces(message.Reports, make([]uint32, len(message.Reports)), verdicts)
	} else {
		s.tree.Heartbeats(message.Reports, verdicts)
	}
	return verdicts
}

// The lazy replica sweeps only what it must. The eager one sweeps everything at once, and is often
// restored, which gives its order another shape.
func TestReplicasAgreeHoweverFarTheyHaveSwept(t *testing.T) {
	for i, rules := range []Rules{Rules2, Rules3, Rules2, Rules3, Rules2, Rules3, Rules2, Rules3, Rules4, Rules5, NewestRules, NewestRules, NewestRules, NewestRules} {
		seed := uint64(i)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			traffic := wideTraffic{grid: regionmodel.Grid{Regions: 4000}, rng: rand.New(rand.NewPCG(seed, 1)), huge: seed/4%2 == 1}
			lazy, eager := gridScene(t, traffic.grid, rules), gridScene(t, traffic.grid, rules)
			lazy.tree.limits.tombstones, eager.tree.limits.tombstones = 500, 500
			var snapshotter *Snapshotter
			var want []byte
			var pieces []region.Report
			behind := 0
			for i := range 300 {
				if i%50 == 0 {
					// As after a larger eviction than this map allows.
					lazy.tree.sweeper.debt += 20_000
					eager.tree.sweeper.debt += 20_000
				}
				message := traffic.next()
				require.Equal(t, eager.verdicts(message), lazy.verdicts(message), "message %d", i)
				if i%97 == 96 || rules >= Rules3 && i%13 == 0 {
					keys := cover(traffic.grid, 1, i, i+3, 1).Range
					require.Equal(t, eager.tree.Reset(keys), lazy.tree.Reset(keys))
				}
				if message.Pieces {
					pieces = message.Reports
				} else if rules >= Rules4 && len(pieces) > 0 && i%3 == 0 {
					// A region that may be waiting for the sweep returns after a reset, as it was or a version off, and is reset itself.
					back := pieces[traffic.rng.IntN(len(pieces))]
					back.Epoch.Version = max(back.Epoch.Version+traffic.rng.Uint64N(5)/2-1, 1)
					again := regionmodel.Message{Reports: []region.Report{back}}
					eager.tree.sweepDownTo(0)
					require.Equal(t, eager.tree.Reset(back.Range), lazy.tree.Reset(back.Range))
					require.Equal(t, eager.verdicts(again), lazy.verdicts(again), "message %d", i)
					require.Equal(t, eager.tree.Reset(back.Range), lazy.tree.Reset(back.Range))
				}
				eager.tree.sweepDownTo(0)
				behind += int(bit(lazy.tree.Sweeping()))
				switch i % 10 {
				case 0:
					snapshotter, want = lazy.tree.NewSnapshotter(), finish(eager.tree.NewSnapshotter())
					eager.restart()
				case 6:
					checker, got := snapshotter.Checker(), finish(snapshotter)
					require.True(t, bytes.Equal(want, got), "message %d", i)
					require.NoError(t, checker.Check(got, false))
					// A snapshot has the queues of tombstones, and not what the rules look up.
					for id := range uint64(traffic.grid.Regions) {
						if want, got := eager.tree.tombstones.lastVersion(id+1), lazy.tree.tombstones.lastVersion(id+1); want != got {
							t.Fatalf("after message %d, region %d left at version %d on one replica and %d on the other", i, id+1, want, got)
						}
					}
				}
			}
			require.Greater(t, behind, 20)
		})
	}
}

func TestWideReportsMatchTheModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			traffic := wideTraffic{grid: regionmodel.Grid{Regions: 400}, rng: rand.New(rand.NewPCG(seed, 2))}
			s, model, behind := newLegacyScene(t), regionmodel.New(), 0
			s.tree.rules = NewestRules
			for i := range 150 {
				message := traffic.next()
				// With so much debt nothing has to be swept.
				s.tree.sweeper.debt = 1 << 20
				require.Equal(t, model.Apply(message, s.now), s.verdicts(message), "message %d", i)
				require.Equal(t, model.Spans(region.Range{}), s.spans())
				require.Equal(t, model.Size(region.Range{}).Regions, s.tree.Total().Regions)
				view := View{state: new(s.tree.Freeze())}
				for id := range uint64(traffic.grid.Regions) {
					_, held := model.ByID(id + 1)
					require.Equal(t, held, view.ByID(id+1, new(region.Span)))
				}
				behind += int(bit(s.tree.Sweeping()))
				if traffic.rng.IntN(8) == 0 {
					s.tree.Sweep()
				}
			}
			require.Greater(t, behind, 20)
		})
	}
}

// The digest is what commit 8bd4cbb gives, which walks over every span.
func TestWideReportsAreAsReleasedUntilTheUpgrade(t *testing.T) {
	traffic := wideTraffic{grid: regionmodel.Grid{Regions: 4000}, rng: rand.New(rand.NewPCG(1, 3))}
	s, digest := gridScene(t, traffic.grid, Rules1), sha256.New()
	for range 200 {
		message := traffic.next()
		for i := range message.Reports {
			if traffic.rng.IntN(200) == 0 || !message.Pieces && i%3 == 0 {
				message.Reports[i].Bytes = 1 << 63
			}
		}
		s.now += 5000
		fmt.Fprintf(digest, "%v", s.verdicts(message))
		digest.Write(finish(s.tree.NewSnapshotter()))
	}
	require.Equal(t, "dca97ed6908c40e574978735", fmt.Sprintf("%x", digest.Sum(nil)[:12]))
}

func TestAStateOutlivesTheReuseOfItsNodesAndSlots(t *testing.T) {
	grid := regionmodel.Grid{Regions: 3000}
	s := gridScene(t, grid, NewestRules)
	view, spans := View{state: new(s.tree.Freeze())}, s.spans()
	s.expect("saved", cover(grid, 1<<30, 1, grid.Regions-1, 2))
	s.tree.sweepDownTo(0)
	for i := grid.Regions - 2; i >= 0; i -= 2 {
		s.expect("saved", cover(grid, uint64(i+2), i, i+2, 3))
	}
	for _, want := range spans {
		var got region.Span
		require.True(t, view.ByID(want.ID, &got))
		require.Equal(t, want, got)
		view.Lookup([]region.Query{{Key: want.Range.Start}}, &got, func(got *region.Span) { require.Equal(t, want, *got) })
	}
}
