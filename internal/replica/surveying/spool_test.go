package surveying

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/state"
)

// list sends a store's answer in pages, and stops at the first error.
func (c *cluster) list(s *Surveyor, store uint64, regions []region.Region, leaderless bool) error {
	const perPage = 1000
	for offset := 0; offset < len(regions); offset += perPage {
		page := &quarryv1.AnswerPage{Offset: uint64(offset), Last: offset+perPage >= len(regions)}
		for _, r := range regions[offset:min(offset+perPage, len(regions))] {
			r.Peers = []uint64{1, 2, 3}
			page.Claims = append(page.Claims, &quarryv1.Claim{Region: wire.RegionToProto(&region.Span{Region: r}), Doubted: leaderless})
		}
		if _, err := s.Answer(c.Context(), c.page(store, page)); err != nil {
			return err
		}
	}
	return nil
}

// weigher notes the most memory in use whenever it is asked whether to go on, which is after each run, and now and then in a pass.
type weigher struct {
	context.Context
	most uint64
}

func (w *weigher) Err() error {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	w.most = max(w.most, stats.HeapAlloc)
	return w.Context.Err()
}

func TestASurveyKeepsNoClaimsInMemory(t *testing.T) {
	const count, keyBytes = 8000, 1000
	regions := stripes(count, keyBytes, 1)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(regions), func(i, j int) { regions[i], regions[j] = regions[j], regions[i] })
	for name, row := range map[string]struct {
		folder          *quarryv1.Folder
		leaderless      bool
		kept, outranked int
	}{
		"claims":                {folder: new(quarryv1.Folder), kept: count, outranked: 2 * count},
		"copies":                {kept: 3 * count},
		"copies with no leader": {leaderless: true, kept: 3 * count},
	} {
		c := newCluster(t)
		for id := uint64(1); id <= 3; id++ {
			c.do(state.RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}, Session: id, Folder: row.folder})
		}
		s, scales := c.begin(), &weigher{Context: t.Context()}
		s.spool.runBytes = 4 << 20
		require.NoError(t, scales.Err())
		before := scales.most
		for id := uint64(1); id <= 3; id++ {
			require.NoError(t, c.list(s, id, regions, row.leaderless))
		}
		s.Step(scales)
		require.NoError(t, scales.Err())
		require.Less(t, scales.most-before, uint64(count*keyBytes), "%s: that is a sixth of their keys", name)
		summary := s.Status().GetPlan()
		require.EqualValues(t, row.kept, summary.GetKept(), name)
		require.EqualValues(t, row.outranked, summary.GetOutranked(), name)
		require.Zero(t, summary.GetLost()+summary.GetStuck(), name)
	}
	runtime.KeepAlive(regions)
}

func TestClaimsComeBackWholeAndInOrderFromManyRuns(t *testing.T) {
	rng, s := rand.New(rand.NewPCG(3, 4)), newSpool(t.TempDir())
	s.runBytes = 1000
	sorted := s.newSorter(t.Context())
	defer sorted.close()
	var want []plan.Held
	for store := range uint64(5) {
		var file listFile
		for range 4 {
			require.NoError(t, s.add(&file, 25, func(int) plan.Claim {
				n, set := rng.Uint64, func() bool { return rng.IntN(2) == 0 }
				c := plan.Claim{
					Range: region.Range{Start: []byte{byte(rng.IntN(50))}, End: []byte{99, byte(n())}}, ID: n(), Generation: n(), Released: region.Timestamp(n()),
					Epoch: region.Epoch{Version: n(), ConfVer: n()}, Term: n(), Taker: n(), Rejoined: region.Mark{Registration: n(), Saves: n()},
					Peers: []uint64{n(), n(), n()}[rng.IntN(3):], Swapping: []uint64{n(), n()}, Spare: set(), Doubted: set(), Recent: set(), Missed: set(),
				}
				want = append(want, plan.Held{Claim: &c, Store: store})
				return c
			}))
		}
		sorted.add(file, store, func(*plan.Claim) {})
	}
	claims := sorted.finish()
	slices.SortStableFunc(want, func(a, b plan.Held) int { return slices.Compare(a.Range.Start, b.Range.Start) })
	for range 2 {
		var got []plan.Held
		for h := range claims {
			got = append(got, h.Clone())
		}
		require.Equal(t, want, got)
	}
	require.NoError(t, sorted.err)
	require.Greater(t, len(sorted.runs), 20)
}

func TestNoPlanIsMadeFromAnswersThatTheDiskHasDamaged(t *testing.T) {
	for name, damage := range map[string]func(name string, saved []byte) error{
		"gone":    func(name string, _ []byte) error { return os.Remove(name) },
		"emptied": func(name string, _ []byte) error { return os.Truncate(name, 0) },
		"cut":     func(name string, saved []byte) error { return os.Truncate(name, int64(len(saved)-1)) },
		"changed": func(name string, saved []byte) error {
			saved[len(saved)/2] ^= 1
			return os.WriteFile(name, saved, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, regions := newCluster(t, 1), stripes(2500, 8, 1)
			s := c.begin()
			require.NoError(t, c.list(s, 1, regions, false))
			saved, err := os.ReadFile(s.lists[1].file.name)
			require.NoError(t, err)
			require.NoError(t, damage(s.lists[1].file.name, saved))
			s.Step(t.Context())
			status := s.Status()
			require.Nil(t, status.GetPlan())
			require.Contains(t, status.GetObstacle(), "the leader cannot keep the stores' answers")
			require.Equal(t, []uint64{1}, status.GetAwaited())

			c.answer(s, regions)
			require.Empty(t, s.Status().GetObstacle())
			require.EqualValues(t, len(regions), s.Status().GetPlan().GetKept())
		})
	}
}

func TestAnswersWaitForRoomOnTheLeadersDisk(t *testing.T) {
	c, regions := newCluster(t, 1), stripes(5000, 8, 1)
	s := c.begin()
	s.spool.free = func(string) (int64, error) { return 50_000 - int64(s.spool.bytes), nil }
	require.ErrorIs(t, c.list(s, 1, regions, false), refusal.Unavailable)
	require.Contains(t, s.Status().GetObstacle(), "make room there")
	require.Zero(t, s.spool.bytes)
	s.spool.free = freeBytes
	c.answer(s, regions)
	require.Empty(t, s.Status().GetObstacle())
	require.EqualValues(t, len(regions), s.Status().GetPlan().GetKept())
}

func TestAnswersLeaveTheDiskWhenTheyAreOfNoUse(t *testing.T) {
	c, dir, regions := newCluster(t, 1), t.TempDir(), stripes(10, 8, 1)
	files := func() int {
		names, err := filepath.Glob(filepath.Join(dir, ".*", "*"))
		require.NoError(t, err)
		return len(names)
	}
	c.do(state.BeginSurvey, new(quarryv1.BeginSurveyRequest))
	c.answer(New(c.Machine, c, dir), regions)
	require.Equal(t, 1, files())
	s := New(c.Machine, c, dir)
	require.Zero(t, files(), "the replica has restarted")
	for range 3 {
		c.register(1)
		c.answer(s, regions)
		require.Equal(t, 1, files(), "the store has restarted")
	}
	c.finish(s)
	s.Step(t.Context())
	require.Zero(t, files())
}
