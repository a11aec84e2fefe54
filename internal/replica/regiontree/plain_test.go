package regiontree

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// nearlyPlain returns the next plain heartbeat of a region, in half the cases with one thing changed.
func nearlyPlain(rng *rand.Rand, r region.Report) region.Report {
	peers := r.Peers
	r.Counter, r.Bytes, r.Keys, r.Roles = r.Counter+rng.Uint64N(4), rng.Uint64N(1000), rng.Uint64N(1000), nil
	if rng.IntN(8) == 0 {
		r.Range.End = nil
	} else {
		short(&r)
	}
	numbers := []*uint64{&r.Epoch.Version, &r.Epoch.ConfVer, &r.Term}
	switch change := rng.IntN(16); change {
	case 0, 1, 2:
		*numbers[change] = max(*numbers[change]+2*rng.Uint64N(2), 2) - 1
	case 3:
		r.Leader = peers[rng.IntN(len(peers))]
	case 4:
		r.Unmeasured = true
	case 5:
		r.Bytes = 1 << (30 + rng.IntN(34))
	case 6:
		r.Keys = 1 << (30 + rng.IntN(34))
	case 7:
		r.Roles = &region.Roles{Learners: []uint64{77}}
	}
	return r
}

func TestShortPathAgreesWithTheRules(t *testing.T) {
	for seed := range uint64(4 * NewestRules) {
		rng, world := rand.New(rand.NewPCG(seed, 2)), regionmodel.NewWorld(seed, 20).WithRoles(seed)
		both, ruled := newLegacyScene(t).tree, newLegacyScene(t).tree
		both.Upgrade(Rules1 + Rules(seed)%NewestRules)
		ruled.Upgrade(both.rules)
		for position := range uint64(200) {
			reports := world.Next().Reports
			for range rng.IntN(8) {
				reports = append(slices.Clip(reports), nearlyPlain(rng, world.Regions[rng.IntN(len(world.Regions))]))
			}
			before, snapshotter := finish(ruled.NewSnapshotter()), both.NewSnapshotter()
			got, want := make([]region.Verdict, len(reports)), make([]region.Verdict, len(reports))
			both.Begin(position+1, int64(position+1)*1000)
			ruled.Begin(position+1, both.now)
			both.Heartbeats(reports, got)
			for i := range reports {
				want[i] = ruled.apply(&reports[i], ruled.slotOf(reports[i].ID)).verdict
			}
			require.Equal(t, want, got)
			require.Equal(t, ruled.End(), both.End())
			require.Equal(t, before, finish(snapshotter), "seed %d, position %d", seed, position)
			ruled.sweepDownTo(0)
			require.Equal(t, []any{ruled.total, ruled.largeLoads, ruled.tombstones.reported},
				[]any{both.total, both.largeLoads, both.tombstones.reported})
		}
	}
}

// The total can be this near its limit only under the first rules.
func TestPlainHeartbeatCannotOverflowTheTotal(t *testing.T) {
	s := newLegacyScene(t)
	s.expect("saved", at(1, "-m", 1, sized(1, 1<<64-100)))
	s.expect("saved", at(2, "m-", 1, sized(1, 10)))
	require.Contains(t, s.send(at(2, "m-", 1, sized(2, 100), short)), "overflow")
}

// One tree takes long runs of neighbours together, and its twin one by one.
func TestCarvingAgreesWithTheRules(t *testing.T) {
	for seed := range uint64(2 * NewestRules) {
		traffic := wideTraffic{grid: regionmodel.Grid{Regions: 500}, rng: rand.New(rand.NewPCG(seed, 4)), huge: seed%4 == 1}
		rules := Rules1 + Rules(seed)%NewestRules
		both, ruled := gridScene(t, traffic.grid, rules), gridScene(t, traffic.grid, rules)
		both.tree.limits.allowance, ruled.tree.limits.allowance = 300<<(seed/6*20), 300<<(seed/6*20)
		for i := range 60 {
			reports := traffic.next().Reports
			ruled.tree.Begin(ruled.tree.Position()+1, ruled.now)
			var want []region.Verdict
			for j := range reports {
				reports[j].Epoch.Version -= min(reports[j].Epoch.Version-1, 3*bit(traffic.rng.IntN(50) == 0))
				want = append(want, ruled.tree.apply(&reports[j], ruled.tree.slotOf(reports[j].ID)).verdict)
			}
			ruled.tree.End()
			require.Equal(t, want, both.verdicts(regionmodel.Message{Reports: reports}))
			require.True(t, bytes.Equal(finish(ruled.tree.NewSnapshotter()), finish(both.tree.NewSnapshotter())), "seed %d, message %d", seed, i)
		}
		require.Less(t, both.tree.visits, ruled.tree.visits)
	}
}
