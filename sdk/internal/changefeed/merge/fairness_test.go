package merge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
)

// busyServers have another change at every read. The keys from "a" on, in the first stream that has any, are never resolved.
type busyServers struct{ flakyServers }

type busyStream struct {
	flakyStream
	key []byte
	at  region.Timestamp
}

func (*busyServers) Open(_ string, request *quarryv1.SubscribeRequest) Stream {
	if request.GetMerges() {
		return failed{err: ErrElsewhere}
	}
	return &busyStream{key: append(request.GetRange().GetStart(), 'x'), at: region.Timestamp(request.GetAfter())}
}

func (s *busyStream) Read() (m feedwire.Message, some bool) {
	s.at++
	m.Changes = feedwire.AppendChange(nil, &region.Change{Key: s.key, Timestamp: s.at})
	if s.key[0] != 'a' {
		m.Resolved = s.at
	}
	return m, true
}

func TestAStuckKeyStarvesNoOtherRangeOrShard(t *testing.T) {
	stuck, other := region.Range{Start: []byte("a"), End: []byte("b")}, region.Range{Start: []byte("m")}
	for _, ranges := range [][]region.Range{{stuck, other}, {{Start: stuck.Start}}} {
		list, borders := &quarryv1.ListFeedServersResponse{Shards: &quarryv1.FeedShards{Generation: 1}}, []string{"", "b", "c", "m", ""}
		for i, name := range []string{"1", "2", "3", "4"} {
			list.Servers = append(list.Servers, &quarryv1.FeedServer{Address: name, Leased: true, CaughtUp: true})
			list.Shards.Shards = append(list.Shards.Shards, &quarryv1.FeedShard{Server: name, Range: &quarryv1.KeyRange{Start: []byte(borders[i]), End: []byte(borders[i+1])}})
		}
		d, now := new(Directory), time.Now()
		d.Update(list)
		feed, counts := Follow(ranges, Config{After: 1, Directory: d, Network: new(busyServers)}, now), map[string]int{}
		for range 1000 {
			now = now.Add(time.Millisecond)
			m, _, err := feed.Read(now)
			require.NoError(t, err)
			changes, err := feedwire.ReadChanges(nil, m.Changes)
			require.NoError(t, err)
			for _, c := range changes {
				counts[string(c.Key)]++
			}
		}
		require.Greater(t, len(counts), 1)
		for _, count := range counts {
			require.InDelta(t, 1000/len(counts), count, 10, "%v", counts)
		}
	}
}
