package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLeaderHasItsCoresToItselfWhileTheOthersFitOnTheRest(t *testing.T) {
	s := seating{all: []int{0, 1, 2, 3, 4, 5}}
	require.Equal(t, []int{2, 3, 4, 5}, s.choose([]int{0, 1}, 0))
	require.Equal(t, []int{0, 1, 4, 5}, s.choose([]int{2, 3}, 3.4))
	require.Equal(t, s.all, s.choose([]int{2, 3}, 3.9))
	require.Equal(t, s.all, s.choose([]int{2, 3}, 3.4))
	require.Equal(t, []int{0, 1, 4, 5}, s.choose([]int{2, 3}, 3))
	require.Equal(t, s.all, s.choose(s.all, 0), "a lone replica may have every core")
}
