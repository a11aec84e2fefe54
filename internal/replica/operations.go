package replica

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// operation is one thing that a client can ask, on any transport. It has one of read, call and stream.
type operation struct {
	// method is the gRPC name, under which package security lists the roles that may call it.
	method string
	// frame is its op in the framed protocol, if it has one.
	frame wire.Op
	// maxBytes is the longest request, which is checked before the request is received.
	maxBytes int
	// writes marks the connection as a store's, which keeps its place when there are too many.
	writes bool
	// storesRequest is derived from method, so that no row can leave it out.
	storesRequest protoreflect.MessageType
	// audited is derived too, and describes the method if its calls are administrative.
	audited protoreflect.MethodDescriptor

	read reading.Open
	// call answers outside the read budget.
	call func(context.Context, []byte) (proto.Message, error)
	// stream serves a call of many requests or responses.
	stream func(context.Context, *caller, exchange) error
}

// readBytes is room for a range of the longest keys, twice over.
const readBytes = 4 * region.MaxKeyBytes

// listOperations is the whole of what a replica serves.
func (s *Server) listOperations() []operation {
	const longest, command = region.MaxMessageBytes, framedserver.LargeBytes
	maps, feeds, cluster, repair := mapService{Server: s}, feedRegistryService{s}, clusterService{s}, repairService{s}
	stores, surveys := newStoreService(s), surveyService{s}
	observed := monitorService{stores}
	return []operation{
		{method: pb.MapService_Report_FullMethodName, frame: wire.OpReport, maxBytes: longest, writes: true, stream: maps.reportStream},
		{method: pb.MapService_RegisterStore_FullMethodName, maxBytes: command, writes: true, call: call(maps.RegisterStore)},
		{method: pb.MapService_AllocateIds_FullMethodName, frame: wire.OpIDs, maxBytes: command, writes: true, call: call(maps.AllocateIDs)},
		{method: pb.MapService_AllocateTimestamps_FullMethodName, frame: wire.OpTimestamps, maxBytes: command, writes: true, call: call(maps.AllocateTimestamps)},

		{method: pb.MapService_Lookup_FullMethodName, frame: wire.OpLookup, maxBytes: longest, read: s.reads.Lookup},
		{method: pb.MapService_LookupStream_FullMethodName, maxBytes: longest, stream: readStream(s.reads.Lookup)},
		{method: pb.MapService_Scan_FullMethodName, frame: wire.OpScan, maxBytes: readBytes, read: s.reads.Scan},
		{method: pb.MapService_Size_FullMethodName, frame: wire.OpSize, maxBytes: readBytes, read: s.reads.Size},
		{method: pb.MapService_Sizes_FullMethodName, maxBytes: longest, read: s.reads.ManySizes},
		{method: pb.MapService_Cut_FullMethodName, maxBytes: readBytes, read: s.reads.Cut},
		{method: pb.MapService_StoreTotals_FullMethodName, maxBytes: readBytes, read: s.reads.StoreTotals},
		{method: pb.MapService_ListTenants_FullMethodName, maxBytes: readBytes, read: s.reads.Tenants},
		{method: pb.MapService_ListStores_FullMethodName, maxBytes: readBytes, read: reading.Try(maps.ListStores)},
		{method: pb.MapService_Watch_FullMethodName, maxBytes: readBytes, stream: watch},

		{method: pb.FeedRegistryService_RegisterFeedServer_FullMethodName, maxBytes: command, writes: true, call: call(feeds.RegisterFeedServer)},
		{method: pb.FeedRegistryService_RenewFeedLease_FullMethodName, maxBytes: longest, writes: true, call: call(feeds.RenewFeedLease)},
		{method: pb.FeedRegistryService_DismissFeedServer_FullMethodName, maxBytes: command, call: call(feeds.DismissFeedServer)},
		{method: pb.FeedRegistryService_SaveSubscription_FullMethodName, maxBytes: command, call: feeds.withSavedRange(call(feeds.SaveSubscription))},
		{method: pb.FeedRegistryService_DropSubscription_FullMethodName, maxBytes: command, call: call(feeds.DropSubscription)},
		{method: pb.FeedRegistryService_SetRetention_FullMethodName, maxBytes: command, call: call(feeds.SetRetention)},
		{method: pb.FeedRegistryService_SetMaxHold_FullMethodName, maxBytes: readBytes, call: call(feeds.SetMaxHold)},
		{method: pb.FeedRegistryService_ListFeedServers_FullMethodName, frame: wire.OpFeedServers, maxBytes: readBytes, read: reading.Small(reading.List(feeds.ListFeedServers))},
		{method: pb.FeedRegistryService_ListSubscriptions_FullMethodName, maxBytes: readBytes, read: reading.List(feeds.ListSubscriptions)},
		{method: pb.FeedRegistryService_GetRetention_FullMethodName, maxBytes: readBytes, read: reading.Small(reading.List(feeds.GetRetention))},

		{method: pb.StoreService_SetStoreLabels_FullMethodName, maxBytes: command, call: call(stores.SetStoreLabels)},
		{method: pb.StoreService_ReportStore_FullMethodName, frame: wire.OpReportStore, maxBytes: command, writes: true, call: call(observed.ReportStore)},
		{method: pb.StoreService_DrainStore_FullMethodName, maxBytes: command, call: call(stores.DrainStore)},
		{method: pb.StoreService_RemoveStore_FullMethodName, maxBytes: command, call: call(stores.RemoveStore)},
		{method: pb.StoreService_AddOrders_FullMethodName, maxBytes: command, call: call(stores.AddOrders)},
		{method: pb.StoreService_CancelOrder_FullMethodName, maxBytes: command, call: call(stores.CancelOrder)},
		{method: pb.StoreService_ReserveRoom_FullMethodName, maxBytes: readBytes, writes: true, call: call(stores.ReserveRoom)},
		{method: pb.StoreService_ListOrders_FullMethodName, maxBytes: readBytes, read: reading.List(stores.ListOrders)},
		{method: pb.StoreService_CordonStore_FullMethodName, maxBytes: readBytes, call: call(stores.CordonStore)},
		{method: pb.StoreService_SaveRule_FullMethodName, maxBytes: readBytes, call: call(stores.SaveRule)},
		{method: pb.StoreService_DropRule_FullMethodName, maxBytes: readBytes, call: call(stores.DropRule)},
		{method: pb.StoreService_SavePlannerSettings_FullMethodName, maxBytes: readBytes, call: call(stores.SavePlannerSettings)},
		{method: pb.StoreService_RenewPlannerLease_FullMethodName, maxBytes: readBytes, writes: true, call: call(stores.RenewPlannerLease)},
		{method: pb.StoreService_GetPlacement_FullMethodName, maxBytes: readBytes, read: reading.List(stores.GetPlacement)},
		{method: pb.StoreService_ListPlanners_FullMethodName, maxBytes: readBytes, read: reading.Small(reading.List(stores.ListPlanners))},

		{method: pb.MonitorService_GetLoad_FullMethodName, maxBytes: readBytes, read: reading.Try(observed.GetLoad)},
		{method: pb.MonitorService_GetHeat_FullMethodName, maxBytes: readBytes, read: reading.Try(observed.GetHeat)},
		{method: pb.MonitorService_GetRisk_FullMethodName, maxBytes: readBytes, read: reading.Try(observed.GetRisk)},

		{method: pb.SurveyService_BeginSurvey_FullMethodName, maxBytes: readBytes, call: call(surveys.BeginSurvey)},
		{method: pb.SurveyService_GetSurvey_FullMethodName, maxBytes: readBytes, call: call(surveys.GetSurvey)},
		{method: pb.SurveyService_FinishSurvey_FullMethodName, maxBytes: readBytes, call: call(surveys.FinishSurvey)},
		{method: pb.SurveyService_AbandonSurvey_FullMethodName, maxBytes: readBytes, call: call(surveys.AbandonSurvey)},
		{method: pb.SurveyService_AnswerSurvey_FullMethodName, maxBytes: command, writes: true, call: surveys.answerSurvey()},
		{method: pb.SurveyService_GetPlan_FullMethodName, maxBytes: readBytes, read: reading.List(surveys.GetPlan)},
		{method: pb.SurveyService_ClaimFirst_FullMethodName, maxBytes: readBytes, writes: true, call: call(surveys.ClaimFirst)},

		{method: pb.RepairService_ResetRange_FullMethodName, maxBytes: command, call: call(repair.ResetRange)},
		{method: pb.RepairService_NameStores_FullMethodName, maxBytes: command, call: call(repair.NameStores)},
		{method: pb.RepairService_RaiseFloors_FullMethodName, maxBytes: command, call: call(repair.RaiseFloors)},

		{method: pb.ClusterService_Status_FullMethodName, frame: wire.OpStatus, maxBytes: readBytes, call: call(cluster.Status)},
		{method: pb.ClusterService_Init_FullMethodName, maxBytes: command, call: call(cluster.Init)},
		{method: pb.ClusterService_AddMember_FullMethodName, maxBytes: command, call: s.writes.ChangingMembers(call(cluster.AddMember))},
		{method: pb.ClusterService_MoveMember_FullMethodName, maxBytes: command, call: s.writes.ChangingMembers(call(cluster.MoveMember))},
		{method: pb.ClusterService_RemoveMember_FullMethodName, maxBytes: command, call: s.writes.ChangingMembers(call(cluster.RemoveMember))},
		{method: pb.ClusterService_Vouch_FullMethodName, maxBytes: command, call: call(cluster.Vouch)},
		{method: pb.ClusterService_TransferLeader_FullMethodName, maxBytes: command, call: s.writes.ChangingMembers(call(cluster.TransferLeader))},
		{method: pb.ClusterService_Backup_FullMethodName, maxBytes: readBytes, stream: cluster.backup},
		{method: pb.ClusterService_ConfirmBackup_FullMethodName, maxBytes: command, call: call(cluster.ConfirmBackup)},
		{method: pb.ClusterService_Revoke_FullMethodName, maxBytes: readBytes, call: call(cluster.Revoke)},
		{method: pb.ClusterService_ListRevocations_FullMethodName, frame: wire.OpRevocations, maxBytes: readBytes, read: reading.Small(reading.List(s.state.Revocations))},
		{method: pb.ClusterService_RecallRevocations_FullMethodName, maxBytes: readBytes, call: call(cluster.RecallRevocations)},
	}
}

// services are the gRPC services whose methods the operations are.
var services = []*grpc.ServiceDesc{
	&pb.MapService_ServiceDesc, &pb.FeedRegistryService_ServiceDesc, &pb.StoreService_ServiceDesc, &pb.RepairService_ServiceDesc, &pb.ClusterService_ServiceDesc,
	&pb.SurveyService_ServiceDesc, &pb.MonitorService_ServiceDesc,
}

func (o *operation) checkLength(length int) error {
	if length > o.maxBytes {
		return refusal.Invalid.Because("a request of %d bytes is past the limit of %d: it is longer than any valid one of its kind", length, o.maxBytes)
	}
	return nil
}

// call makes an operation's call of a function from request to response.
func call[T any, Request reading.Message[T], Response proto.Message](
	answer func(context.Context, Request) (Response, error),
) func(context.Context, []byte) (proto.Message, error) {
	return func(ctx context.Context, body []byte) (proto.Message, error) {
		request, err := reading.Decode[T, Request](body)
		if err != nil {
			return nil, err
		}
		return security.Answer(security.PeerOf(ctx).Limits, request, func(request Request) (Response, error) { return answer(ctx, request) })
	}
}
