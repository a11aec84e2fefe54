package replica

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
)

// storeService holds the operations on registered stores.
type storeService struct{ *Server }

func (s storeService) SetStoreLabels(ctx context.Context, request *quarryv1.SetStoreLabelsRequest) (*quarryv1.SetStoreLabelsResponse, error) {
	if err := security.PeerOf(ctx).SpeaksFor(request.GetStore()); err != nil {
		return nil, err
	}
	return writing.WriteMessage(ctx, s.writes, state.SetStoreLabels, request, new(quarryv1.SetStoreLabelsResponse))
}
