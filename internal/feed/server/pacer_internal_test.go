package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLostPacketsSlowAConnectionButNotForLong(t *testing.T) {
	var lost uint32
	p := pacer{path: func() pathState { return pathState{lost: lost} }}
	for range 10 {
		lost += 2
		p.adjust(longestRound)
	}
	require.Equal(t, 250*time.Millisecond, p.period())
	for elapsed := time.Duration(0); elapsed < 11*time.Second; elapsed += p.period() {
		p.adjust(longestRound)
	}
	require.Equal(t, longestRound, p.period())
}

func TestOnlyTheLossesOfAFullNetworkSlowAConnection(t *testing.T) {
	for name, test := range map[string]struct {
		lossEvery, packets uint32
		queued             time.Duration
		slowed             bool
	}{
		"rare losses":           {lossEvery: 20},
		"a queue and no loss":   {lossEvery: 1000, queued: 40 * time.Millisecond},
		"rare losses, queueing": {lossEvery: 20, queued: 5 * time.Millisecond, slowed: true},
		"frequent losses":       {lossEvery: 5, slowed: true},
		"full packets":          {lossEvery: 5, packets: 8, queued: 5 * time.Millisecond},
	} {
		var rounds uint32
		p := pacer{path: func() pathState {
			return pathState{rounds * max(test.packets, 1), rounds / test.lossEvery, test.queued}
		}}
		for ; rounds <= 100; rounds++ {
			p.adjust(longestRound)
		}
		require.Equal(t, test.slowed, p.wait(time.Now()) > longestRound, name)
	}
}
