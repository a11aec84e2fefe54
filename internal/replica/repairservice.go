package replica

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state"
)

// repairService holds the administrators' repairs to the map.
type repairService struct{ *Server }

func (s repairService) ResetRange(ctx context.Context, request *quarryv1.ResetRangeRequest) (*quarryv1.ResetRangeResponse, error) {
	return writeMessage(ctx, s.Server, state.ResetRange, request, new(quarryv1.ResetRangeResponse))
}
