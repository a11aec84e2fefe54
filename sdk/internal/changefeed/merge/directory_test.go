package merge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// listing has servers A to D, whose shards have these edges.
func listing(generation uint64, caughtUp bool, edges ...string) *quarryv1.ListFeedServersResponse {
	list := &quarryv1.ListFeedServersResponse{Shards: &quarryv1.FeedShards{Generation: generation}}
	for i, name := range []string{"A", "B", "C", "D"} {
		list.Servers = append(list.Servers, &quarryv1.FeedServer{Address: name, Leased: true, CaughtUp: caughtUp})
		keys := &quarryv1.KeyRange{Start: []byte(edges[i]), End: []byte(edges[i+1])}
		list.Shards.Shards = append(list.Shards.Shards, &quarryv1.FeedShard{Range: keys, Server: name})
	}
	return list
}

// covers returns each way in which some feed takes a range, and requires them to be about equally common.
func covers(t *testing.T, d *Directory, start, end string, now time.Time) []string {
	const feeds = 1000
	counts := map[string]int{}
	for seed := range uint64(feeds) {
		var words []string
		for _, p := range d.cover(region.Range{Start: []byte(start), End: []byte(end)}, seed, now, isDirect) {
			words = append(words, fmt.Sprintf("%s:%s-%s", p.server, p.keys.Start, p.keys.End))
		}
		counts[strings.Join(words, " ")]++
	}
	for _, count := range counts {
		require.InEpsilon(t, feeds/len(counts), count, 0.2, "%v", counts)
	}
	return slices.Sorted(maps.Keys(counts))
}

func TestFeedsUseFewServersAndShareThemEvenly(t *testing.T) {
	d, now := new(Directory), time.Now()
	d.Update(listing(1, true, "", "g", "n", "t", ""))
	require.Equal(t, []string{"A:h-i", "B:h-i"}, covers(t, d, "h", "i", now))
	require.Equal(t, []string{"B:m-o"}, covers(t, d, "m", "o", now))
	require.Equal(t, []string{"A:-n C:n-", "D:-g B:g-t D:t-"}, covers(t, d, "", "", now))

	d.avoid("B", now.Add(avoidFailed), now)
	require.Equal(t, []string{"A:m-n C:n-o"}, covers(t, d, "m", "o", now))
	require.Equal(t, []string{"B:m-o"}, covers(t, d, "m", "o", now.Add(avoidFailed)))
}

func TestFeedsGoByNewShardsOnlyOnceTheirServersHaveCaughtUp(t *testing.T) {
	d, now := new(Directory), time.Now()
	d.Update(listing(1, true, "", "g", "n", "t", ""))
	d.Update(listing(2, false, "", "a", "b", "c", ""))
	require.Equal(t, []string{"A:h-i", "B:h-i"}, covers(t, d, "h", "i", now))
	d.Update(listing(2, true, "", "a", "b", "c", ""))
	require.Equal(t, []string{"C:h-i", "D:h-i"}, covers(t, d, "h", "i", now))
}
