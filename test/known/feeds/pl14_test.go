//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
)

// A region that never reached its lost taker returns to its giver, though one that left later did reach it.
func TestPL14_ARegionThatWasOvertakenOnItsWayReturns(t *testing.T) { loseTheTaker(t, 6) }

// The taker's newest region had left earlier.
func TestPL14_Control(t *testing.T) { loseTheTaker(t, 4) }

func loseTheTaker(t *testing.T, newestTaken region.Timestamp) {
	giver := plan.Answer{Store: 1, KeepsClaims: true, Claims: []plan.Claim{{ID: 1, Taker: 2, Released: 5, Recent: true}}}
	p, err := plan.Make([]plan.Answer{giver}, newestTaken+1)
	require.NoError(t, err)
	require.Empty(t, p.Grants, "the keys are made anew, so their feeds expire")
}
