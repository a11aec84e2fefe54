//go:build known

package cases

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/shardplan"
)

// No shard outgrows a server's memory while 19 million regions are reported, over a minute, to a cluster whose feed servers already run.
func TestZN3_ShardsFitTheirServersWhileAMapIsLoaded(t *testing.T) { loadMap(t, 0) }

// The stores have finished.
func TestZN3_Control(t *testing.T) { loadMap(t, 20) }

func loadMap(t *testing.T, calmSeconds int) {
	const parts, each = 64, 300_000
	var planner shardplan.Planner
	var regions []region.Part
	directory := &quarryv1.ListFeedServersResponse{Shards: new(quarryv1.FeedShards)}
	for i := range 8 {
		directory.Servers = append(directory.Servers, &quarryv1.FeedServer{Address: fmt.Sprint(i), Leased: true, CaughtUp: true})
	}
	for second := range uint64(parts + calmSeconds) {
		report, err := shardplan.ReadReport(&quarryv1.RenewFeedLeaseRequest{Generation: directory.GetShards().GetGeneration()})
		require.NoError(t, err)
		for _, server := range directory.GetServers() {
			planner.Note(server.GetAddress(), report)
		}
		if second < parts {
			regions = append(regions, region.Part{Range: region.Range{Start: binary.BigEndian.AppendUint64(nil, second<<40)}, Regions: each})
			directory.Regions += each
		}
		if plan := planner.Plan(directory, regions); plan != nil {
			plan.Generation++
			directory.Shards = plan
		}
	}
	for _, shard := range directory.GetShards().GetShards() {
		held := 0
		for _, part := range regions {
			if wire.RangeFromProto(shard.GetRange()).Contains(part.Range.Start) {
				held += each
			}
		}
		require.LessOrEqual(t, held, 5_000_000)
	}
}
