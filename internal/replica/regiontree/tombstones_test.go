package regiontree

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

var histories = flag.Uint64("histories", 3000, "how many histories are searched for IDs that return")

// harsh compacts every tombstone as soon as the rules allow, into two runs.
var harsh = limits{runs: 2, narrow: 2, allowance: usualLimits.allowance}

// A minute passes with every report, and regions that are long gone go on reporting.
func TestNoIDReturnsAtAnOlderVersion(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rules  Rules
		limits limits
	}{
		{Rules1, usualLimits}, {NewestRules, usualLimits},
		{Rules2, harsh}, {Rules2, limits{runs: 100, narrow: 16}}, {Rules3, harsh}, {Rules4, harsh},
	} {
		t.Run(fmt.Sprint(c.rules, c.limits), func(t *testing.T) {
			t.Parallel()
			fell, shutOut := searchHistories(t, c.rules, c.limits)
			t.Logf("an ID's version fell in %d of %d histories, and a live region was kept out in %d", fell, *histories, shutOut)
			switch {
			case c.rules == Rules1:
				require.Positive(t, fell, "the histories are too mild to show what forgetting does")
			case c.limits == usualLimits:
				require.Zero(t, fell+shutOut)
			default:
				require.Zero(t, fell)
			}
		})
	}
}

// searchHistories counts those in which an ID's version fell, and those in which a live region was kept out.
func searchHistories(t *testing.T, rules Rules, limits limits) (fell, shutOut int) {
	for seed := range *histories {
		s := &scene{T: t, tree: New()}
		s.tree.rules, s.tree.limits = rules, limits
		all, live := shapes(rand.New(rand.NewPCG(seed, 2)))
		if s.replay(seed, all) {
			fell++
		}
		for _, r := range live {
			r.Counter = 1000
			if s.send(r) != "saved" {
				shutOut++
				r.Epoch.Version += 100
				s.expect("saved", r)
				break
			}
		}
		s.tree.Free()
	}
	return fell, shutOut
}

// shapes splits and merges regions at three keys, so that boundaries come back and IDs wander. It
// returns every region that there has been, and those that there are at the end.
func shapes(rng *rand.Rand) (all, live []region.Report) {
	all, live = []region.Report{at(1, "-", 1)}, []region.Report{at(1, "-", 1)}
	for range 12 {
		key := []byte{'a' + byte(rng.IntN(3))}
		i := slices.IndexFunc(live, func(r region.Report) bool { return r.Range.Contains(key) })
		if left, right := live[i], live[i]; slices.Equal(left.Range.Start, key) {
			left = live[i-1]
			merged := live[i-rng.IntN(2)]
			merged.Range = region.Range{Start: left.Range.Start, End: right.Range.End}
			merged.Epoch.Version = max(left.Epoch.Version, right.Epoch.Version) + 1
			all, live = append(all, merged), slices.Replace(live, i-1, i+1, merged)
		} else {
			left.Range.End, right.Range.Start = key, key
			left.Epoch.Version++
			right.Epoch.Version++
			pieces := []region.Report{left, right}
			pieces[rng.IntN(2)].ID = uint64(len(all) + 1)
			all, live = append(all, pieces...), slices.Replace(live, i, i+1, pieces...)
		}
	}
	return all, live
}

// replay sends reports of any of the shapes, and mostly of those that the map holds. It reports
// whether an ID was saved at a lower version than before. An upgraded tree must give the model's
// verdicts, except that under tight limits it may refuse more, after which the two maps differ.
func (s *scene) replay(seed uint64, all []region.Report) (fell bool) {
	rng, highest := rand.New(rand.NewPCG(seed, 3)), map[uint64]uint64{}
	model, alike := regionmodel.New(), s.tree.rules > Rules1
	for entry := range uint64(100) {
		r := all[rng.IntN(len(all))]
		held := slices.DeleteFunc(s.spans(), func(span region.Span) bool { return span.IsGap() })
		if rng.IntN(4) != 0 && len(held) > 0 {
			r.Region = held[rng.IntN(len(held))].Region
		}
		r.Counter = entry
		s.now += legacyCycleMillis
		answer := s.send(r)
		if alike {
			want := model.Apply(regionmodel.Message{Reports: []region.Report{r}}, s.now)[0]
			alike = strings.HasPrefix(answer, want.String())
			if !alike && (s.tree.limits == usualLimits || want != region.Saved || !strings.HasPrefix(answer, "outdated")) {
				s.Fatalf("seed %d, entry %d: the tree says %q and the model %q", seed, entry, answer, want)
			}
		}
		if answer == "saved" {
			fell = fell || r.Epoch.Version < highest[r.ID]
			highest[r.ID] = r.Epoch.Version
		}
	}
	return fell
}

