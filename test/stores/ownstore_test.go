package stores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestAStoreMakesNoCallInAnothersName(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	conn, err := dial.GRPC(c.Replicas[0].Addr, c.Holder(security.Store).TLS, security.Replica, grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	require.NoError(t, err)
	defer conn.Close()
	for method, request := range map[string]proto.Message{
		pb.MapService_RegisterStore_FullMethodName:    &pb.RegisterStoreRequest{Store: &pb.Store{Id: 2}},
		pb.StoreService_SetStoreLabels_FullMethodName: &pb.SetStoreLabelsRequest{Store: 2},
		pb.StoreService_ReportStore_FullMethodName:    &pb.ReportStoreRequest{Store: 2},
		pb.SurveyService_AnswerSurvey_FullMethodName:  &pb.AnswerSurveyRequest{Store: 2},
		pb.SurveyService_ClaimFirst_FullMethodName:    &pb.ClaimFirstRequest{Store: 2},
		pb.SurveyService_GetPlan_FullMethodName:       &pb.GetPlanRequest{Store: 2},
	} {
		require.ErrorContains(t, conn.Invoke(t.Context(), method, request, new(emptypb.Empty)), "cannot speak for store 2", method)
	}
	link := framed.Dial(t.Context(), framed.Target{Address: c.Replicas[0].Addr}, framed.Options{TLS: c.Holder(security.Store).TLS})
	require.ErrorContains(t, link.Ask(t.Context(), wire.OpReportStore, &pb.ReportStoreRequest{Store: 2}, new(emptypb.Empty)), "cannot speak for store 2")
	require.Eventually(t, func() bool {
		_, err := pb.NewSurveyServiceClient(conn).GetPlan(t.Context(), &pb.GetPlanRequest{Store: 1})
		return err == nil
	}, harness.Patience, 10*time.Millisecond)
}
