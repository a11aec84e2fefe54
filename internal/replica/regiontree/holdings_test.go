package regiontree

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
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

func key(i int) string { return fmt.Sprintf("%03d", i) }

// nth is a region of a row in which store 1 leads three in four, and store 2 the rest.
func nth(i int, version uint64) region.Report {
	return at(uint64(1+i), key(i)+"-"+key(i+1), version, led(1+bit(i%4 == 3), 1))
}

const rowRegions = 60

// overfullStore has store 1 hold 45 regions of the row, with an allowance for 35.
func overfullStore(t *testing.T, upgraded bool) *scene {
	s := newLegacyScene(t)
	s.tree.Upgrade(Rules5 - Rules(bit(upgraded)))
	s.tree.limits.allowance = 35 * (spanPrice + 3)
	for i := range rowRegions {
		s.now += 1000
		if r := nth(i, 1); !upgraded && i < rowRegions/2 {
			s.expect("saved", at(r.ID, key(i)+"-"+key(i+1), 1, led(3, 0)))
		}
		if upgraded || i >= rowRegions/2 {
			s.expect("saved", nth(i, 1))
		}
	}
	for i := range rowRegions {
		s.expect("saved", nth(i, 1))
	}
	s.tree.Upgrade(Rules5)
	require.Greater(t, s.tree.stores.book(1).holdings, s.tree.limits.allowance)
	return s
}

func TestAStoreOverItsAllowanceBringsBackWhatItLostAndNoMore(t *testing.T) {
	reset := func(s *scene, keys string) { s.tree.Reset(at(0, keys, 0).Range) }
	wrongReport := func(keys string, store uint64) func(*scene) {
		return func(s *scene) {
			s.expect("saved", at(100, keys, 2, led(store, 1)))
			s.restart()
			reset(s, keys)
		}
	}
	for name, lose := range map[string]func(*scene){
		"a reset":               func(s *scene) { reset(s, "010-020") },
		"a reset of all keys":   func(s *scene) { reset(s, "-") },
		"a narrow wrong report": wrongReport("0105-0205", 2),
		"a wide wrong report":   wrongReport("0045-0505", 2),
		"its own wrong report":  wrongReport("0045-0505", 1),
	} {
		for _, upgraded := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", upgraded ", upgraded), func(t *testing.T) {
				s := overfullStore(t, upgraded)
				lose(s)
				s.restart()
				// Out of order, a store holds the gaps after its regions until their owners report.
				for range 3 {
					for i := range rowRegions {
						s.send(nth(i*7%rowRegions, 1))
					}
				}
				require.EqualValues(t, rowRegions, s.tree.Total().Regions)
				s.now += 100_000
				require.Contains(t, s.send(at(101, "0003-0006", 2)), holdsTooMuch)
			})
		}
	}
}

func TestATakeoverLeavesRoomForWhatAStoreHadLost(t *testing.T) {
	s := fullStore(t, NewestRules)
	s.expect("saved, saved", at(4, "t-w", 2, led(2, 2)), at(5, "w-", 2, led(2, 2)))
	s.tree.Reset(at(0, "g-t", 0).Range)
	s.expect("saved, saved", at(4, "t-w", 2, led(1, 3)), at(5, "w-", 2, led(1, 3)))
	s.expect("saved, saved", at(2, "g-m", 1), at(3, "m-t", 1))
}

func TestAStoreGainsNoRoomFromRegionsThatItLedForAWhile(t *testing.T) {
	s := fullStore(t, NewestRules)
	s.expect("saved", at(4, "t-", 1, led(2, 2)))
	s.expect("saved, saved", at(4, "t-w", 2, led(2, 2)), at(5, "w-", 2, led(2, 2)))
	s.expect("saved, saved", at(4, "t-w", 2, led(1, 3)), at(5, "w-", 2, led(1, 3)))
	s.expect("saved", at(5, "w-", 2, led(2, 4)))
	require.Contains(t, s.send(at(1, "-c", 2)), holdsTooMuch)
}

func TestAStoreGainsNoRoomByMergingAndSplitting(t *testing.T) {
	s, rng := newScene(t), rand.New(rand.NewPCG(1, 2))
	s.tree.limits.allowance = 40 * (spanPrice + 3)
	for n := range uint64(3000) {
		s.now += 10_000
		from, width := rng.IntN(500), 1
		if n%40 == 0 {
			width = 1 + rng.IntN(499)
		}
		s.send(at(1+n, key(from)+"-"+key(from+width), 1+n))
		require.LessOrEqual(t, s.tree.stores.book(1).holdings, s.tree.limits.allowance)
	}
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
				for _, store := range lazy.tree.stores.ids {
					want, got := eager.tree.stores.book(store), lazy.tree.stores.book(store)
					require.True(t, want.holdings == got.holdings && want.claim == got.claim, "message %d, store %d", i, store)
				}
				if i%7 == 0 {
					require.True(t, bytes.Equal(finish(eager.tree.NewSnapshotter()), finish(lazy.tree.NewSnapshotter())), "message %d", i)
				}
			}
			require.Positive(t, behind)
			require.Positive(t, refused)
		})
	}
}
