package shardplan

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// 19 million regions are reported, over a minute, to a cluster whose feed servers already run.
func TestShardsFitTheirServersWhileAMapIsLoaded(t *testing.T) {
	t.Run("in key order", func(t *testing.T) { require.LessOrEqual(t, loadMap(t, true), 10) })
	t.Run("scattered", func(t *testing.T) { require.LessOrEqual(t, loadMap(t, false), 2) })
}

// loadMap returns how often the shards were cut.
func loadMap(t *testing.T, inOrder bool) int {
	const parts, each = 64, 300_000
	var planner Planner
	var regions []region.Part
	directory := &quarryv1.ListFeedServersResponse{Shards: new(quarryv1.FeedShards)}
	for i := range 8 {
		directory.Servers = append(directory.Servers, &quarryv1.FeedServer{Address: fmt.Sprint(i), Leased: true, CaughtUp: true})
	}
	for second := range uint64(parts) {
		report, err := ReadReport(&quarryv1.RenewFeedLeaseRequest{Generation: directory.GetShards().GetGeneration()})
		require.NoError(t, err)
		for _, server := range directory.GetServers() {
			planner.Note(server.GetAddress(), report)
		}
		directory.Regions, regions = directory.GetRegions()+each, nil
		for i := range uint64(parts) {
			part := region.Part{Range: region.Range{Start: binary.BigEndian.AppendUint64(nil, i<<40)}, Regions: directory.GetRegions() / parts}
			if inOrder {
				part.Regions = each
			}
			if !inOrder || i <= second {
				regions = append(regions, part)
			}
		}
		if plan := planner.Plan(directory, regions); plan != nil {
			plan.Generation++
			directory.Shards = plan
		}
		requireFit(t, directory.GetShards(), regions)
	}
	return int(directory.GetShards().GetGeneration())
}

func requireFit(t *testing.T, table *quarryv1.FeedShards, regions []region.Part) {
	for _, shard := range table.GetShards() {
		held := 0
		for _, part := range regions {
			if wire.RangeFromProto(shard.GetRange()).Contains(part.Range.Start) {
				held += int(part.Regions)
			}
		}
		require.LessOrEqual(t, held, 5_000_000)
	}
}
