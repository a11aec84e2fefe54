package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

func between(start, end string) region.Range {
	return region.Range{Start: []byte(start), End: []byte(end)}
}

// fourShards has servers A to D, whose shards start at "", "g", "n" and "t".
func fourShards() *placement {
	directory := &quarryv1.ListFeedServersResponse{Shards: new(quarryv1.FeedShards)}
	edges := []string{"", "g", "n", "t", ""}
	for i, name := range []string{"A", "B", "C", "D"} {
		directory.Servers = append(directory.Servers, &quarryv1.FeedServer{Address: name, Leased: true, CaughtUp: true})
		keys := &quarryv1.KeyRange{Start: []byte(edges[i]), End: []byte(edges[i+1])}
		directory.Shards.Shards = append(directory.Shards.Shards, &quarryv1.FeedShard{Range: keys, Server: name})
	}
	return &placement{directory: directory, shunned: map[string]time.Time{}}
}

func (p *placement) deal(keys region.Range, current string, now time.Time) map[string]int {
	counts := map[string]int{}
	for range 12 {
		counts[p.choose(keys, current, "", now)]++
	}
	return counts
}

func TestNarrowRangesGoToTheirHolderAndWideOnesAreSpread(t *testing.T) {
	p, now := fourShards(), time.Now()
	require.Equal(t, map[string]int{"B": 12}, p.deal(between("h", "i"), "", now))
	require.Equal(t, map[string]int{"B": 12}, p.deal(between("m", "o"), "D", now))
	require.Equal(t, map[string]int{"A": 4, "B": 4, "C": 4}, p.deal(between("f", "o"), "", now))
	require.Equal(t, map[string]int{"A": 3, "B": 3, "C": 3, "D": 3}, p.deal(region.Range{}, "", now))
	require.Equal(t, map[string]int{"C": 12}, p.deal(region.Range{}, "C", now))
	p.directory.Shards = nil
	require.Len(t, p.deal(between("h", "i"), "", now), 4)
}

func TestAFailedHolderIsPassedOverUntilItIsBack(t *testing.T) {
	p, now, keys := fourShards(), time.Now(), between("h", "i")
	require.NotEqual(t, "B", p.choose(keys, "", "B", now))
	require.Equal(t, map[string]int{"A": 4, "C": 4, "D": 4}, p.deal(keys, "", now))
	require.Equal(t, map[string]int{"A": 12}, p.deal(keys, "A", now))
	now = now.Add(2 * shunTime)
	holder := p.directory.GetServers()[1]
	holder.Leased, holder.CaughtUp = false, false
	require.NotContains(t, p.deal(keys, "", now), "B")
	holder.Leased = true
	require.Equal(t, map[string]int{"A": 12}, p.deal(keys, "A", now))
	holder.CaughtUp = true
	require.Equal(t, map[string]int{"B": 12}, p.deal(keys, "A", now))
}

func TestACrowdOnOneRangeSpillsOverAndThenStays(t *testing.T) {
	p, now := fourShards(), time.Now()
	placed := make([]string, 8000)
	moves := 0
	for range 40 {
		counts := map[string]uint32{}
		moves = 0
		for i, current := range placed {
			if placed[i] = p.choose(between("h", "i"), current, "", now); placed[i] != current {
				moves++
			}
			counts[placed[i]]++
		}
		for _, s := range p.directory.GetServers() {
			s.Subscribers = counts[s.GetAddress()]
		}
	}
	require.Zero(t, moves)
	require.InDelta(t, 3100, p.directory.GetServers()[1].GetSubscribers(), 400)
}

func TestNobodyIsShedToAServerThatHasNotCaughtUp(t *testing.T) {
	p, now := fourShards(), time.Now()
	for _, s := range p.directory.GetServers() {
		s.CaughtUp = false
	}
	p.directory.GetServers()[0].Subscribers = 100_000
	require.Equal(t, map[string]int{"A": 12}, p.deal(region.Range{}, "A", now))
	p.directory.GetServers()[2].CaughtUp = true
	require.Contains(t, p.deal(region.Range{}, "A", now), "C")
}
