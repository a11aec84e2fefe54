package client

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Size adds up the regions that touch keys. The answer is exact at a log position that is no older
// than the call. Its cost does not depend on how many regions that is.
func (c *Client) Size(ctx context.Context, keys region.Range) (region.Size, error) {
	return decodeSize(c.sizes.do(ctx, wire.OpSize, wire.AppendRange(nil, keys)))
}

// SizeFunc is Size without the wait: done is called once with the outcome.
func (c *Client) SizeFunc(ctx context.Context, keys region.Range, done func(region.Size, error)) {
	c.sizes.start(ctx, wire.OpSize, wire.AppendRange(nil, keys), func(body []byte, err error) { done(decodeSize(body, err)) })
}

func decodeSize(body []byte, err error) (region.Size, error) {
	if err != nil {
		return region.Size{}, err
	}
	size, err := wire.DecodeSize(body)
	return size, refusal.Unavailable.If(err)
}

// Sizes is Size for up to region.MaxBatch ranges, which may overlap. All the answers are exact at the same log position.
func (c *Client) Sizes(ctx context.Context, ranges []region.Range) (sizes []region.Size, _ error) {
	request := new(quarryv1.SizesRequest)
	for _, keys := range ranges {
		request.Ranges = append(request.Ranges, wire.RangeToProto(keys))
	}
	response, err := unary(ctx, c, anyReplica, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.Sizes, request)
	for _, s := range response.GetSizes() {
		sizes = append(sizes, region.Size{
			Position: s.GetPosition(), Bytes: s.GetBytes(), Keys: s.GetKeys(), Regions: s.GetRegions(), InsideBytes: s.GetInsideBytes(), HasGaps: s.GetHasGaps(),
		})
	}
	return sizes, err
}

// Cut divides keys, at region boundaries, into n parts of nearly equal bytes, or fewer if there
// are too few regions. It also returns the log position at which the parts are exact.
func (c *Client) Cut(ctx context.Context, keys region.Range, n int) (parts []region.Part, position uint64, err error) {
	if err := wire.ValidateCut(keys, n); err != nil {
		return nil, 0, err
	}
	request := &quarryv1.CutRequest{Range: wire.RangeToProto(keys), Parts: uint32(n)}
	response, err := unary(ctx, c, anyReplica, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.Cut, request)
	for _, p := range response.GetParts() {
		parts = append(parts, region.Part{Range: wire.RangeFromProto(p.GetRange()), Bytes: p.GetBytes(), Keys: p.GetKeys(), Regions: p.GetRegions(), HasGaps: p.GetHasGaps()})
	}
	return parts, response.GetPosition(), err
}

// StoreTotals returns how much each store holds, and the log position at which that is exact.
func (c *Client) StoreTotals(ctx context.Context) (totals []region.StoreTotal, position uint64, err error) {
	response, err := unary(ctx, c, anyReplica, quarryv1.NewMapServiceClient, quarryv1.MapServiceClient.StoreTotals, &quarryv1.StoreTotalsRequest{})
	for _, t := range response.GetTotals() {
		totals = append(totals, region.StoreTotal{
			Store: t.GetStore(), LeaderBytes: t.GetLeaderBytes(), LeaderKeys: t.GetLeaderKeys(), LeaderRegions: t.GetLeaderRegions(),
			PeerBytes: t.GetPeerBytes(), PeerRegions: t.GetPeerRegions(), UnconfirmedRegions: t.GetUnconfirmedRegions(),
		})
	}
	return totals, response.GetPosition(), err
}
