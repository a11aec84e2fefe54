package planner

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeclinedOrderIsGivenEverMoreRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4, 0, 0)
		w.put(100, 2, 1, 3)
		w.stores[0].Draining = true
		var last *applier
		// givenIn has a planner run for a while beside stores that decline everything.
		givenIn := func(length time.Duration) (given int) {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second) {
				plan, err := w.layout().planAfter(usual, last, time.Now())
				require.NoError(t, err)
				last = w.applier(plan)
				for _, m := range last.choose(nil) {
					last.noteDeclined(m, "it does not fit")
					given++
				}
			}
			return given
		}
		require.Equal(t, 5, givenIn(time.Minute))
		givenIn(time.Hour)
		require.Equal(t, 12, givenIn(time.Hour))
		w.stores[3].Labels = map[string]string{"disk": "new"}
		require.Equal(t, 1, givenIn(time.Second), "a change of the stores ends the pause")
	})
}

func TestAPauseHoldsOnlyTheSameMoveAndARepairOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, repair := pauses{}, Move{Purpose: Repair, Region: 1, Peers: []uint64{4, 1, 2}, Leader: 1}
		for range 20 {
			p.begin(&repair)
		}
		elsewhere := repair
		elsewhere.Peers = []uint64{5, 1, 2}
		require.True(t, p.holds(1, Repair, &repair))
		require.False(t, p.holds(1, Repair, &elsewhere))
		time.Sleep(urgentPause)
		require.False(t, p.holds(1, Repair, &repair))
	})
}
