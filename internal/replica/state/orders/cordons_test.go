package orders

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Sets of stores are bits, from store 2 on. Store 1 leads, and store 6 joins.
func TestNoStepTakesAMajorityWhicheverCordonedStoresStop(t *testing.T) {
	has := func(set int, store uint64) bool { return set<<2>>store&1 != 0 }
	serves := func(peers []uint64, absent int) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(peers), func(p uint64) bool { return has(absent, p) })) > len(peers)
	}
	for count := 2; count <= 5; count++ {
		s, peers, accepted := newScene(t, rules.Version7), []uint64{1, 2, 3, 4, 5}[:count], 0
		s.report(peers, nil, nil)
		for state := range 16 * 32 {
			cordoned, down := state%16, state/16
			for store := uint64(2); store <= 6; store++ {
				s.standing[store].Cordoned, s.standing[store].Down = has(cordoned, store), has(down, store)
			}
			for _, step := range []*quarryv1.OrderStep{stepOf(drop, 2), stepOf(add, 6), stepOf(swap, 6, 2)} {
				if s.order(step) != "" {
					continue
				}
				accepted++
				s.cancel(s.Pending()[0])
				left := after(&quarryv1.Region{Peers: peers}, step).GetPeers()
				for stopped := range 16 {
					absent := down | stopped&cordoned
					require.False(t, serves(peers, absent) && !serves(left, absent), "%v become %v: cordoned %b, absent %b", peers, left, cordoned, absent)
				}
			}
		}
		require.Greater(t, accepted, 512)
	}
}

func TestCordonedPeersCanStillBeReplaced(t *testing.T) {
	s := newScene(t, rules.Version7)
	s.standing[2].Cordoned, s.standing[3].Cordoned = true, true
	require.Contains(t, s.order(stepOf(drop, 3)), "store 2 is cordoned")
	require.Empty(t, s.order(stepOf(add, 4), stepOf(drop, 3), stepOf(swap, 5, 2)))
}
