package regiontree

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// longSplit cuts one or a few regions of a grid into many pieces, most of them alike and new, and a few with one thing changed.
func longSplit(w *wideTraffic, nextID *uint64) (pieces []region.Report) {
	w.version++
	rng, from := w.rng, w.rng.IntN(w.grid.Regions-3)
	if rng.IntN(3) == 0 {
		// These have been used, and many have left the map since.
		nextID = new(rng.Uint64N(*nextID))
	}
	for i := from; i <= from+rng.IntN(5)/3*2; i++ {
		r := cover(w.grid, 0, i, i+1, w.version)
		r.Unmeasured, r.Seen = rng.IntN(3) == 0, 1<<40
		if rng.IntN(4) == 0 {
			r.Roles = &region.Roles{Learners: []uint64{77}}
		}
		start, end := r.Range.Start, r.Range.End
		for j := range 1 + rng.IntN(80) {
			*nextID += 1 + bit(rng.IntN(30) == 0)
			r.ID, r.Range.End, r.Counter, r.Keys = *nextID, binary.BigEndian.AppendUint16(slices.Clip(start), uint16(j+1)), rng.Uint64N(3), rng.Uint64N(100)
			piece := r
			switch rng.IntN(150) {
			case 0, 1:
				piece.ID = 1 + rng.Uint64N(*nextID)
			case 2:
				piece.Epoch.Version -= rng.Uint64N(piece.Epoch.Version)
			case 3:
				piece.Leader = piece.Peers[rng.IntN(len(piece.Peers))]
			case 4:
				piece.Bytes = 1 << (30 + rng.IntN(21))
			case 5:
				piece.Term++
			case 6:
				piece.Roles, piece.Unmeasured = nil, !piece.Unmeasured
			}
			pieces, r.Range.Start = append(pieces, piece), r.Range.End
		}
		pieces[len(pieces)-1].Range.End = end
	}
	if rng.IntN(2) == 0 {
		pieces[rng.IntN(2)*(len(pieces)-1)].ID = uint64(from + 1)
	}
	return pieces[:len(pieces)-rng.IntN(min(len(pieces), 2))]
}

// One tree takes each series as one region, and its twin judges every piece.
func TestSeriesAgreeWithTheRules(t *testing.T) {
	inSeries, verdicts := map[past]int{}, map[region.Verdict]int{}
	for seed := range uint64(8) {
		traffic := wideTraffic{grid: regionmodel.Grid{Regions: 60}, rng: rand.New(rand.NewPCG(seed, 5)), huge: seed%8 == 7}
		both, ruled := gridScene(t, traffic.grid, NewestRules), gridScene(t, traffic.grid, NewestRules)
		for _, s := range []*scene{both, ruled} {
			s.tree.limits.allowance, s.tree.limits.tombstones, s.tree.limits.freeRuns = 40_000<<(seed%3*5), 50, int(seed%2)<<16
		}
		nextID := uint64(100)
		for i := range 90 {
			switch traffic.rng.IntN(12) {
			case 0, 1, 2:
				message := traffic.next()
				require.Equal(t, ruled.verdicts(message), both.verdicts(message))
			case 3:
				keys := cover(traffic.grid, 1, i/3, i/3+3, 1).Range
				require.Equal(t, ruled.tree.Reset(keys), both.tree.Reset(keys))
			case 4:
				traffic.version += versionStep * traffic.rng.Uint64N(100)
			}
			pieces := longSplit(&traffic, &nextID)
			if region.ValidatePieces(pieces) != nil {
				continue
			}
			for range 1 + traffic.rng.IntN(5)/4 {
				swept := traffic.rng.IntN(2) == 0
				// Another report may take a piece's ID between two parts.
				intruder, intrudes := cover(traffic.grid, pieces[len(pieces)/2].ID, 59, 60, traffic.version+1), traffic.rng.IntN(6) == 0
				got, want := make([]region.Verdict, len(pieces)), make([]region.Verdict, len(pieces))
				for _, s := range []*scene{both, ruled} {
					if swept {
						s.tree.sweepDownTo(0)
					}
					s.tree.Begin(s.tree.Position()+1, s.now)
					s.tree.Prepay(pieces, 0)
					if intrudes {
						s.tree.Heartbeats([]region.Report{intruder}, make([]region.Verdict, 1))
					}
				}
				_, all := both.tree.findSeries(pieces)
				for _, s := range all {
					inSeries[s.past] += len(s.followers)
				}
				both.tree.LongSplit(pieces, got)
				ruled.tree.prepaid = true
				ruled.tree.Pieces(pieces, make([]Hint, len(pieces)), want)
				ruled.tree.prepaid = false
				require.Equal(t, want, got, "seed %d, split %d", seed, i)
				for j, verdict := range got {
					verdicts[verdict]++
					_, cause := both.tree.Explain(&pieces[j], verdict)
					require.Equal(t, verdict == region.Invalid, cause != nil)
					_, _ = ruled.tree.Explain(&pieces[j], verdict)
				}
				if swept && ruled.tree.sweeper.debt == 0 {
					require.ElementsMatch(t, ruled.tree.rerouted, both.tree.rerouted)
				}
				both.tree.End()
				ruled.tree.End()
				require.True(t, bytes.Equal(finish(ruled.tree.NewSnapshotter()), finish(both.tree.NewSnapshotter())), "seed %d, split %d", seed, i)
			}
		}
		both.tree.sweepDownTo(0)
		require.NoError(t, check(t, both.tree, func() {}))
	}
	require.Greater(t, min(inSeries[neverUsed], inSeries[leftEarlier]), 1000)
	require.Len(t, verdicts, 3)
}

func TestALongSplitOfNewPiecesIsJudgedAsAFewAndTidiesNothing(t *testing.T) {
	grid := regionmodel.Grid{Regions: 5000}
	s := gridScene(t, grid, NewestRules)
	s.tree.limits.tombstones = 10
	s.expect("saved", cover(grid, 1, 0, 4900, 2))
	s.tree.pay(s.tree.sweeper.debt)
	var pieces []region.Report
	for i := range 1000 {
		piece := cover(grid, uint64(10_000+i), i, i+1, 3)
		piece.Leader, piece.Peers = 1, []uint64{1, 2, 3}
		pieces = append(pieces, piece)
	}
	s.tree.Begin(s.tree.Position()+1, s.now)
	waiting := s.tree.tombstones.recent.count
	s.tree.Prepay(pieces[:100], 0)
	require.Less(t, s.tree.tombstones.recent.count, waiting-100)
	waiting = s.tree.tombstones.recent.count
	require.Less(t, s.work(func() { s.tree.LongSplit(pieces, make([]region.Verdict, len(pieces))) }), uint64(10))
	require.Equal(t, waiting+1, s.tree.tombstones.recent.count)
	require.EqualValues(t, 1100, s.tree.Total().Regions)
}
