//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// A taker that never reports is left once its giver reports the keys again, in the term that it had.
func TestWF3_NoFeedPassesAGiverThatLeadsOnInItsTerm(t *testing.T) { takenBack(t, 1) }

// The giver has raised its term.
func TestWF3_Control(t *testing.T) { takenBack(t, 2) }

func takenBack(t *testing.T, term uint64) {
	f, giver, taker := start(t, 1)
	handover := giver.feed.Release(region.Range{})
	handover.Epoch.ConfVer = 1
	f.adopt(taker, handover, 4)
	f.hear(giver, taker)
	reported := f.now
	f.mapped.Epoch.ConfVer, f.mapped.Term = 1, term
	f.Reported(&f.mapped.Region)
	f.hear(taker)
	require.Equal(t, reported, f.Advance())
}
