package admin

import (
	"context"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
)

// leadersLoad passes the calls that only the leader can answer on to it, so that every replica's dashboard shows the load. Any role may make them.
type leadersLoad struct {
	quarryv1.MonitorServiceClient
	cluster *ownCluster
}

func (l leadersLoad) GetLoad(ctx context.Context, request *quarryv1.GetLoadRequest, _ ...grpc.CallOption) (*quarryv1.GetLoadResponse, error) {
	if observer := l.cluster.connect(ctx); observer != nil {
		return observer.Client.Load(ctx, request)
	}
	return nil, client.ErrNotReady
}

func (l leadersLoad) GetHeat(ctx context.Context, request *quarryv1.GetHeatRequest, _ ...grpc.CallOption) (*quarryv1.GetHeatResponse, error) {
	if observer := l.cluster.connect(ctx); observer != nil {
		return observer.Client.Heat(ctx, request)
	}
	return nil, client.ErrNotReady
}