// churn splits region 1, which holds the keys from x on, and merges it again, once for each ID.
func (s *scene) churn(first, count, stride uint64) {
	version := s.region(1).Epoch.Version
	for i := range count {
		play(s.tree, regionmodel.Message{Pieces: true, Reports: []region.Report{at(first+i*stride, "x-y", version+1), at(1, "y-", version+1)}})
		version += 2
		play(s.tree, regionmodel.Message{Reports: []region.Report{at(1, "x-", version)}})
	}
}

func TestSilentRegionAndGapDoNotLetTombstonesPileUp(t *testing.T) {
	const merges = 20_000
	s := newScene(t)
	s.tree.limits.tombstones = 1000
	s.send(at(9, "-c", 1), at(3, "c-m", 6), at(4, "m-x", 2), at(1, "x-", 50))
	// Region 3 had the keys before c at version 4, and is gone. Region 4 is alive, but silent.
	s.expect("saved, saved", at(2, "c-m", 7), at(5, "m-p", 3))
	s.churn(100, merges, 1)
	s.restart()
	require.Less(t, s.tree.Departed(), 1020)
	require.Regexp(t, "^outdated by gap -c", s.send(at(3, "-c", 4)))
	s.expect("saved", at(4, "p-x", 3))
	s.expect("saved", at(99, "-b", 2))
	s.expect("saved", at(100+merges, "b-c", 2))
}

func TestEarlierTombstoneDoesNotHideALaterOne(t *testing.T) {
	s := newScene(t)
	s.tree.limits.tombstones = 2
	s.send(at(3, "c-m", 2), at(1, "x-", 1))
	s.expect("saved", at(4, "c-f", 3))
	s.churn(100, 10, 1)
	s.expect("saved", at(3, "f-m", 8))
	s.expect("saved", at(4, "c-m", 9))
	s.churn(200, 10, 1)
	s.expect("outdated by gap a-b v8", at(3, "a-b", 5))
}

func TestAnUnusedIDGetsInHoweverManyOthersHaveLeft(t *testing.T) {
	s := newScene(t)
	s.tree.limits = limits{tombstones: 10, runs: 100, narrow: 16, allowance: usualLimits.allowance}
	s.send(at(2, "-x", 1), at(1, "x-", 50))
	s.churn(100, 1000, 2)
	// These are made up, and far above those that are still to be handed out.
	s.churn(1<<40, 1000, 1<<30)
	s.restart()
	for i, id := range []uint64{101, 103, 1099, 2101, 1 << 39, 1<<40 + 1} {
		s.expect("saved", at(id, fmt.Sprintf("a%d-a%d", i, i+1), 2))
	}
	require.Regexp(t, "^outdated by gap b-c", s.send(at(102, "b-c", 2)))
}

func TestTheSilentHalfOfASplitReturnsHoweverManyOthersHaveLeft(t *testing.T) {
	s := newScene(t)
	s.tree.limits.tombstones = 10
	s.send(at(101, "-m", 2), at(1, "x-", 50))
	s.expect("saved", at(99, "-c", 3))
	// Each split gives both pieces new IDs, so that the parent leaves a gap and never returns.
	splitAndMerge := func(first uint64) {
		for id := first; id < first+3000; id += 3 {
			version := s.spans()[len(s.spans())-1].Epoch.Version
			s.expect("saved, saved", at(id, "x-y", version+1), at(id+1, "y-", version+1))
			s.expect("saved", at(id+2, "x-", version+2))
		}
	}
	splitAndMerge(102)
	s.restart()
	splitAndMerge(3102)
	require.Less(t, s.tree.Departed(), 50)
	s.expect("saved", at(101, "c-m", 3))
}

