package regiontree

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

func TestALongResetHoldsUpOnlyTheKeysOfEachStep(t *testing.T) {
	s := newScene(t)
	nth := func(i uint64) region.Report { return at(3+i, fmt.Sprintf("k%04d-k%04d", i, i+1), 1) }
	const count = 3 * maxResetDates
	before, after := at(1, "-k0000", 1), at(2, fmt.Sprintf("k%04d-", count), 1)
	s.expect("saved, saved", before, after)
	for i := range uint64(count) {
		s.expect("saved", nth(i))
	}
	before, after = s.sentNow(before), s.sentNow(after)
	for i := range uint64(count) {
		s.reset(nth(i).Range)
	}
	owner := nth(count - 10)
	owner.Seen = s.tree.Position() - 9
	s.restart()
	require.Len(t, s.tree.resets.stretches, maxResetDates)
	for _, r := range []region.Report{before, after, owner} {
		s.expect("saved", r)
	}

	s.tree.tombstones.amnesties = nil
	for i := range uint64(count) {
		late := nth(i)
		late.Seen = before.Seen + i
		s.expect("send in full", late)
	}
}

// Heartbeats are mostly short here, most give a position, and resets are rare enough to leave keys of many dates.
func TestReportsOfAnyAgeMatchTheModel(t *testing.T) {
	for seed := range uint64(20) {
		rng, s, model := rand.New(rand.NewPCG(seed, 9)), newScene(t), regionmodel.New()
		some := func() region.Report {
			i := rng.Uint64N(20)
			width := 1 + rng.Uint64N(8)/7
			return at(1+i, fmt.Sprintf("%c-%c", rune('a'+i), rune('a'+i+width)), width)
		}
		for i := range uint64(1000) {
			r := some()
			r.Counter, r.Term, r.Seen = i, 1+i/100, i-min(i, rng.Uint64N(80))
			if rng.IntN(2) == 0 {
				short(&r)
			}
			message := regionmodel.Message{Reports: []region.Report{r}}
			require.Equal(t, model.Apply(message, s.now), s.verdicts(message), "seed %d, report %d", seed, i)
			if keys := some().Range; rng.IntN(15) == 0 {
				model.Reset(keys)
				s.tree.Reset(keys)
			}
			if i%300 == 0 {
				s.restart()
			}
		}
	}
}
