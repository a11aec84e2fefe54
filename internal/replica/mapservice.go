package replica

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
)

// mapService holds the operations on stores and counters.
type mapService struct{ *Server }

func (s mapService) RegisterStore(ctx context.Context, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	if err := hostport.CheckAdvertised(request.GetStore().GetAddress()); err != nil {
		return nil, err
	}
	if folder := request.GetFolder(); folder != nil {
		// Older tables do not know their kin.
		if s.state.Version() <= state.LastLegacy {
			return nil, refusal.NotReady.Because("the replicas cannot keep a folder's marks until all of them have been upgraded")
		}
		folder.Foreign = folder.GetClusterId() != 0 && folder.GetClusterId() != s.node.ClusterID()
		if err := s.door.Admit(ctx, request.GetStore().GetId(), folder); err != nil {
			return nil, err
		}
	}
	release, err := s.door.GuardRegistration(ctx, request)
	if err != nil {
		return nil, err
	}
	defer release()
	return writing.WriteMessage(ctx, s.writes, state.RegisterStore, request, new(quarryv1.RegisterStoreResponse))
}

func (s mapService) AllocateIDs(ctx context.Context, request *quarryv1.AllocateIdsRequest) (*quarryv1.AllocateIdsResponse, error) {
	first, err := s.writes.Allocate(ctx, state.AllocateIDs, request.GetCount())
	return &quarryv1.AllocateIdsResponse{First: first}, err
}

func (s mapService) AllocateTimestamps(ctx context.Context, request *quarryv1.AllocateTimestampsRequest) (*quarryv1.AllocateTimestampsResponse, error) {
	numbers := []uint64{request.GetCount(), request.GetSession()}
	if mark := request.GetMark(); mark != nil {
		numbers = append(numbers, mark.GetRegistration(), mark.GetSaves())
		if request.NewestClaim != nil {
			numbers = append(numbers, request.GetNewestClaim())
		}
	}
	first, err := s.timestamps.Allocate(ctx, numbers...)
	if err == nil && first == 0 && request.GetCount() > 0 {
		err = refusal.ErrClosed
	}
	return &quarryv1.AllocateTimestampsResponse{First: first}, err
}

func (s mapService) ListStores(request *quarryv1.ListStoresRequest) (*quarryv1.ListStoresResponse, error) {
	if request.GetWithRemoved_5() {
		return nil, refusal.Invalid.Because("this program is built on Quarry v0.5.0, which is too old to work with these replicas: build it anew with their release")
	}
	stores, more := reading.TrimPage(s.state.ListStores(request.GetAfter(), request.GetWithRemoved(), pageLimit(request.GetLimit(), reading.StoresPerPage)))
	response := &quarryv1.ListStoresResponse{Stores: stores, More: more, Closure: s.state.Closure()}
	if store := request.GetRollFor(); store != 0 {
		response.Roll = s.state.Roll(s.node.ClusterID(), store)
	}
	if roll := response.GetRoll(); roll != nil {
		for _, member := range s.node.Status().Members {
			roll.Replicas = append(roll.Replicas, member.Address)
		}
	}
	return response, nil
}

func pageLimit(asked, most uint32) int {
	if asked == 0 {
		return int(most)
	}
	return int(min(asked, most))
}
