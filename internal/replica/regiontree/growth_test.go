package regiontree

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

const usedUp, holdsTooMuch = "has used up its allowance", "holds as much of the map as one store may"

// Each of these is the nth step of a store that grows the map without end.
var sicknesses = map[string]func(n uint64) []region.Report{
	"it makes up IDs": func(n uint64) []region.Report { return []region.Report{at(1000+7*n, "x-", n+2)} },
	"it leaves gaps":  func(n uint64) []region.Report { return []region.Report{at(1, fmt.Sprintf("x%09d-x%09d0", n, n), n+2)} },
	"it never merges": func(n uint64) []region.Report {
		return []region.Report{at(1000+n, fmt.Sprintf("x%09d-x%09d", n, n+1), n+2), at(1, fmt.Sprintf("x%09d-", n+1), n+2)}
	},
	"its keys are long": func(n uint64) []region.Report {
		return []region.Report{at(1000+n, fmt.Sprintf("x%09d%s-", n, strings.Repeat("k", 4000)), n+2)}
	},
}

func TestAStoreThatGrowsTheMapWithoutEndIsRefusedAlone(t *testing.T) {
	for name, step := range sicknesses {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.tree.limits = limits{tombstones: 10, narrow: 16, allowance: 50_000, freeRuns: 20}
			s.send(at(2, "-x", 1, led(2, 1)), at(1, "x-", 1))
			var answer string
			for n := range uint64(3000) {
				answer = s.send(step(n)...)
				if n%100 == 0 {
					s.restart()
				}
			}
			require.Contains(t, answer, "invalid: store 1 "+usedUp)
			require.Less(t, s.tree.Departed()+len(s.spans()), 1000)
			require.Less(t, len(finish(s.tree.NewSnapshotter())), 60_000)
			s.expect("saved, saved", at(500, "-m", 2, led(2, 1)), at(2, "m-x", 2, led(2, 1)))

			// Time empties its account, but not its holdings.
			for n := uint64(3000); n < 6000; n++ {
				s.now += 10_000
				answer = s.send(step(n)...)
				require.NotContains(t, answer, usedUp)
				if n%100 == 0 {
					s.tree.Reset(at(0, "a-b", 0).Range)
					s.restart()
				}
			}
			require.Contains(t, answer, "invalid: store 1 "+holdsTooMuch)
			require.Less(t, s.tree.Departed()+len(s.spans()), 2000)
			s.expect("saved, saved", at(501, "-c", 3, led(2, 1)), at(500, "c-m", 3, led(2, 1)))
		})
	}
}

func TestAStoreThatMergesWhatItSplitsIsNeverRefused(t *testing.T) {
	s := newScene(t)
	s.tree.limits = limits{tombstones: 10, narrow: 16, allowance: 3000}
	s.send(at(1, "x-", 1))
	for id := uint64(2); id < 3000; id += 2 {
		// The IDs come out of order.
		s.expect("saved, saved, saved", at(id+1, "x-y", id), at(id, "y-z", id), at(1, "z-", id))
		s.expect("saved", at(1, "x-", id+1))
	}
}

func TestAResetEmptiesTheAccounts(t *testing.T) {
	s := newScene(t)
	s.tree.limits.allowance = 2*spanPrice + 10
	s.expect("saved", at(1, "a-b", 1))
	require.Contains(t, s.send(at(2, "c-d", 1)), usedUp)
	s.tree.Reset(at(0, "a-b", 0).Range)
	s.expect("saved", at(2, "c-d", 1))
}

// All of a split's pieces are evicted in part, and one gap keeps their version.
func TestOneGapDoesNotKeepAnyNumberOfTombstonesExact(t *testing.T) {
	s := newScene(t)
	s.tree.limits.tombstones = 10
	for round, id := uint64(1), uint64(10); round <= 40; round++ {
		key := func(i int) string { return fmt.Sprintf("%03d%03d", round, i) }
		for i := range 50 {
			s.expect("saved", at(id, key(2*i)+"-"+key(2*i+2), 3*round))
			s.expect("saved", at(id+1, key(2*i)+"-"+key(2*i+1), 3*round+1))
			id += 2
		}
		s.expect("saved", at(id, key(0)+"-"+key(99), 3*round+2))
		id++
	}
	require.Less(t, s.tree.Departed(), 600)
}

func TestARegionThatAResetRemovesDoesNotGetInOnOtherKeys(t *testing.T) {
	for rules, floor := range map[Rules]uint64{Rules4: 6, Rules5: 6, Rules6: 5, NewestRules: 6} {
		s := newLegacyScene(t)
		s.tree.Upgrade(rules)
		// Region 1 once had the keys before c, at a version that the map has not caught up with.
		s.send(at(9, "-c", 1), at(2, "c-m", 6), at(1, "m-", 6))
		s.tree.Reset(at(0, "n-o", 0).Range)
		s.restart()
		for version := uint64(4); version <= floor; version++ {
			s.expect(fmt.Sprint("outdated by gap -c v", floor), at(1, "-c", version))
		}
		s.expect("saved", at(1, "m-", 6))
	}
}

func TestALongKeyIsChargedForBothItsCopiesAndRefundedInFull(t *testing.T) {
	s, key := newScene(t), strings.Repeat("k", 1000)
	s.expect("saved", at(1, "-", 1))
	s.expect("saved, saved", at(1, "-"+key, 2), at(2, key+"-", 2))
	require.EqualValues(t, spanPrice+2*len(key)-shortKeyBytes, s.tree.stores.book(1).account.bytes)
	s.expect("saved", at(1, "-", 3))
	require.Zero(t, s.tree.stores.book(1).account.bytes)
}

func TestAWideMergeIsRefundedInFullWhateverTheSweepsPace(t *testing.T) {
	const count = 600
	key := func(i int) string { return fmt.Sprintf("%03d%s", i, strings.Repeat("k", i)) }
	for name, meanwhile := range map[string]func(*scene){
		"it sweeps as late as it may": func(*scene) {},
		"it sweeps a little":          func(s *scene) { s.tree.Sweep() },
		"it restarts":                 (*scene).restart,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.expect("saved, saved", at(1, "-z", 1), at(2, "z-", 1))
			owed := s.tree.stores.book(1).account.bytes
			for i := range count {
				s.expect("saved", at(uint64(3+i), key(i)+"-z", uint64(2+i)))
			}
			s.expect("saved", at(1, "-z", 2+count))
			require.True(t, s.tree.Sweeping())
			for s.tree.sweeper.debt > 0 {
				meanwhile(s)
				s.expect("saved", at(2, "z-", 1))
			}
			require.Equal(t, owed, s.tree.stores.book(1).account.bytes)
		})
	}
}
