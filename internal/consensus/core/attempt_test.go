package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/wal"
)

func voters(count uint64) (m Membership) {
	for id := range count {
		m = m.with(Member{ID: id + 1})
	}
	return m
}

func TestWhichAnswersAreEnough(t *testing.T) {
	log := wal.Position{Term: 5, Index: 50}
	up, restarted, empty := Answer{Recovered: true, Last: log}, Answer{Last: log}, Answer{Damaged: true}
	founder := Answer{Founding: true, Last: wal.Position{Term: foundingTerm, Index: 1}}
	growing := Answer{Recovered: true, Last: log, Pending: []Membership{voters(4)}}
	for name, c := range map[string]struct {
		voters  uint64
		answers map[uint64]Answer
		lacks   string
	}{
		"both peers of three":         {3, map[uint64]Answer{1: empty, 2: up, 3: up}, ""},
		"one peer of three":           {3, map[uint64]Answer{1: restarted, 2: up}, "replicas [3]"},
		"three recovered of five":     {5, map[uint64]Answer{1: empty, 2: up, 3: up, 4: up}, ""},
		"two recovered of five":       {5, map[uint64]Answer{1: restarted, 2: up, 3: up, 4: restarted}, "replicas [5]"},
		"all restarted":               {3, map[uint64]Answer{1: restarted, 2: restarted, 3: empty}, ""},
		"a majority wiped":            {3, map[uint64]Answer{1: restarted, 2: empty, 3: empty}, "replicas [2 3], a majority"},
		"a new cluster":               {3, map[uint64]Answer{1: empty, 2: founder, 3: empty}, ""},
		"a promotion may be in force": {3, map[uint64]Answer{1: restarted, 2: growing, 3: up}, "replicas [4]"},
	} {
		t.Run(name, func(t *testing.T) {
			lacks := (&attempt{answers: c.answers}).lacks(1, voters(c.voters))
			require.Equal(t, c.lacks == "", lacks == "", lacks)
			require.Contains(t, lacks, c.lacks)
		})
	}
}

func TestTheFloorIsALogThatCanCampaign(t *testing.T) {
	a := &attempt{answers: map[uint64]Answer{
		1: {Last: wal.Position{Term: 4, Index: 90}},
		2: {Last: wal.Position{Term: 5, Index: 45}},
		3: {Last: wal.Position{Term: 6, Index: 46}},
	}}
	require.Equal(t, a.answers[2].Last, a.floor(voters(2).with(Member{ID: 3, Learner: true, Joining: true})))
	require.Equal(t, a.answers[3].Last, a.floor(voters(3)))
}

func TestTheFenceFollowsARoundThatAgreesOnTheTerm(t *testing.T) {
	a := &attempt{answers: map[uint64]Answer{}}
	for _, round := range []struct{ heard, asked uint64 }{{7, 7}, {9, 9}, {9, 10}} {
		require.False(t, a.fencing)
		require.True(t, a.record(2, Answer{Life: 1, Term: round.heard}))
		a.nextRound(0, 0)
		require.Equal(t, round.asked, a.ask.Term)
	}
	require.True(t, a.fencing)
	require.False(t, a.record(2, Answer{Life: 2}), "a replica that restarted spoils the attempt")
	a.record(3, Answer{})
	require.False(t, a.answered(3), "a replica that missed a round is not counted")
}
