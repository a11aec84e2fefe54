package regiontree

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// settle reports a region twice, which takes the mark of a reset off its keys.
func (s *scene) settle(r region.Report) {
	s.Helper()
	s.expect("saved", r)
	r.Counter++
	s.expect("saved", r)
}

func TestAnOwnerThatWasEvictedBeforeAResetReplacesAnOlderCopy(t *testing.T) {
	for _, merges := range []uint64{0, 500} {
		s := newScene(t)
		s.tree.limits.tombstones = 20
		s.send(at(99, "-m", 3), at(1, "x-", 1))
		s.expect("saved", at(66, "-m", 99))
		s.churn(100, merges, 1)
		require.Equal(t, merges > 0, s.tree.tombstones.exactVersion(99) == 0)
		s.tree.Reset(at(0, "a-b", 0).Range)
		s.settle(at(8, "-m", 1))
		s.churn(1000, 5, 1)
		s.restart()
		s.expect("saved", at(99, "-m", 3))
	}
}

func TestALateCopyOfWhatAResetTookStaysOut(t *testing.T) {
	for name, wrong := range map[string]region.Report{
		"another ID": at(66, "-m", 50, sized(7, 1)),
		"version":    at(3, "-m", 50, sized(7, 1)),
		"term":       at(3, "-m", 5, led(2, 50)),
		"conf_ver":   at(3, "-m", 5, func(r *region.Report) { r.Epoch.ConfVer = 50 }),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.tree.limits.tombstones = 20
			s.send(at(3, "-m", 5), at(1, "x-", 1))
			s.expect("saved", wrong)
			s.tree.Reset(wrong.Range)
			s.tree.Reset(wrong.Range)
			s.settle(at(3, "-m", 5))
			for round := range uint64(2) {
				s.restart()
				require.Contains(t, s.send(wrong), "outdated")
				brief := wrong
				short(&brief)
				require.NotEqual(t, "saved", s.send(brief))
				s.churn(100+500*round, 500, 1)
			}
			require.Empty(t, s.tree.tombstones.amnesties)
		})
	}
}

func TestAnOwnerThatAResetTookReturnsWithItsNextHeartbeat(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(3, "m-", 5, sized(7, 1)))
	s.tree.Reset(at(0, "n-o", 0).Range)
	s.settle(at(8, "m-", 3))
	s.restart()
	s.expect("outdated by gap m- v5", at(3, "m-", 5, sized(7, 1)))
	s.expect("saved", at(3, "m-", 5, sized(8, 1)))
}

func TestWhatResetsLeaveBehindIsBounded(t *testing.T) {
	s := newScene(t)
	for id := range uint64(maxRevoked + 10) {
		s.tree.revoked.add(revocation{id: id + 1})
	}
	for i := range maxAmnesties + 10 {
		s.tree.tombstones.grantAmnesty(at(0, fmt.Sprintf("%04d-%04d", i, i+1), 0).Range)
	}
	s.restart()
	require.Len(t, s.tree.revoked.byID, maxRevoked)
	require.Len(t, s.tree.tombstones.amnesties, maxAmnesties)
}

// A few IDs make any claim to a few keys, so most reports meet a tombstone or repeat an earlier one.
func TestResetsAmidWrongReportsMatchTheModel(t *testing.T) {
	for seed := range uint64(40) {
		rng, s, model := rand.New(rand.NewPCG(seed, 7)), newScene(t), regionmodel.New()
		s.tree.limits.narrow, s.tree.sweeper.debt = 2, seed%2<<30
		keys := func() string {
			start := 'a' + rng.Int32N(8)
			return fmt.Sprintf("%c-%c", start, start+1+rng.Int32N(3)*rng.Int32N(3))
		}
		dates := rand.New(rand.NewPCG(seed, 8))
		var sent []region.Report
		for i := range 400 {
			sent = append(sent, at(1+rng.Uint64N(12), keys(), 1+rng.Uint64N(9), led(1, 1+rng.Uint64N(2))))
			r := sent[len(sent)-1-rng.IntN(min(len(sent), 20))]
			for range 1 + rng.IntN(2) {
				r.Counter += rng.Uint64N(2)
				r := r
				if r.Seen = s.tree.Position() - min(s.tree.Position(), dates.Uint64N(4)); dates.IntN(3) == 0 {
					if r.Seen = 0; dates.IntN(3) == 0 {
						short(&r)
					}
				}
				message := regionmodel.Message{Reports: []region.Report{r}}
				require.Equal(t, model.Apply(message, s.now), s.verdicts(message), "seed %d, report %d", seed, i)
			}
			if rng.IntN(10) == 0 {
				reset := at(0, keys(), 0).Range
				model.Reset(reset)
				s.tree.Reset(reset)
			}
			if i%100 == 50 {
				s.restart()
			}
		}
	}
}
