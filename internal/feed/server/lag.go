package server

import (
	"cmp"
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	defaultLagLimit = 10
	maxLagLimit     = 1000
)

// FeedStatus implements quarryv1.FeedServiceServer.
func (s *Server) FeedStatus(context.Context, *quarryv1.FeedStatusRequest) (*quarryv1.FeedStatusResponse, error) {
	usage := s.log.Usage()
	status := &quarryv1.FeedStatusResponse{
		Address: s.Address(), ClusterId: s.cluster.ClusterID(), Started: uint64(s.started),
		LogAfter: uint64(usage.Base), LogMemoryBytes: uint64(usage.MemoryBytes), LogDiskBytes: uint64(usage.DiskBytes),
		Subscribers: uint32(s.subscriberCount.Load()), SentBytes: s.sentBytes.Load(), HistoryReads: s.past.reads.Load(),
	}
	status.ImportedRanges = uint32(s.passedOn.Load())
	s.source.describe(status)
	return status, nil
}

// Lag implements quarryv1.FeedServiceServer.
func (s *Server) Lag(ctx context.Context, request *quarryv1.LagRequest) (*quarryv1.LagResponse, error) {
	keys := wire.RangeFromProto(request.GetRange())
	if err := keys.Validate(); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	limit := int(min(cmp.Or(request.GetLimit(), defaultLagLimit), maxLagLimit))
	status, _ := s.FeedStatus(ctx, nil) // It cannot fail.
	response := &quarryv1.LagResponse{Status: status, Subscribers: s.slowest(keys, limit)}
	// A stuck capture would not answer.
	if response.GetStatus().GetGivingWay() {
		return response, nil
	}
	for _, holder := range s.source.capture.Holders(keys, limit) {
		response.Holders = append(response.Holders, &quarryv1.Holder{
			Range: wire.RangeToProto(holder.Keys), Resolved: uint64(holder.Resolved), Store: holder.Store,
			Cause: holder.Cause.String(), Transaction: holder.Txn, OvertakenMillis: s.source.sightings.overtaken(holder.Resolved),
		})
	}
	return response, nil
}
