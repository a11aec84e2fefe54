package replica

import (
	"context"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/replica/state"
)

const storesPerPage = 1024

// mapService holds the operations on stores and counters.
type mapService struct{ *Server }

func (s mapService) RegisterStore(ctx context.Context, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	if err := security.PeerOf(ctx).SpeaksFor(request.GetStore().GetId()); err != nil {
		return nil, err
	}
	if err := hostport.CheckAdvertised(request.GetStore().GetAddress()); err != nil {
		return nil, err
	}
	return writeMessage(ctx, s.Server, state.RegisterStore, request, new(quarryv1.RegisterStoreResponse))
}

func (s mapService) AllocateIDs(ctx context.Context, request *quarryv1.AllocateIdsRequest) (*quarryv1.AllocateIdsResponse, error) {
	first, err := s.allocate(ctx, state.AllocateIDs, request.GetCount())
	return &quarryv1.AllocateIdsResponse{First: first}, err
}

func (s mapService) AllocateTimestamps(ctx context.Context, request *quarryv1.AllocateTimestampsRequest) (*quarryv1.AllocateTimestampsResponse, error) {
	first, err := s.allocate(ctx, state.AllocateTimestamps, request.GetCount(), request.GetSession())
	return &quarryv1.AllocateTimestampsResponse{First: first}, err
}

func (s mapService) ListStores(request *quarryv1.ListStoresRequest) *quarryv1.ListStoresResponse {
	stores, more := trimPage(s.state.Stores(request.GetAfter(), 0, pageLimit(request.GetLimit(), storesPerPage)))
	return &quarryv1.ListStoresResponse{Stores: stores, More: more}
}

func pageLimit(asked, most uint32) int {
	if asked == 0 {
		return int(most)
	}
	return int(min(asked, most))
}

// trimPage ends a page of a list once it has pageBytes.
func trimPage[T proto.Message](page []T, more bool) ([]T, bool) {
	size := 0
	for i, record := range page {
		if size >= pageBytes {
			return page[:i], true
		}
		size += proto.Size(record)
	}
	return page, more
}
