//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/plan/plantest"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// A region that never reached its lost taker returns to its giver, though many that left later did reach it.
func TestPL14_ARegionThatManyOvertookOnItsWayReturns(t *testing.T) { loseTheTaker(t, 33) }

// They are fewer.
func TestPL14_Control(t *testing.T) { loseTheTaker(t, 32) }

func loseTheTaker(t *testing.T, later region.Timestamp) {
	const released = 5
	d := wire.Decode(wire.AppendUints(nil, released, 0))
	taken := stores.ReadTaken(&d)
	for i := range later {
		taken.Add(released + 1 + i)
	}
	leaving := plan.Claim{ID: 1, Taker: 2, Released: released, Recent: true, Missed: taken.Lacks(released)}
	p, err := plantest.Make([]plantest.Answer{{Store: 1, KeepsClaims: true, Claims: []plan.Claim{leaving}}}, taken.End())
	require.NoError(t, err)
	require.Empty(t, p.Grants, "the keys are made anew, so their feeds expire")
}
