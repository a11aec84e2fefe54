package frontier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
)

func TestAWatchWaitsForOnlyOneOfTheSlowRangesBeforeIt(t *testing.T) {
	c := twoOwners(t)
	c.Watch(lowKeys)
	c.Watch(highKeys)
	c.serve(2*healthyRounds, 0, 1, 2, 3)
	for i := range byte(100) {
		c.adopt(2, keymap.Point([]byte{i}))
	}
	c.adopt(2, highKeys)
	s := c.stores[2]
	scan := nextScan(s)
	require.Len(t, scan.Ranges, 101)
	slow := storewire.Part{Keys: scan.Ranges[0].Keys, Outcome: storewire.Slow}
	s.Answer(scan, &storewire.Answer{Cursor: s.Cursor(), Covered: 1, Next: scan.Ranges[1].Keys.Start, Parts: []storewire.Part{slow}})
	require.True(t, s.ApplyAnswer(scan.lane))
	require.True(t, s.NextScan(scan.lane).Ranges[0].Keys.Equal(highKeys))
}
