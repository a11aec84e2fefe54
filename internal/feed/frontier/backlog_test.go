package frontier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func TestManyStoresWithLongHistoriesShareTheRoomForAnswers(t *testing.T) {
	c, asked := newCluster(t, 10*maxLargeScans, 1000), 0
	for i, s := range c.stores {
		keys := c.owns[i][0]
		c.apply(s, storewire.Event{Kind: storewire.Leave, Keys: keys})
		c.apply(s, storewire.Event{Kind: storewire.Offer, Keys: keys})
		first := nextScan(s)
		s.Answer(first, &storewire.Answer{Cursor: s.Cursor(), Full: true, Next: keys.Start})
		require.True(t, s.ApplyAnswer(first.lane))
		next := nextScan(s)
		require.Greater(t, next.MaxBytes, 10*smallScanBytes)
		asked += next.MaxBytes
	}
	require.Less(t, asked, 3*sharedScanBytes)
}

func TestNoEventIsKeptThatAnAnswerAlreadyHas(t *testing.T) {
	c := newCluster(t, 1, 2)
	s, keys := c.stores[0], c.regions(1, 2)
	c.apply(s, storewire.Event{Kind: storewire.Leave, Keys: keys})
	c.apply(s, storewire.Event{Kind: storewire.Offer, Keys: keys})
	scan := nextScan(s)
	ahead := storewire.Cursor{Run: s.Cursor().Run, Position: s.Cursor().Position + 1000}
	s.Answer(scan, &storewire.Answer{Cursor: ahead, Covered: 1})
	c.apply(s, storewire.Event{Kind: storewire.Commit, Change: region.Change{Key: keys.Start, Timestamp: c.now + 1}})
	require.Empty(t, s.kept)
}
