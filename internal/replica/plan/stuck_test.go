package plan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestKeysThatCanElectNoLeaderAreNamedAndKept(t *testing.T) {
	// A copy that gives no peers has a leader.
	has := func(store uint64, r region.Range, version uint64, peers ...uint64) Answer {
		return Answer{Store: store, Claims: []Claim{{ID: 1, Range: r, Epoch: region.Epoch{Version: version}}}, Leaderless: map[uint64][]uint64{1: peers}}
	}
	swaps := func(store uint64, peers ...uint64) Answer {
		a := has(store, region.Range{}, 1, peers...)
		a.Swapping = map[uint64][]uint64{1: {1, 3}}
		return a
	}
	all, left, right := keys(0, testKeys), keys(0, 4), keys(4, testKeys)
	for name, c := range map[string]struct {
		answers []Answer
		want    []Stuck
	}{
		"a learner":                   {[]Answer{has(2, all, 1, 3, 2)}, []Stuck{{all, 2}}},
		"a learner and half":          {[]Answer{has(1, all, 1, 1, 3), has(2, all, 1, 1, 3, 2)}, []Stuck{{all, 1}, {all, 2}}},
		"one of three":                {[]Answer{has(1, all, 1, 1, 2, 3)}, []Stuck{{all, 1}}},
		"a missed split":              {[]Answer{has(1, right, 2), has(2, all, 1, 1, 2, 3)}, []Stuck{{left, 2}}},
		"a vote that is stuck itself": {[]Answer{has(1, right, 2, 1, 2, 3), has(2, all, 1, 1, 2, 3)}, []Stuck{{all, 2}, {right, 1}}},
		"two peers lose a newcomer":   {[]Answer{swaps(2, 1, 2, 3), swaps(3, 1, 2, 3)}, []Stuck{{all, 2}, {all, 3}}},
		"three lose both of a swap":   {[]Answer{swaps(2, 1, 2, 3, 4), swaps(4, 1, 2, 3, 4)}, nil},
		"a leader of a minority":      {[]Answer{has(1, all, 1, 1, 2, 3, 4, 5), has(2, all, 1)}, []Stuck{{all, 1}, {all, 2}}},
		"a leader of a majority":      {[]Answer{has(1, all, 1, 1, 2, 3), has(2, all, 1)}, nil},
		"an election":                 {[]Answer{has(1, all, 1, 1, 2, 3), has(2, all, 1, 1, 2, 3)}, nil},
		"a vote from before a split":  {[]Answer{has(1, right, 2, 1, 2, 3), has(2, all, 1, 1, 2, 3), has(4, left, 2)}, nil},
		"a follower that is cut off":  {[]Answer{has(1, all, 2), has(2, all, 1, 1, 2, 3)}, nil},
	} {
		p, err := Make(c.answers, 0)
		require.NoError(t, err, name)
		require.Equal(t, c.want, p.Stuck, name)
		require.Empty(t, p.Outranked, name)
		require.Empty(t, p.Grants, name)
	}
}
