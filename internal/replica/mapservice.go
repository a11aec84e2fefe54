package replica

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
)

// mapService holds the operations on stores and counters.
type mapService struct{ *Server }

func (s mapService) RegisterStore(ctx context.Context, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	caller := security.PeerOf(ctx)
	if err := caller.SpeaksFor(request.GetStore().GetId()); err != nil {
		return nil, err
	}
	if err := hostport.CheckAdvertised(request.GetStore().GetAddress()); err != nil {
		return nil, err
	}
	request.ByAdmin = caller.Role == security.Admin
	return writing.WriteMessage(ctx, s.writes, state.RegisterStore, request, new(quarryv1.RegisterStoreResponse))
}

func (s mapService) AllocateIDs(ctx context.Context, request *quarryv1.AllocateIdsRequest) (*quarryv1.AllocateIdsResponse, error) {
	first, err := s.writes.Allocate(ctx, state.AllocateIDs, request.GetCount())
	return &quarryv1.AllocateIdsResponse{First: first}, err
}

func (s mapService) AllocateTimestamps(ctx context.Context, request *quarryv1.AllocateTimestampsRequest) (*quarryv1.AllocateTimestampsResponse, error) {
	first, err := s.writes.Allocate(ctx, state.AllocateTimestamps, request.GetCount(), request.GetSession())
	return &quarryv1.AllocateTimestampsResponse{First: first}, err
}

func (s mapService) ListStores(request *quarryv1.ListStoresRequest) *quarryv1.ListStoresResponse {
	stores, more := reading.TrimPage(s.state.ListStores(request.GetAfter(), request.GetWithRemoved(), pageLimit(request.GetLimit(), reading.StoresPerPage)))
	return &quarryv1.ListStoresResponse{Stores: stores, More: more}
}

func pageLimit(asked, most uint32) int {
	if asked == 0 {
		return int(most)
	}
	return int(min(asked, most))
}
