package plan_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

const testKeys = 8

func keys(start, end int) (r region.Range) {
	if start > 0 {
		r.Start = []byte{byte(start)}
	}
	if end < testKeys {
		r.End = []byte{byte(end)}
	}
	return r
}

func randomAnswers(r *rand.Rand) (answers []Answer) {
	keepsClaims := r.IntN(4) > 0
	for store := range uint64(1 + r.IntN(4)) {
		a := Answer{Store: store + 1, KeepsClaims: keepsClaims, Draining: r.IntN(3) == 0}
		for _, spare := range []bool{false, true} {
			for end := 0; end < testKeys; {
				start := end
				if end += 1 + r.IntN(testKeys-start); r.IntN(3) == 0 {
					a.Claims = append(a.Claims, Claim{
						Range: keys(start, end), Spare: spare, Doubted: r.IntN(9) == 0, Taker: r.Uint64N(6) * r.Uint64N(2),
						Generation: r.Uint64N(2), Released: region.Timestamp(r.IntN(2)), Epoch: region.Epoch{Version: r.Uint64N(3)}, Term: r.Uint64N(2), Recent: start%2 == 0,
					})
				}
			}
		}
		answers = append(answers, a)
	}
	return answers
}

func anyOn(held []Held, store uint64) bool {
	return slices.ContainsFunc(held, func(h Held) bool { return h.Store == store })
}

func TestAPlanAgreesWithAJudgementOfEachKey(t *testing.T) {
	for seed := range uint64(10_000) {
		answers := randomAnswers(rand.New(rand.NewPCG(seed, 0)))
		intactFrom := region.Timestamp(seed % 3)
		preferred := [][]Pick{nil, nil, {{2, 0}}, {{3, 0}, {1, 0}}, {{4, 0}, {2, 0}, {4, 0}}}[seed%5]
		p, err := Make(answers, intactFrom, preferred...)
		require.NoError(t, err)
		var claims, spares, kept []Held
		for _, a := range answers {
			for i, c := range a.Claims {
				if c.Spare {
					spares = append(spares, Held{Claim: &a.Claims[i], Store: a.Store})
				} else {
					claims = append(claims, Held{Claim: &a.Claims[i], Store: a.Store})
				}
			}
		}
		for _, c := range claims {
			beaten := slices.ContainsFunc(claims, func(other Held) bool { return other.Range.Overlaps(c.Range) && compare(other, c) > 0 })
			if answers[0].KeepsClaims && (beaten || c.Doubted || c.Taker > uint64(len(answers)) && (c.Released < intactFrom || !c.Recent)) {
				require.Contains(t, p.Outranked, c, "seed %d", seed)
				spares = append(spares, c)
			} else {
				kept = append(kept, c)
			}
		}
		require.ElementsMatch(t, kept, p.Kept, "seed %d", seed)
		require.Len(t, p.Outranked, len(claims)-len(kept), "seed %d", seed)
		for key := range byte(testKeys) {
			lacks := func(h Held) bool { return !h.Range.Contains([]byte{key}) }
			owners, copies := slices.DeleteFunc(slices.Clone(kept), lacks), slices.DeleteFunc(slices.Clone(spares), lacks)
			grants := slices.DeleteFunc(slices.Clone(p.Grants), func(g Grant) bool { return !g.Range.Contains([]byte{key}) })
			require.Len(t, grants, 1-min(len(owners), 1), "seed %d, key %d", seed, key)
			switch {
			case len(owners) > 0:
				require.True(t, len(owners) == 1 || !answers[0].KeepsClaims, "seed %d, key %d", seed, key)
			case len(copies) > 0:
				if at := slices.IndexFunc(preferred, func(p Pick) bool { return anyOn(copies, p.Store) }); at >= 0 {
					copies = slices.DeleteFunc(copies, func(h Held) bool { return h.Store != preferred[at].Store })
					require.Empty(t, grants[0].Rivals, "seed %d, key %d", seed, key)
				}
				for _, c := range copies {
					require.Equal(t, c.Store != grants[0].Store, anyOn(grants[0].Rivals, c.Store), "seed %d, key %d", seed, key)
				}
				for _, rival := range grants[0].Rivals {
					require.True(t, rival.Range.Overlaps(grants[0].Range), "seed %d, key %d", seed, key)
				}
				require.Zero(t, compare(slices.MaxFunc(copies, compare), Held{Claim: grants[0].From, Store: grants[0].Store}), "seed %d, key %d", seed, key)
				require.True(t, grants[0].From.Range.Contains([]byte{key}), "seed %d, key %d", seed, key)
			default:
				require.Nil(t, grants[0].From)
				require.False(t, answers[grants[0].Store-1].Draining && slices.ContainsFunc(answers, func(a Answer) bool { return !a.Draining }), "seed %d", seed)
			}
		}
	}
}

func TestEachOfTwoStoresCanBePickedForOneRegion(t *testing.T) {
	both := []Claim{{ID: 7, Range: keys(0, 4), Spare: true}, {ID: 8, Range: keys(4, testKeys), Spare: true}}
	answers := []Answer{{Store: 1, KeepsClaims: true, Claims: both}, {Store: 2, KeepsClaims: true, Claims: both}}
	p, err := Make(answers, 0, Pick{2, 7})
	require.NoError(t, err)
	require.NotEmpty(t, p.Grants[1].Rivals)
	p, err = Make(answers, 0, Pick{2, 7}, Pick{1, 8})
	require.NoError(t, err)
	require.Equal(t, []Grant{{Range: both[0].Range, Store: 2, From: &both[0]}, {Range: both[1].Range, Store: 1, From: &both[1]}}, p.Grants)
}

func TestSomeAnswersAllowNoPlan(t *testing.T) {
	under := func(store, cluster, generation uint64, roster ...uint64) Answer {
		return Answer{Store: store, KeepsClaims: true, Plan: Name{cluster, generation, roster}}
	}
	for name, row := range map[string]struct {
		answers []Answer
		cause   string
	}{
		"nobody":       {nil, "no store"},
		"two kinds":    {[]Answer{{Store: 1}, {Store: 2, KeepsClaims: true}}, "store 2 keeps claims and store 1 does not"},
		"an overlap":   {[]Answer{{Store: 1, KeepsClaims: true, Claims: []Claim{{ID: 7, Range: keys(0, 2)}, {ID: 8, Range: keys(1, 3)}}}}, "regions 7 and 8"},
		"rivals":       {[]Answer{under(1, 10, 2, 1), under(2, 11, 2, 2)}, "stores 1 and 2 have gone on apart"},
		"one left out": {[]Answer{under(1, 10, 1, 1, 2), under(2, 11, 2, 2)}, ""},
		"one cluster":  {[]Answer{under(2, 10, 1, 1), under(3, 10, 2, 1, 3)}, ""},
		"a new folder": {[]Answer{under(1, 10, 1, 1), under(2, 0, 0)}, ""},
	} {
		if _, err := Make(row.answers, 0); row.cause == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, row.cause, name)
		}
	}
}
