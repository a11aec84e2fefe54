package frontier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
)

func TestAnOfferDoesNotQueueBehindWatchedRangesThatHaveHungForAWhile(t *testing.T) {
	c := twoOwners(t)
	c.Watch(highKeys)
	for i := range byte(100) {
		c.Watch(keymap.Point([]byte{i}))
	}
	c.serve(2*healthyRounds, 0, 1, 2, 3)
	for i := range byte(100) {
		c.adopt(2, keymap.Point([]byte{i}))
	}
	s := c.stores[2]
	scan := s.NextScan(Urgent)
	c.serve(2*healthyRounds, 1)
	c.adopt(2, highKeys)
	slow := storewire.Part{Keys: scan.Ranges[0].Keys, Outcome: storewire.Slow}
	s.Answer(scan, &storewire.Answer{Cursor: s.Cursor(), Covered: 1, Next: scan.Ranges[1].Keys.Start, Parts: []storewire.Part{slow}})
	require.True(t, s.ApplyAnswer(Urgent))
	require.True(t, s.NextScan(Urgent).Ranges[0].Keys.Equal(highKeys))
	require.Len(t, s.NextScan(Watched).Ranges, 99)
}
