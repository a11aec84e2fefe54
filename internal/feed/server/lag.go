package server

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/capture"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// FeedStatus implements quarryv1.FeedServiceServer.
func (s *Server) FeedStatus(context.Context, *quarryv1.FeedStatusRequest) (*quarryv1.FeedStatusResponse, error) {
	usage := s.log.Usage()
	status := &quarryv1.FeedStatusResponse{
		Address: s.Address(), ClusterId: s.cluster.ClusterID(), Started: uint64(s.started),
		LogAfter: uint64(usage.Base), LogMemoryBytes: uint64(usage.MemoryBytes), LogDiskBytes: uint64(usage.DiskBytes),
	}
	s.Describe(status)
	s.source.Describe(status)
	return status, nil
}

// Lag implements quarryv1.FeedServiceServer.
func (s *Server) Lag(ctx context.Context, request *quarryv1.LagRequest) (*quarryv1.LagResponse, error) {
	keys := wire.RangeFromProto(request.GetRange())
	if err := keys.Validate(); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	limit := wire.LagRows(request)
	status, _ := s.FeedStatus(ctx, nil) // It cannot fail.
	response := &quarryv1.LagResponse{Status: status, Subscribers: s.sessions.Slowest(keys, limit, s.shownTo(ctx))}
	// A stuck capture would not answer.
	if response.GetStatus().GetGivingWay() {
		return response, nil
	}
	holders := s.source.Capture.Holders(keys, limit)
	s.blameGaps(ctx, holders)
	for _, holder := range holders {
		response.Holders = append(response.Holders, &quarryv1.Holder{
			Range: wire.RangeToProto(holder.Keys), Resolved: uint64(holder.Resolved), Store: holder.Store,
			Cause: holder.Cause.String(), Transaction: holder.Txn, OvertakenMillis: s.source.Sightings.Overtaken(holder.Resolved),
		})
	}
	return response, nil
}

// blameGaps asks the map about the keys that are between stores. Those in a gap wait for a report, whatever the
// stores say of them, and the capture cannot tell: it hears of regions, but not of what is left of those that they replace.
// If the replicas do not answer soon, the causes stay as the stores give them.
func (s *Server) blameGaps(ctx context.Context, holders []frontier.Holder) {
	var asked []*frontier.Holder
	var queries []region.Query
	for i := range holders {
		if h := &holders[i]; h.Cause == frontier.InTransit || h.Cause == frontier.Disputed {
			asked, queries = append(asked, h), append(queries, capture.FirstKey(h.Keys))
		}
	}
	if len(asked) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeouts.Detour)
	defer cancel()
	spans, _ := s.cluster.Lookup(ctx, queries)
	for i, span := range spans {
		if h := asked[i]; span.Range.Overlaps(h.Keys) {
			// The cause is known only as far as the span goes.
			if h.Keys = keymap.Clip(h.Keys, span.Range); span.IsGap() {
				h.Cause = frontier.Replaced
			}
		}
	}
}
