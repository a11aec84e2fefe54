package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// turns takes every turn before end, and returns each member's times.
func turns(r *Schedule, end time.Duration) map[uint32][]time.Duration {
	times := map[uint32][]time.Duration{}
	for due := r.Due(); due < end; due = r.Due() {
		if member := r.Take(); member != Vacant {
			times[member] = append(times[member], due)
		}
	}
	return times
}

func fourMembers(timing Timing) *Schedule {
	r := New(timing)
	for member := range uint32(4) {
		r.Add(member)
	}
	r.SkipTo(0)
	return r
}

func TestRhythms(t *testing.T) {
	type times = map[uint32][]time.Duration
	for name, c := range map[string]struct {
		timing Timing
		want   times
	}{
		"spread":  {Timing{Interval: 100, Window: 100, Offset: 60}, times{0: {60, 160}, 1: {85, 185}, 2: {10, 110}, 3: {35, 135}}},
		"burst":   {Timing{Interval: 100, Window: 8, Offset: 30}, times{0: {30, 130}, 1: {32, 132}, 2: {34, 134}, 3: {36, 136}}},
		"at once": {Timing{Interval: 100}, times{0: {0, 100}, 1: {0, 100}, 2: {0, 100}, 3: {0, 100}}},
		"ticked":  {Timing{Interval: 100, Window: 100, Tick: 50, TickOffset: 30}, times{0: {30, 130}, 1: {30, 130}, 2: {80, 180}, 3: {80, 180}}},
	} {
		require.Equal(t, c.want, turns(fourMembers(c.timing), 200), name)
	}
}

func TestANewMemberTakesAVacantTurn(t *testing.T) {
	r := fourMembers(Timing{Interval: 100, Window: 100})
	r.Remove(1)
	r.Remove(2)
	require.EqualValues(t, 2, r.Add(7))
	require.Equal(t, map[uint32][]time.Duration{0: {0}, 7: {50}, 3: {75}}, turns(r, 100))
}

func TestAnEmptyScheduleTakesMembersLater(t *testing.T) {
	r := New(Timing{Interval: 100, Window: 100})
	r.SkipTo(1020)
	r.Add(5)
	require.Equal(t, map[uint32][]time.Duration{5: {1200, 1300}}, turns(r, 1400))
}

func TestASurgeSkipsAndRepeatsNoTurnHoweverLateTheyAreTaken(t *testing.T) {
	r := fourMembers(Timing{Interval: 1000, Window: 1000})
	r.Hasten(10, 400)
	r.Hasten(0.1, 520)
	require.Equal(t, map[uint32][]time.Duration{0: {0, 460, 920}, 1: {250, 485}, 2: {410, 510}, 3: {435, 670}}, turns(r, 1000))
}

func TestAShuffledPeriodHasEachMemberOnceInANewOrder(t *testing.T) {
	r := New(Timing{Interval: 100, Shuffle: rand.New(rand.NewPCG(1, 2))})
	for member := range uint32(50) {
		r.Add(member)
	}
	r.SkipTo(0)
	first := r.TakeDue(nil, 1000)
	second := r.TakeDue(r.TakeDue(nil, 20), 1000)
	require.ElementsMatch(t, r.Members(), first)
	require.ElementsMatch(t, first, second)
	require.NotEqual(t, first, second)
}