// Region 101 has moved to the keys before c, unreported, and another has taken those that it had.
func TestTheFloorThatARunGivesDoesNotRiseWhileTheStoreAnswers(t *testing.T) {
	s := newScene(t)
	s.tree.limits.tombstones = 100
	s.send(at(9, "-c", 1), at(101, "c-m", 2), at(1, "x-", 50))
	s.expect("saved", at(100, "c-m", 6))
	s.churn(102, 1000, 1)
	floor := s.tree.tombstones.lastVersion(101)
	s.expect(fmt.Sprint("outdated by gap -c v", floor), at(101, "-c", 6))
	s.churn(1102, 40, 1)
	s.restart()
	s.expect("saved", at(101, "-c", floor+1))
}

// The digest is what commit 5e95b76 gives, whose runs were not packed.
func TestRunsAreAsReleasedUnderRules2(t *testing.T) {
	digest := sha256.New()
	for seed := range uint64(4) {
		world, s := regionmodel.NewWorld(seed, 300), newLegacyScene(t)
		s.tree.Upgrade(Rules2)
		s.tree.limits = limits{tombstones: int(seed), runs: 60 << seed, narrow: 16}
		for i := range 8000 {
			message := world.Next()
			switch {
			case i%100 == 0:
				message = world.Settle()
			case i%3001 == 3000 && seed == 0:
				s.tree.Reset(world.Range())
			}
			message.Reports = slices.Clone(message.Reports)
			for j := range message.Reports {
				r := &message.Reports[j]
				r.ID += r.ID / 3
			}
			fmt.Fprintf(digest, "%v", s.verdicts(message))
			if i%200 == 0 {
				digest.Write(finish(s.tree.NewSnapshotter()))
				s.restart()
			}
		}
	}
	require.Equal(t, "d490cb0743a6c1860d2d07cb", fmt.Sprintf("%x", digest.Sum(nil)[:12]))
}

func TestCompactionUnderstatesNoVersionAndSurvivesARestore(t *testing.T) {
	for seed := range uint64(6) {
		world, s, twin := regionmodel.NewWorld(seed, 20), newScene(t), newScene(t)
		s.tree.limits = limits{tombstones: int(seed), runs: 3 * int(seed+1), narrow: 16, allowance: usualLimits.allowance}
		twin.tree.limits = s.tree.limits
		highest := map[uint64]uint64{}
		for i := range 1000 {
			message := world.Next()
			if i%100 == 0 {
				message = world.Settle()
			}
			want, snapshotter := finish(twin.tree.NewSnapshotter()), s.tree.NewSnapshotter()
			play(s.tree, message)
			play(twin.tree, message)
			require.True(t, bytes.Equal(want, finish(snapshotter)), "seed %d, message %d", seed, i)
			if i%37 == 0 {
				require.NoError(t, check(t, s.tree, func() {}))
				s.restart()
			}
			for _, span := range s.spans() {
				highest[span.ID] = max(highest[span.ID], span.Epoch.Version)
			}
			for id, version := range highest {
				if id != 0 && s.tree.ids.find(id) == 0 && s.tree.tombstones.lastVersion(id) < version {
					t.Fatalf("seed %d, message %d: region %d could return below version %d", seed, i, id, version)
				}
			}
		}
		require.Positive(t, s.tree.tombstones.runs.count)
	}
}

// After a restore the map is far behind, so that one cycle of heartbeats evicts most of it, live
// regions included.
func TestLiveRegionsReturnToAMapThatIsFarBehind(t *testing.T) {
	for seed := range uint64(3) {
		world, s := regionmodel.NewWorld(seed, 300), newScene(t)
		s.tree.limits.tombstones = 30
		for range 10 {
			for range 200 << (2 * seed) {
				world.Next()
			}
			for _, r := range world.Settle().Reports {
				s.expect("saved", r)
			}
		}
		require.Positive(t, s.tree.tombstones.runs.count)
	}
}

func TestTombstonesThatPiledUpAreCompactedAfterTheUpgrade(t *testing.T) {
	s := newLegacyScene(t)
	s.tree.limits.tombstones = 100
	s.send(at(1, "x-", 1))
	s.churn(2, 5000, 1)
	require.Equal(t, 10_000, s.tree.Departed())
	s.tree.Upgrade(NewestRules)
	for counter := range uint64(10_000 / compactionsPerEntry) {
		s.expect("saved", at(1, "x-", 10_001, sized(counter+1, 1)))
	}
	require.Less(t, s.tree.Departed(), 110)
	require.Regexp(t, "^outdated", s.send(at(2, "a-b", 2)))
}

