package frontier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

func TestWhatADividedScanLeavesIsReadOnce(t *testing.T) {
	for name, lane := range map[string]Lane{"watched": Urgent, "slow": Slow} {
		for ending, cutShort := range map[string]bool{"cut short": true, "given up": false} {
			t.Run(name+", "+ending, func(t *testing.T) {
				c := newCluster(t, 1, 2)
				s, all := c.stores[0], []region.Range{{}}
				watch := c.Watch(region.Range{})
				c.tick()
				c.apply(s, storewire.Event{Kind: storewire.Leave})
				s.want(lane, region.Range{}, owned)
				divided := s.NextScan(lane)
				require.True(t, s.Overdue(divided))
				s.Divide(divided, []region.Span{{Region: region.Region{ID: 1, Range: c.regions(0, 1)}}, {Region: region.Region{ID: 2, Range: c.regions(1, 2)}}})
				beside := nextScan(s)
				require.Len(t, beside.Ranges, 2)

				var answer *storewire.Answer
				if cutShort {
					read := region.Range{End: []byte("a")}
					answer = &storewire.Answer{Cursor: s.Cursor(), Full: true, Next: read.End, Parts: []storewire.Part{{Keys: read}}}
				}
				s.Answer(divided, answer)
				require.Equal(t, cutShort, s.ApplyAnswer(lane))
				require.False(t, wantsAny(s), "the scan beside it has those keys")
				c.tick()
				require.Less(t, watch.Resolved(), c.now)

				// They are wanted again if that one fails too.
				s.Answer(beside, nil)
				c.attach(s, all)
				c.tick()
				require.GreaterOrEqual(t, watch.Resolved(), c.now)
			})
		}
	}
}
