package replica

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/replica/shardplan"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/writing"
)

const subscriptionsPerPage = 256

// feedRegistryService holds the operations on what is kept for feeds.
type feedRegistryService struct{ *Server }

func (s feedRegistryService) RegisterFeedServer(ctx context.Context, request *quarryv1.RegisterFeedServerRequest) (*quarryv1.RegisterFeedServerResponse, error) {
	if err := hostport.CheckAdvertised(request.GetAddress()); err != nil {
		return nil, err
	}
	return writing.WriteMessage(ctx, s.writes, state.RegisterFeedServer, request, new(quarryv1.RegisterFeedServerResponse))
}

func (s feedRegistryService) DismissFeedServer(ctx context.Context, request *quarryv1.DismissFeedServerRequest) (*quarryv1.DismissFeedServerResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.DismissFeedServer, request, new(quarryv1.DismissFeedServerResponse))
}

func (s feedRegistryService) RenewFeedLease(ctx context.Context, request *quarryv1.RenewFeedLeaseRequest) (*quarryv1.RenewFeedLeaseResponse, error) {
	if err := hostport.CheckAdvertised(request.GetAddress()); err != nil {
		return nil, err
	}
	load, err := shardplan.ReadReport(request)
	if err != nil {
		return nil, err
	}
	// Where the load lies is soft state on the leader, and stays out of the log.
	request.Writes, request.Subscriptions, request.Stretches = &quarryv1.KeyLoad{Total: s.planner.Written(request.GetAddress())}, nil, nil
	response, err := writing.WriteMessage(ctx, s.writes, state.RenewFeedLease, request, new(quarryv1.RenewFeedLeaseResponse))
	if err == nil {
		if s.planner.Note(request.GetAddress(), load); request.GetGeneration() == 0 && response.GetShard() == nil {
			s.newFeedServer.Raise()
		}
	}
	return response, err
}

func (s feedRegistryService) SaveSubscription(ctx context.Context, request *quarryv1.SaveSubscriptionRequest) (*quarryv1.SaveSubscriptionResponse, error) {
	err := security.PeerOf(ctx).CheckAgency(request, s.state.RevocationOf)
	if err != nil {
		return nil, err
	}
	if request.Caller, err = security.PeerOf(ctx).OwnerName(); err != nil {
		return nil, err
	}
	if id := request.GetClusterId(); id != 0 && id != s.node.ClusterID() {
		return nil, refusal.Invalid.Because("the checkpoint is from cluster %d, and this is %d", id, s.node.ClusterID())
	}
	request.Administrator = security.PeerOf(ctx).AdministratorName()
	return writing.WriteMessage(ctx, s.writes, state.SaveSubscription, request, new(quarryv1.SaveSubscriptionResponse))
}

// withSavedRange lets a limited subscriber leave out its subscription's range, as others may. Its saves must name one, so that
// they cannot reach another tenant's subscription.
func (s feedRegistryService) withSavedRange(save writing.Call) writing.Call {
	return func(ctx context.Context, body []byte) (proto.Message, error) {
		own := security.PeerOf(ctx).Limits
		if own == nil {
			return save(ctx, body)
		}
		request, err := reading.Decode[quarryv1.SaveSubscriptionRequest](body)
		if given := request.GetSubscription(); err == nil && given != nil && given.GetRange() == nil && feeds.FromSubscriber(request) {
			// A leader that has yet to apply the subscription's creation would not find it.
			if _, err := s.node.Barrier(ctx); err != nil {
				return nil, consensus.Refusal(err)
			}
			saved := new(quarryv1.Subscription)
			if saved.Range, saved.Ranges = s.state.SubscriptionRange(given.GetName()); saved.GetRange() == nil || !own.HoldsAll(wire.KeysOf(saved)) {
				return nil, feeds.NoSubscription(given.GetName())
			}
			if given.Range = saved.GetRange(); !feeds.TakesOver(request) {
				given.Ranges = saved.GetRanges()
			}
			body, err = proto.Marshal(request)
		}
		if err != nil {
			return nil, err
		}
		return save(ctx, body)
	}
}

func (s feedRegistryService) DropSubscription(ctx context.Context, request *quarryv1.DropSubscriptionRequest) (*quarryv1.DropSubscriptionResponse, error) {
	caller := security.PeerOf(ctx)
	var err error
	if request.Caller, err = caller.OwnerName(); err != nil {
		return nil, err
	} else if caller.Limits == nil {
		request.Within = nil
	}
	return writing.WriteMessage(ctx, s.writes, state.DropSubscription, request, new(quarryv1.DropSubscriptionResponse))
}

func (s feedRegistryService) SetRetention(ctx context.Context, request *quarryv1.SetRetentionRequest) (*quarryv1.SetRetentionResponse, error) {
	if request.GetLostPoint() != 0 {
		return nil, refusal.Invalid.Because("a lost cluster's retention point can no longer be given, since an untrue one hides changes: " +
			"start each expired feed again from its range's contents")
	}
	return writing.WriteMessage(ctx, s.writes, state.SetRetention, request, new(quarryv1.SetRetentionResponse))
}

func (s feedRegistryService) SetMaxHold(ctx context.Context, request *quarryv1.SetMaxHoldRequest) (*quarryv1.SetMaxHoldResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.SetMaxHold, request, new(quarryv1.SetMaxHoldResponse))
}

func (s feedRegistryService) ListFeedServers(_ *quarryv1.ListFeedServersRequest) *quarryv1.ListFeedServersResponse {
	return s.feedDirectory()
}

func (s feedRegistryService) ListSubscriptions(request *quarryv1.ListSubscriptionsRequest) *quarryv1.ListSubscriptionsResponse {
	list := s.state.Subscriptions
	if request.GetOnlyExpired() {
		list = s.state.ExpiredSubscriptions
	}
	page, more := reading.TrimPage(list(request.GetAfter(), pageLimit(request.GetLimit(), subscriptionsPerPage), time.Now().UnixMilli()))
	return &quarryv1.ListSubscriptionsResponse{Subscriptions: page, More: more}
}

func (s feedRegistryService) GetRetention(_ *quarryv1.GetRetentionRequest) *quarryv1.GetRetentionResponse {
	return s.state.DescribeRetention()
}
