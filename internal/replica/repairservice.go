package replica

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
)

// repairService holds the administrators' repairs.
type repairService struct{ *Server }

func (s repairService) ResetRange(ctx context.Context, request *quarryv1.ResetRangeRequest) (*quarryv1.ResetRangeResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.ResetRange, request, new(quarryv1.ResetRangeResponse))
}

func (s repairService) NameStores(ctx context.Context, request *quarryv1.NameStoresRequest) (*quarryv1.NameStoresResponse, error) {
	release, err := s.door.GuardNaming(ctx, request)
	if err != nil {
		return nil, err
	}
	defer release()
	return writing.WriteMessage(ctx, s.writes, state.NameStores, request, new(quarryv1.NameStoresResponse))
}

func (s repairService) RaiseFloors(ctx context.Context, request *quarryv1.RaiseFloorsRequest) (*quarryv1.RaiseFloorsResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.RaiseFloors, request, new(quarryv1.RaiseFloorsResponse))
}
