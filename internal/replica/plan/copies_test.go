package plan_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhateverTheMapSaysNoNewestCopyIsDeletedUnlisted(t *testing.T) {
	deleted := 0
	for seed := range uint64(10_000) {
		r := rand.New(rand.NewPCG(seed, 0))
		answers := randomAnswers(r)
		for i := range answers {
			answers[i].KeepsClaims = false
			for j := range answers[i].Claims {
				answers[i].Claims[j].Superseded = r.IntN(2) == 0
			}
		}
		p, err := Make(answers, 0)
		require.NoError(t, err)
		for _, gone := range p.Outranked {
			deleted++
			require.True(t, gone.Superseded, "seed %d", seed)
			for k := range testKeys {
				key := keys(k, k+1).Start
				listed := slices.ContainsFunc(p.Grants, func(g Grant) bool { return g.Range.Contains(key) })
				succeeded := slices.ContainsFunc(p.Kept, func(h Held) bool { return h.Range.Contains(key) && h.Epoch.Compare(gone.Epoch) > 0 })
				require.True(t, !gone.Range.Contains(key) || listed || succeeded, "seed %d, key %d", seed, k)
			}
		}
	}
	require.Greater(t, deleted, 1000)
}
