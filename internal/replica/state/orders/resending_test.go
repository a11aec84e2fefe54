package orders

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/state/rules"
)

func TestAStepIsJudgedAtEverySending(t *testing.T) {
	s := newScene(t, rules.Version7)
	require.Empty(t, s.order(stepOf(drop, 2)))
	serial := s.told()[0].GetSerial()

	s.report([]uint64{1, 2, 3}, nil, []uint64{3})
	s.requireHeld("store 3 is lagging")
	_, cut := s.Deliver(s.at, 1)
	require.True(t, cut, "it has not ended")

	s.report([]uint64{1, 2, 3}, nil, nil)
	require.Equal(t, serial, s.told()[0].GetSerial())

	s.standing[3].Down = true
	s.requireHeld("store 3 is down")
	s.cancel(s.Pending()[0])
	require.True(t, s.told()[0].GetCancelled(), "only its store can end it")
}

func TestNoStepLeavesAMajorityOnCordonedStores(t *testing.T) {
	s := newScene(t, rules.Version7)
	s.report([]uint64{1, 2, 3, 4, 5}, nil, nil)
	s.standing[4].Cordoned = true
	require.Empty(t, s.order(stepOf(drop, 2)))
	s.standing[5].Cordoned = true
	s.requireHeld("store 5 is cordoned")
	s.cancel(s.Pending()[0])
	require.Contains(t, s.order(stepOf(drop, 2)), "end the cordon first")
	require.Empty(t, s.order(stepOf(swap, 6, 3), stepOf(drop, 5), stepOf(drop, 2)))
}

func TestVersion6JudgesAStepOnceAndWithoutCordons(t *testing.T) {
	s := newScene(t, rules.Version6)
	s.standing[3].Cordoned = true
	require.Empty(t, s.order(stepOf(drop, 2)))
	require.Len(t, s.told(), 1)
	s.standing[3].Down = true
	require.Len(t, s.told(), 1)
}
