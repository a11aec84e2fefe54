//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// A handover that is adopted late is not followed once its giver has reported the keys again, in a later term.
func TestWF2_ALateHandoverPassesNoGiverThatLeadsAgain(t *testing.T) { lateHandover(t, 1) }

// A third store has reported them.
func TestWF2_Control(t *testing.T) { lateHandover(t, 3) }

func lateHandover(t *testing.T, leader uint64) {
	f, giver, taker := start(t, 1)
	handover, released := giver.feed.Release(region.Range{}), f.now
	f.drain(giver)
	f.report(leader, 3)
	f.adopt(taker, handover, 2)
	f.hear(taker)
	require.Equal(t, released, f.Advance())
}
