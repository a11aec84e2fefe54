package admin

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
)

// leadersView passes the calls that only the leader can answer on to it, so that every replica's dashboard works. Any role may make them.
type leadersView struct{ *ownCluster }

// askLeader calls with the replica's own certificate, so it keeps to the HTTP caller's limits itself.
func askLeader[Request, Response proto.Message](
	ctx context.Context, l leadersView, method string, request Request, ask func(*client.Client, context.Context, Request) (Response, error),
) (Response, error) {
	response, err := security.Answer(security.PeerOf(ctx).Limits, request, func(request Request) (none Response, _ error) {
		if observer := l.connect(ctx); observer != nil {
			return ask(observer.Client, ctx, request)
		}
		return none, client.ErrNotReady
	})
	return response, security.LogIfDenied(ctx, method, err)
}

func (l leadersView) GetLoad(ctx context.Context, request *quarryv1.GetLoadRequest, _ ...grpc.CallOption) (*quarryv1.GetLoadResponse, error) {
	return askLeader(ctx, l, quarryv1.MonitorService_GetLoad_FullMethodName, request, (*client.Client).Load)
}

func (l leadersView) GetHeat(ctx context.Context, request *quarryv1.GetHeatRequest, _ ...grpc.CallOption) (*quarryv1.GetHeatResponse, error) {
	return askLeader(ctx, l, quarryv1.MonitorService_GetHeat_FullMethodName, request, (*client.Client).Heat)
}

func (l leadersView) GetRisk(ctx context.Context, request *quarryv1.GetRiskRequest, _ ...grpc.CallOption) (*quarryv1.GetRiskResponse, error) {
	return askLeader(ctx, l, quarryv1.MonitorService_GetRisk_FullMethodName, request, func(c *client.Client, ctx context.Context, _ *quarryv1.GetRiskRequest) (*quarryv1.GetRiskResponse, error) {
		return c.Risk(ctx)
	})
}
