package replica

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
)

// repairService holds the administrators' repairs to the map.
type repairService struct{ *Server }

func (s repairService) ResetRange(ctx context.Context, request *quarryv1.ResetRangeRequest) (*quarryv1.ResetRangeResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.ResetRange, request, new(quarryv1.ResetRangeResponse))
}