func TestAnEntryCompactsAsManyTombstonesAsItsVersionSays(t *testing.T) {
	for rules, want := range map[Rules]int{Rules5: 64, Rules6: 16} {
		grid := regionmodel.Grid{Regions: 200 * 2 * maxBridge}
		s := gridScene(t, grid, rules)
		for i := 1; i < grid.Regions; i += 2 * maxBridge {
			s.expect("saved", cover(grid, uint64(i), i-1, i+1, 2))
		}
		m := &s.tree.tombstones
		s.tree.limits.tombstones, m.ripe = 0, m.recent.count
		s.send(grid.Heartbeat(5, 9))
		require.Equal(t, want, m.runs.count)
	}
}

// BenchmarkChurn splits and merges at random, for as many pairs as -benchtime says, in a map with a
// lasting gap. Some IDs are never used.
func BenchmarkChurn(b *testing.B) {
	for _, unusedPercent := range []int{0, 1, 100} {
		b.Run(fmt.Sprint("unused=", unusedPercent), func(b *testing.B) {
			grid, rng := regionmodel.Grid{Regions: 200_000}, rand.New(rand.NewPCG(1, 2))
			tree, regions := New(), make([]region.Report, grid.Regions-1)
			defer tree.Free()
			tree.Upgrade(NewestRules)
			for i := range regions {
				regions[i] = grid.Report(i)
			}
			play(tree, regionmodel.Message{Reports: regions})
			for id := uint64(grid.Regions); b.Loop(); id += 1 + bit(rng.IntN(100) < unusedPercent) {
				parent := &regions[rng.IntN(len(regions))]
				pieces := []region.Report{*parent, *parent}
				pieces[0].ID, pieces[0].Range.End = id, append(slices.Clone(parent.Range.Start), 0)
				pieces[1].Range.Start = pieces[0].Range.End
				pieces[0].Epoch.Version++
				pieces[1].Epoch.Version++
				parent.ID, parent.Epoch.Version = pieces[rng.IntN(2)].ID, parent.Epoch.Version+2
				play(tree, regionmodel.Message{Reports: append(pieces, *parent)})
			}
			b.ReportMetric(float64(tree.Departed()), "records")
			b.ReportMetric(float64(tree.tombstones.runs.count), "runs")
			b.ReportMetric(float64(len(finish(tree.NewSnapshotter())))/1e6, "snapshot-MB")
		})
	}
}

// Each of these tombstones has a long stretch of live IDs between it and the last.
func TestCompactionInALargeSplitLooksUpFewIDs(t *testing.T) {
	const stride, pieces = maxBridge, 200
	grid := regionmodel.Grid{Regions: 1000 * stride}
	s := gridScene(t, grid, NewestRules)
	for i := stride; i < grid.Regions; i += stride {
		s.expect("saved", cover(grid, uint64(i), i-1, i+1, 2))
	}
	s.tree.limits.tombstones, s.tree.tombstones.ripe = 0, s.tree.tombstones.recent.count
	var split []region.Report
	for i := range pieces {
		split = append(split, cover(grid, 1<<30+uint64(i), i, i+1, 3))
	}
	work := s.work(func() { s.send(split...) })
	require.Greater(t, work, uint64(10*maxBridge))
	require.Less(t, work, uint64(pieces+(compactionsPerEntry+pieces*compactionsPerReshape)*lookupsPerCompaction+2*maxBridge))
}

func TestAPacedEntryCompactsFewRipeTombstonesButAllThatAreTooMany(t *testing.T) {
	grid := regionmodel.Grid{Regions: 6000}
	s := gridScene(t, grid, NewestRules)
	version := uint64(1)
	// replace gives so many regions new IDs in one paced entry.
	replace := func(count int) {
		version++
		reports := make([]region.Report, count)
		for i := range reports {
			reports[i] = cover(grid, version<<20+uint64(i), i, i+1, version)
		}
		s.tree.Begin(s.tree.Position()+1, s.now)
		s.tree.Pace()
		s.tree.Heartbeats(reports, make([]region.Verdict, count))
		s.tree.End()
	}
	replace(3000)
	waiting := &s.tree.tombstones.recent.count
	s.tree.limits.tombstones, s.tree.tombstones.ripe = 0, *waiting
	replace(1000)
	require.Equal(t, 4000-compactionsWhenPaced, *waiting)
	replace(5000)
	require.Equal(t, grid.Regions, *waiting)
}
