package regiontree

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// fullStore has store 1 hold four regions, which is all that it may, with an empty account.
func fullStore(t *testing.T, rules Rules) *scene {
	s := newLegacyScene(t)
	s.tree.Upgrade(rules)
	s.tree.limits.allowance = 3 * (spanPrice + 1)
	s.expect("saved, saved, saved, saved", at(1, "-g", 1), at(2, "g-m", 1), at(3, "m-t", 1), at(4, "t-", 1))
	s.now += 10_000
	return s
}

func TestAStoreThatHoldsAllItMayLosesNothingAndGoesOnOnceItHoldsLess(t *testing.T) {
	for name, shed := range map[string]func(*scene){
		"it merges":                func(s *scene) { s.expect("saved", at(1, "-m", 2)) },
		"another store merges":     func(s *scene) { s.expect("saved", at(1, "-m", 2, led(2, 2))) },
		"another store takes over": func(s *scene) { s.expect("saved", at(2, "g-m", 1, led(2, 2), short)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := fullStore(t, NewestRules)
			split := func() string { return s.send(at(4, "t-w", 2), at(5, "w-", 2)) }
			require.Contains(t, split(), holdsTooMuch)
			s.expectMap("#1 -g v1, #2 g-m v1, #3 m-t v1, #4 t- v1")
			s.expect("saved", at(3, "m-t", 1, sized(1, 20)))
			shed(s)
			require.Equal(t, "saved, saved", split())
		})
	}
}

func TestAFullStoreMayReportWhatAddsNothing(t *testing.T) {
	s := fullStore(t, NewestRules)
	// The map has never had the border, since the split that made it was refused.
	s.expect("saved", at(1, "-p", 3))
	s.expect("saved", at(3, "p-t", 3, led(2, 2)))
	s.tree.limits.allowance = 1
	s.expect("saved", at(3, "p-t", 3, led(1, 3)))
	s.expect("saved", at(3, "p-t", 4, led(1, 3)))
}

func TestAStoreThatSplitsWhatOthersMergeIsNeverRefused(t *testing.T) {
	s := newScene(t)
	s.tree.limits = limits{tombstones: 10, narrow: 16, allowance: 1000, freeRuns: 20}
	for id := uint64(2); id < 3000; id++ {
		s.now += 1000
		s.expect("saved, saved", at(1, "-m", 2*id), at(id, "m-", 2*id))
		s.expect("saved", at(1, "-", 2*id+1, led(2, 1)))
	}
}

func TestAStoreThatHeldMoreBeforeTheUpgradeKeepsItAll(t *testing.T) {
	s := fullStore(t, Rules4)
	s.expect("saved, saved", at(4, "t-w", 2), at(5, "w-", 2))
	s.restart()
	s.tree.Upgrade(Rules5)
	s.restart()
	s.expectMap("#1 -g v1, #2 g-m v1, #3 m-t v1, #4 t-w v2, #5 w- v2")
	s.expect("saved", at(5, "w-", 2, sized(1, 20)))
	require.Contains(t, s.send(at(5, "w-y", 3), at(6, "y-", 3)), holdsTooMuch)
}

// The eager replica is restored after each message, and so works its holdings out from its spans.
func TestReplicasAgreeOnTheHoldings(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			traffic := wideTraffic{grid: regionmodel.Grid{Regions: 600}, rng: rand.New(rand.NewPCG(seed, 4))}
			lazy, eager := gridScene(t, traffic.grid, Rules4), gridScene(t, traffic.grid, Rules4)
			behind, refused := 0, 0
			for i := range 200 {
				for _, s := range []*scene{lazy, eager} {
					s.now += 100_000
					s.tree.limits = limits{tombstones: 50, narrow: 16, allowance: 20_000}
					if i%20 == 0 {
						s.tree.sweeper.debt += 3000
					}
					if i == 25 {
						s.tree.Upgrade(Rules5)
					}
					if i%31 == 30 {
						s.tree.Reset(cover(traffic.grid, 1, i, i+3, 1).Range)
					}
				}
				message := traffic.next()
				for j := range message.Reports {
					if r := &message.Reports[j]; !r.Short {
						r.Leader, r.Peers = 1+traffic.rng.Uint64N(3), []uint64{1, 2, 3}
					}
				}
				require.Equal(t, eager.verdicts(message), lazy.verdicts(message), "message %d", i)
				for _, cause := range lazy.tree.invalid {
					refused += int(bit(strings.Contains(cause.Error(), holdsTooMuch)))
				}
				if eager.restart(); i < 25 {
					continue
				}
				behind += int(bit(lazy.tree.Sweeping()))
				require.Equal(t, eager.tree.holdings, lazy.tree.holdings, "message %d", i)
				if i%7 == 0 {
					require.True(t, bytes.Equal(finish(eager.tree.NewSnapshotter()), finish(lazy.tree.NewSnapshotter())), "message %d", i)
				}
			}
			require.Positive(t, behind)
			require.Positive(t, refused)
		})
	}
}
