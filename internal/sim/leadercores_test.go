package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLeaderHasToItselfTheCoresThatTheOthersCanSpare(t *testing.T) {
	s := seating{all: []int{0, 1, 2, 3, 4, 5}}
	require.Equal(t, []int{2, 3, 4, 5}, s.choose([]int{0, 1}))
	require.Equal(t, []int{3, 4, 5}, s.choose(s.all), "a lone replica may have every core")
	after := func(looks int, used float64) []int {
		for range looks {
			s.note(used, 0)
		}
		return s.choose([]int{2, 3})
	}
	require.Equal(t, s.all, after(1, 5), "the first look counts in full")
	require.Equal(t, []int{0, 1, 3, 4, 5}, after(5*seatingLooks, 3.5))
	require.Equal(t, []int{0, 1, 4, 5}, after(5*seatingLooks, 2))
	require.Equal(t, []int{0, 1, 4, 5}, after(seatingLooks/8, 6), "a short peak")
}

func TestTheLeaderKeepsItsShareOfAFullMachine(t *testing.T) {
	s := seating{all: []int{0, 1, 2, 3, 4, 5}}
	s.note(4.5, 1.5)
	require.Equal(t, []int{2, 3, 4, 5}, s.choose([]int{0, 1, 2}))
}
