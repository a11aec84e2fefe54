package server

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// layout says which servers capture each key: its shard's holder, and as standby the holder of the
// shard before. Without shards it has all the keys in one, which no server captures.
type layout struct {
	generation uint64
	shards     []placedShard
}

type placedShard struct {
	keys     region.Range
	servers  []string
	progress *quarryv1.CaptureProgress
}

func newLayout(table *quarryv1.FeedShards) layout {
	l, all := layout{generation: table.GetGeneration()}, table.GetShards()
	for i, held := range all {
		servers := slices.Compact([]string{held.GetServer(), all[(i+len(all)-1)%len(all)].GetServer()})
		l.shards = append(l.shards, placedShard{wire.RangeFromProto(held.GetRange()), servers, held.GetProgress()})
	}
	if len(all) == 0 {
		l.shards = []placedShard{{}}
	}
	return l
}

// settled says that the directory has shards, and that every holder has caught up with them.
func settled(directory *quarryv1.ListFeedServersResponse) bool {
	shards := directory.GetShards().GetShards()
	return len(shards) > 0 && !slices.ContainsFunc(shards, func(held *quarryv1.FeedShard) bool {
		return !slices.ContainsFunc(directory.GetServers(), func(s *quarryv1.FeedServer) bool {
			return s.GetAddress() == held.GetServer() && s.GetCaughtUp()
		})
	})
}
