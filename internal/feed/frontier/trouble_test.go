package frontier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func TestWhatADividedScanLeavesIsReadOnce(t *testing.T) {
	for name, lane := range map[string]Lane{"urgent": Urgent, "slow": Slow} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2)
			s, all := c.stores[0], region.Range{}
			watch := c.Watch(all)
			c.tick()
			c.apply(s, storewire.Event{Kind: storewire.Leave, Keys: all})
			s.want(lane, all, owned)
			divided := s.NextScan(lane)
			require.True(t, s.Overdue(divided, false))
			s.Divide(divided, []region.Span{{Region: region.Region{ID: 1, Range: c.regions(0, 1)}}, {Region: region.Region{ID: 2, Range: c.regions(1, 2)}}})
			beside := nextScan(s)
			require.Len(t, beside.Ranges, 2)

			read := region.Range{End: []byte("a")}
			s.Answer(divided, &storewire.Answer{Cursor: s.Cursor(), Full: true, Next: read.End, Parts: []storewire.Part{{Keys: read}}})
			require.True(t, s.ApplyAnswer(lane))
			require.False(t, wantsAny(s), "the scan beside it has those keys")
			c.tick()
			require.Less(t, watch.Resolved(), c.now)

			// They are wanted again if that one is given up.
			s.Answer(beside, nil)
			c.attach(s, []region.Range{all})
			c.tick()
			require.GreaterOrEqual(t, watch.Resolved(), c.now)
		})
	}
}
