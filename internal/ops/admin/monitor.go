package admin

import (
	"context"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
)

// leadersView passes the calls that only the leader can answer on to it, so that every replica's dashboard works. Any role may make them.
type leadersView struct{ *ownCluster }

func (l leadersView) GetLoad(ctx context.Context, request *quarryv1.GetLoadRequest, _ ...grpc.CallOption) (*quarryv1.GetLoadResponse, error) {
	if observer := l.connect(ctx); observer != nil {
		return observer.Client.Load(ctx, request)
	}
	return nil, client.ErrNotReady
}

func (l leadersView) GetHeat(ctx context.Context, request *quarryv1.GetHeatRequest, _ ...grpc.CallOption) (*quarryv1.GetHeatResponse, error) {
	if observer := l.connect(ctx); observer != nil {
		return observer.Client.Heat(ctx, request)
	}
	return nil, client.ErrNotReady
}

func (l leadersView) GetRisk(ctx context.Context, _ *quarryv1.GetRiskRequest, _ ...grpc.CallOption) (*quarryv1.GetRiskResponse, error) {
	if observer := l.connect(ctx); observer != nil {
		return observer.Client.Risk(ctx)
	}
	return nil, client.ErrNotReady
}
