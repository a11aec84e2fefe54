package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
)

// A follower cannot add to the log, so what it calls invalid has not been through it.
func TestAnInvalidCommandIsRefusedWithoutTheLog(t *testing.T) {
	s := newStore(t, 3)
	conn, err := dial.GRPC(s.cluster.Endpoints[(s.cluster.Leader()+1)%3], nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	long := strings.Repeat("x", 500<<10)
	for method, request := range map[string]proto.Message{
		pb.MapService_AllocateIds_FullMethodName:               &pb.AllocateIdsRequest{},
		pb.MapService_AllocateTimestamps_FullMethodName:        &pb.AllocateTimestampsRequest{Count: region.MaxTimestamps + 1},
		pb.MapService_RegisterStore_FullMethodName:             &pb.RegisterStoreRequest{Store: &pb.Store{Id: 9, Address: "a:1", Labels: map[string]string{"a": long}}},
		pb.StoreService_SetStoreLabels_FullMethodName:          &pb.SetStoreLabelsRequest{Store: 1, Labels: map[string]string{"a": long}},
		pb.StoreService_ReportStore_FullMethodName:             &pb.ReportStoreRequest{Store: 1, AvailableBytes: 1},
		pb.StoreService_AddOrders_FullMethodName:               &pb.AddOrdersRequest{Orders: make([]*pb.Order, 100_000)},
		pb.FeedRegistryService_SaveSubscription_FullMethodName: &pb.SaveSubscriptionRequest{Subscription: &pb.Subscription{Name: long}},
		pb.RepairService_ResetRange_FullMethodName:             &pb.ResetRangeRequest{},
	} {
		err := conn.Invoke(t.Context(), method, request, new(pb.StatusResponse))
		require.Equal(t, codes.InvalidArgument, status.Code(err), "%s: %v", method, err)
	}
}
