package replica

import (
	"context"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

const storesPerPage = 1024

// mapService is the gRPC face of the map.
type mapService struct {
	quarryv1.UnimplementedMapServiceServer
	*Server
}

func (s mapService) RegisterStore(ctx context.Context, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	if err := security.PeerOf(ctx).SpeaksFor(request.GetStore().GetId()); err != nil {
		return nil, err
	}
	if err := hostport.CheckAdvertised(request.GetStore().GetAddress()); err != nil {
		return nil, err
	}
	return writeMessage(ctx, s.Server, state.RegisterStore, request, new(quarryv1.RegisterStoreResponse))
}

func (s mapService) AllocateIds(ctx context.Context, request *quarryv1.AllocateIdsRequest) (*quarryv1.AllocateIdsResponse, error) { //nolint:revive // protoc chose the name
	first, err := s.allocate(ctx, state.AllocateIDs, request.GetCount())
	return &quarryv1.AllocateIdsResponse{First: first}, err
}

func (s mapService) AllocateTimestamps(ctx context.Context, request *quarryv1.AllocateTimestampsRequest) (*quarryv1.AllocateTimestampsResponse, error) {
	first, err := s.allocate(ctx, state.AllocateTimestamps, request.GetCount())
	return &quarryv1.AllocateTimestampsResponse{First: first}, err
}

func (s mapService) Lookup(ctx context.Context, request *quarryv1.LookupRequest) (*quarryv1.LookupResponse, error) {
	if _, err := s.barrier(ctx); err != nil {
		return nil, err
	}
	return s.answerLookup(request)
}

// answerLookup is for a request that has passed the barrier.
func (s mapService) answerLookup(request *quarryv1.LookupRequest) (*quarryv1.LookupResponse, error) {
	queries := make([]region.Query, len(request.GetQueries()))
	for i, q := range request.GetQueries() {
		if q.GetBy() == nil {
			return nil, refusal.Invalid.Because("query %d names nothing: set its key, before_key or id", i)
		}
		queries[i] = wire.QueryFromProto(q)
	}
	response := new(quarryv1.LookupResponse)
	err := s.lookup(queries, func(span *region.Span) {
		found := new(quarryv1.Span)
		if span != nil {
			found = wire.SpanToProto(owned(span))
		}
		response.Spans = append(response.Spans, found)
	})
	if !wire.SmallLookup(len(queries), 0) && proto.Size(response) > region.MaxMessageBytes {
		return nil, errLongAnswer
	}
	return response, err
}

func (s mapService) Scan(ctx context.Context, request *quarryv1.ScanRequest) (*quarryv1.ScanResponse, error) {
	if _, err := s.barrier(ctx); err != nil {
		return nil, err
	}
	var spans []*quarryv1.Span
	next, err := s.scan(request, func(span *region.Span) { spans = append(spans, wire.SpanToProto(owned(span))) })
	return &quarryv1.ScanResponse{Spans: spans, Next: next}, err
}

func (s mapService) ListStores(ctx context.Context, request *quarryv1.ListStoresRequest) (*quarryv1.ListStoresResponse, error) {
	if _, err := s.barrier(ctx); err != nil {
		return nil, err
	}
	stores, more := s.state.Stores(request.GetAfter(), 0, pageLimit(request.GetLimit(), storesPerPage))
	return &quarryv1.ListStoresResponse{Stores: stores, More: more}, nil
}

func pageLimit(asked, most uint32) int {
	if asked == 0 {
		return int(most)
	}
	return int(min(asked, most))
}

func (s mapService) Size(ctx context.Context, request *quarryv1.SizeRequest) (*quarryv1.SizeResponse, error) {
	position, err := s.barrier(ctx)
	if err != nil {
		return nil, err
	}
	size, err := s.size(ctx, position, wire.RangeFromProto(request.GetRange()))
	return &quarryv1.SizeResponse{
		Position: size.Position, Bytes: size.Bytes, Keys: size.Keys, Regions: size.Regions, InsideBytes: size.InsideBytes, HasGaps: size.HasGaps,
	}, err
}

func (s mapService) Cut(ctx context.Context, request *quarryv1.CutRequest) (*quarryv1.CutResponse, error) {
	keys := wire.RangeFromProto(request.GetRange())
	if err := wire.ValidateCut(keys, int(request.GetParts())); err != nil {
		return nil, err
	}
	position, err := s.barrier(ctx)
	if err != nil {
		return nil, err
	}
	parts, position, err := s.state.Map.Cut(ctx, position, keys, int(request.GetParts()))
	response := &quarryv1.CutResponse{Position: position}
	for _, p := range parts {
		response.Parts = append(response.Parts, &quarryv1.Part{Range: wire.RangeToProto(p.Range), Bytes: p.Bytes, Keys: p.Keys, Regions: p.Regions})
	}
	// gRPC's own refusal of an answer that clients will not take would invite a retry.
	if proto.Size(response) > 2*region.MaxMessageBytes {
		return nil, refusal.Invalid.Because("the keys of %d parts are too long for one answer: ask for fewer", len(parts))
	}
	return response, refused(err)
}

func (s mapService) StoreTotals(ctx context.Context, _ *quarryv1.StoreTotalsRequest) (*quarryv1.StoreTotalsResponse, error) {
	position, err := s.barrier(ctx)
	if err != nil {
		return nil, err
	}
	totals, position, err := s.state.Map.StoreTotals(ctx, position)
	response := &quarryv1.StoreTotalsResponse{Position: position}
	for _, t := range totals {
		response.Totals = append(response.Totals, &quarryv1.StoreTotal{
			Store: t.Store, LeaderBytes: t.LeaderBytes, LeaderKeys: t.LeaderKeys, LeaderRegions: t.LeaderRegions,
			PeerBytes: t.PeerBytes, PeerRegions: t.PeerRegions,
		})
	}
	return response, refused(err)
}
