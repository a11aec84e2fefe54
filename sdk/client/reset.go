package client

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// ResetRange makes the map forget keys, so that their true owners get back in with their next
// reports after a wrong one has shut them out. It is for administrators.
//
// Every region that touches keys leaves the map whole, and the gaps beside them lose their floors.
// It returns the range that this made a gap, and how many regions were there. A large range is reset
// in steps, so after an error those describe the part that is done; calling again is harmless.
// Until the owners have reported, a late report can bring back an older epoch.
func (c *Client) ResetRange(ctx context.Context, keys region.Range) (reset region.Range, regions uint64, err error) {
	for first := true; ; first = false {
		request := &quarryv1.ResetRangeRequest{Range: wire.RangeToProto(keys)}
		response, err := unary(ctx, c, leaderOnly, quarryv1.NewRepairServiceClient, quarryv1.RepairServiceClient.ResetRange, request)
		if err != nil {
			return reset, regions, err
		}
		if first {
			reset.Start = response.GetRange().GetStart()
		}
		reset.End, regions = response.GetRange().GetEnd(), regions+response.GetRegions()
		if !response.GetMore() {
			return reset, regions, nil
		}
		keys.Start = reset.End
	}
}
