package security

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// tenantRules is all that the holder of a limited certificate may do, as far as its role allows. Any other operation is refused.
//
// Most rules stand between a request and its answer, and a server runs them by Answer. The others are for what is never
// a whole message in memory, and say which methods of Limits its server calls instead.
var tenantRules = map[string]tenantRule{
	// A replica's codec and a gateway call CheckQueries, and Clip each region. One that has no own key is not found.
	pb.MapService_Lookup_FullMethodName:       {},
	pb.MapService_LookupStream_FullMethodName: {},
	// Bound, and Clip for each region.
	pb.MapService_Scan_FullMethodName: {},
	// Clip for each region. One that has no own key is given as removed, since it may have had some.
	pb.MapService_Watch_FullMethodName: {},
	// Narrow. A region on the border counts in full, as at the end of any range.
	pb.MapService_Size_FullMethodName:  {},
	pb.MapService_Sizes_FullMethodName: {},
	pb.MapService_Cut_FullMethodName:   {},
	// NarrowFeed for each subscription, and ScreenFeedEnd.
	OpSubscribe:                                         {},
	pb.FeedService_Subscribe_FullMethodName:             {},
	pb.FeedService_SubscribeWithPrevious_FullMethodName: {},
	// The dashboard's files, routes that each run the rule of what they call, and metrics after CheckProcess.
	OpBrowse: {},

	"/grpc.health.v1.Health/":                    {},
	"/grpc.reflection.v1.ServerReflection/":      {},
	"/grpc.reflection.v1alpha.ServerReflection/": {},

	pb.ClusterService_Status_FullMethodName:            rule(keyless[*pb.StatusRequest, *pb.StatusResponse]),
	pb.MapService_AllocateTimestamps_FullMethodName:    rule(keyless[*pb.AllocateTimestampsRequest, *pb.AllocateTimestampsResponse]),
	pb.FeedRegistryService_GetRetention_FullMethodName: rule(keyless[*pb.GetRetentionRequest, *pb.GetRetentionResponse]),
	pb.MapService_ListStores_FullMethodName:            rule(keyless[*pb.ListStoresRequest, *pb.ListStoresResponse]),

	pb.ClusterService_RecallRevocations_FullMethodName:      rule(ownCaller),
	pb.MapService_ListTenants_FullMethodName:                rule(ownTenants),
	pb.MonitorService_GetLoad_FullMethodName:                rule(ownLoad),
	pb.MonitorService_GetHeat_FullMethodName:                rule(ownHeat),
	pb.FeedRegistryService_ListFeedServers_FullMethodName:   rule(ownShards),
	pb.FeedRegistryService_ListSubscriptions_FullMethodName: rule(ownSubscriptions),
	pb.FeedRegistryService_SaveSubscription_FullMethodName:  rule(saveOwnSubscription),
	pb.FeedRegistryService_DropSubscription_FullMethodName:  rule(dropOwnSubscription),
	pb.FeedService_FeedStatus_FullMethodName:                rule(ownFeedStatus),
	pb.FeedService_Lag_FullMethodName:                       rule(ownLag),
}

// tenantRule may change the request, and the response but not what that points to, which can be the server's own.
type tenantRule struct {
	request reflect.Type
	run     func(*Limits, proto.Message, Call) (proto.Message, error)
}

// Call answers a request as for a holder without limits.
type Call = func(proto.Message) (proto.Message, error)

func rule[Request, Response proto.Message](run func(*Limits, Request, func(Request) (Response, error)) (Response, error)) tenantRule {
	return tenantRule{reflect.TypeFor[Request](), func(l *Limits, request proto.Message, call Call) (proto.Message, error) {
		return run(l, request.(Request), func(request Request) (Response, error) {
			answer, err := call(request)
			response, _ := answer.(Response)
			return response, err
		})
	}}
}

// Answer has call answer a request under its operation's rule.
func Answer[Request, Response proto.Message](l *Limits, request Request, call func(Request) (Response, error)) (Response, error) {
	if l == nil {
		return call(request)
	}
	answer, err := l.answer(request, func(request proto.Message) (proto.Message, error) { return call(request.(Request)) })
	response, _ := answer.(Response)
	return response, err
}

// Invoke is Answer for a call that fills its response in, as a gRPC client's does.
func (l *Limits) Invoke(request, response proto.Message, invoke func(request, response proto.Message) error) error {
	answer, err := Answer(l, request, func(request proto.Message) (proto.Message, error) {
		answer := response.ProtoReflect().New().Interface()
		return answer, invoke(request, answer)
	})
	if err == nil {
		proto.Merge(response, answer)
	}
	return err
}

func (l *Limits) answer(request proto.Message, call Call) (proto.Message, error) {
	for _, rule := range tenantRules {
		if rule.request != reflect.TypeOf(request) {
			continue
		}
		response, err := rule.run(l, request, call)
		if err == nil {
			err = l.CheckAnswer(response)
		}
		if err != nil {
			return nil, err
		}
		return response, nil
	}
	return nil, l.deny("that is for the whole cluster")
}

// notKeys are the fields of bytes that a tenant may be shown as they are.
var notKeys = map[protoreflect.FullName]bool{"quarry.v1.Subscription.bookmark": true, "quarry.v1.SubscriptionPart.bookmark": true}

// CheckAnswer takes every other field of bytes for a key, and refuses an answer that shows another's. So a field that is
// added after its rule was written leaks nothing.
func (l *Limits) CheckAnswer(response proto.Message) error {
	if l == nil || l.showsAll(response.ProtoReflect()) {
		return nil
	}
	return l.deny("the answer would show others")
}

func (l *Limits) showsAll(message protoreflect.Message) (all bool) {
	var shows func(protoreflect.Value) bool
	shows = func(value protoreflect.Value) (all bool) {
		all = true
		switch value := value.Interface().(type) {
		case []byte:
			return l.shows(value)
		case protoreflect.Message:
			value.Range(func(described protoreflect.FieldDescriptor, field protoreflect.Value) bool {
				all = notKeys[described.FullName()] || shows(field)
				return all
			})
		case protoreflect.Map:
			value.Range(func(_ protoreflect.MapKey, entry protoreflect.Value) bool { all = shows(entry); return all })
		case protoreflect.List:
			for i := 0; all && i < value.Len(); i++ {
				all = shows(value.Get(i))
			}
		}
		return all
	}
	return shows(protoreflect.ValueOfMessage(message))
}

func keyless[Request, Response any](_ *Limits, request Request, call func(Request) (Response, error)) (Response, error) {
	return call(request)
}

func (l *Limits) asProto() (ranges []*pb.KeyRange) {
	for _, keys := range l.ranges {
		ranges = append(ranges, wire.RangeToProto(keys))
	}
	return ranges
}

func (l *Limits) narrow(keys **pb.KeyRange) error {
	narrowed, err := l.Narrow(wire.RangeFromProto(*keys))
	if err == nil {
		*keys = wire.RangeToProto(narrowed)
	}
	return err
}

// ownCaller tells only of a name whose certificate has been shown, since the others' names are theirs.
func ownCaller(
	l *Limits, request *pb.RecallRevocationsRequest, call func(*pb.RecallRevocationsRequest) (*pb.RecallRevocationsResponse, error),
) (*pb.RecallRevocationsResponse, error) {
	if request.GetCertificate() == "" {
		return nil, l.deny("the revoked names are of others too")
	}
	return call(request)
}

// ownTenants gives each prefix a page of its own.
func ownTenants(l *Limits, request *pb.ListTenantsRequest, call func(*pb.ListTenantsRequest) (*pb.ListTenantsResponse, error)) (*pb.ListTenantsResponse, error) {
	asked, err := l.Bound(wire.RangeFromProto(request.GetRange()))
	if err != nil {
		return nil, err
	}
	first, _ := l.FirstPiece(asked)
	request.Range = wire.RangeToProto(first)
	page, err := call(request)
	if rest, more := l.FirstPiece(region.Range{Start: first.End, End: asked.End}); err == nil && len(page.GetNext()) == 0 && len(first.End) > 0 && more {
		page.Next = rest.Start
	}
	return page, err
}

// ownLoad leaves out the stores' loads, which are all tenants'.
func ownLoad(l *Limits, request *pb.GetLoadRequest, call func(*pb.GetLoadRequest) (*pb.GetLoadResponse, error)) (*pb.GetLoadResponse, error) {
	for i := range request.GetWithin() {
		if err := l.narrow(&request.Within[i]); err != nil {
			return nil, err
		}
	}
	if len(request.GetWithin()) == 0 {
		request.Within = l.asProto()
	}
	all, err := call(request)
	own := new(pb.GetLoadResponse)
	for _, hot := range all.GetRegions() {
		hot = proto.CloneOf(hot)
		hot.SplitKeys = slices.DeleteFunc(hot.GetSplitKeys(), func(key []byte) bool { return !l.has(key) })
		if !l.has(hot.GetHotKey()) {
			hot.HotKey, hot.HotKeyLoad = nil, 0
		}
		own.Regions = append(own.Regions, hot)
	}
	return own, err
}

func ownHeat(l *Limits, request *pb.GetHeatRequest, call func(*pb.GetHeatRequest) (*pb.GetHeatResponse, error)) (*pb.GetHeatResponse, error) {
	if err := l.narrow(&request.Range); err != nil {
		return nil, err
	}
	return call(request)
}

// ownShards moves the shards' borders, and so may leave some empty. It drops none, since a server stands by for the shard after its own.
func ownShards(
	l *Limits, request *pb.ListFeedServersRequest, call func(*pb.ListFeedServersRequest) (*pb.ListFeedServersResponse, error),
) (*pb.ListFeedServersResponse, error) {
	list, err := call(request)
	if err != nil {
		return nil, err
	}
	list = proto.CloneOf(list)
	for _, shard := range list.GetShards().GetShards() {
		shard.Range = &pb.KeyRange{Start: l.border(shard.GetRange().GetStart()), End: l.border(shard.GetRange().GetEnd())}
	}
	return list, nil
}

// ownSubscriptions lists those that have only own keys. A page is empty only if it is the last, since the next is asked for by its last name.
func ownSubscriptions(
	l *Limits, request *pb.ListSubscriptionsRequest, call func(*pb.ListSubscriptionsRequest) (*pb.ListSubscriptionsResponse, error),
) (*pb.ListSubscriptionsResponse, error) {
	own, limit := &pb.ListSubscriptionsResponse{More: true}, int(request.GetLimit())
	for request.Limit = 0; own.GetMore() && len(own.GetSubscriptions()) == 0; {
		page, err := call(request)
		if err != nil {
			return nil, err
		}
		for _, s := range page.GetSubscriptions() {
			if request.After = s.GetName(); l.HoldsAll(wire.KeysOf(s)) {
				own.Subscriptions = append(own.Subscriptions, s)
			}
		}
		own.More = page.GetMore()
	}
	if limit > 0 && len(own.GetSubscriptions()) > limit {
		own.Subscriptions, own.More = own.GetSubscriptions()[:limit], true
	}
	return own, nil
}

// saveOwnSubscription always names a range. The replicas save nothing to a subscription that has another, and ScreenRefusal keeps that from being told.
func saveOwnSubscription(
	l *Limits, request *pb.SaveSubscriptionRequest, call func(*pb.SaveSubscriptionRequest) (*pb.SaveSubscriptionResponse, error),
) (*pb.SaveSubscriptionResponse, error) {
	given := request.GetSubscription()
	if given == nil {
		return nil, refusal.Invalid.Because("the request has no subscription")
	}
	// The replicas check that its range and parts reach no further than those, and that a saved subscription has the same.
	if len(given.GetRanges()) > 0 {
		if !l.HoldsAll(wire.KeysOf(given)) {
			return nil, l.deny("the ranges have others")
		}
		return call(request)
	}
	if err := l.narrow(&given.Range); err != nil {
		return nil, err
	}
	for _, part := range given.GetParts() {
		if err := l.narrow(&part.Range); err != nil {
			return nil, err
		}
	}
	return call(request)
}

func dropOwnSubscription(
	l *Limits, request *pb.DropSubscriptionRequest, call func(*pb.DropSubscriptionRequest) (*pb.DropSubscriptionResponse, error),
) (*pb.DropSubscriptionResponse, error) {
	request.Within = l.asProto()
	return call(request)
}

// CheckProcess refuses the metrics of a process whose own limits have any other key. So a tenant reads only those of its own sinks.
func (l *Limits) CheckProcess(its *Limits) error {
	if !l.HoldsAll(its.Ranges()) {
		return l.deny("these metrics are of others too")
	}
	return nil
}

// ScreenRefusal takes the other range out of the refusal of a save. An earlier try's refusal can be given again from the log, so a rule cannot do that.
func (l *Limits) ScreenRefusal(err error) error {
	if l != nil && errors.Is(err, refusal.Invalid) && strings.Contains(err.Error(), " has the range ") {
		return refusal.Invalid.Because("a subscription of that name has other keys: give its range, or use another name")
	}
	return err
}

// NarrowFeed gives a request for a feed the own keys that it asks for, or refuses it.
func (l *Limits) NarrowFeed(request *pb.SubscribeRequest) error {
	if l == nil {
		return nil
	} else if !l.shows(request.GetContentsFrom()) {
		return l.deny("the contents are to go on from another")
	}
	return l.narrow(&request.Range)
}

// ScreenFeedEnd is for what a feed server tells a caller that it has let in. A revocation is then the server's own, and another
// will serve. It also drops a store's own words for history that is gone, which may be about its whole region.
func (l *Limits) ScreenFeedEnd(err error) error {
	switch {
	case errors.Is(err, refusal.ErrRevoked):
		return refusal.Unavailable.Because("this feed server has itself been turned away, since a certificate has been revoked")
	case l != nil && errors.Is(err, refusal.Expired):
		return refusal.Expired.Because("stores may have discarded some of the changes that this feed has yet to send")
	default:
		return err
	}
}

func ownFeedStatus(l *Limits, request *pb.FeedStatusRequest, call func(*pb.FeedStatusRequest) (*pb.FeedStatusResponse, error)) (*pb.FeedStatusResponse, error) {
	status, err := call(request)
	return l.clipShard(status), err
}

func (l *Limits) clipShard(status *pb.FeedStatusResponse) *pb.FeedStatusResponse {
	if status.GetShard() == nil {
		return status
	}
	status = proto.CloneOf(status)
	keys, found := l.Clip(wire.RangeFromProto(status.GetShard()))
	if status.Shard = nil; found {
		status.Shard = wire.RangeToProto(keys)
	}
	return status
}

// ownLag asks about each prefix if the request names no keys. The server leaves out the pieces of wider subscriptions.
func ownLag(l *Limits, request *pb.LagRequest, call func(*pb.LagRequest) (*pb.LagResponse, error)) (*pb.LagResponse, error) {
	asked, err := l.Bound(wire.RangeFromProto(request.GetRange()))
	if err != nil {
		return nil, err
	}
	own := new(pb.LagResponse)
	for _, keys := range l.ranges {
		if !keys.Overlaps(asked) {
			continue
		}
		all, err := call(&pb.LagRequest{Range: wire.RangeToProto(keymap.Clip(keys, asked)), Limit: wire.MaxLagRows})
		if err != nil {
			return nil, err
		}
		own.Status = l.clipShard(all.GetStatus())
		for _, holder := range all.GetHolders() {
			if held := wire.RangeFromProto(holder.GetRange()); held.Overlaps(keys) {
				own.Holders = append(own.Holders, proto.CloneOf(holder))
				own.Holders[len(own.Holders)-1].Range = wire.RangeToProto(keymap.Clip(held, keys))
			}
		}
		for _, subscriber := range all.GetSubscribers() {
			if l.Holds(wire.RangeFromProto(subscriber.GetRange())) {
				own.Subscribers = append(own.Subscribers, subscriber)
			}
		}
	}
	slices.SortStableFunc(own.Holders, func(a, b *pb.Holder) int { return cmp.Compare(a.GetResolved(), b.GetResolved()) })
	slices.SortStableFunc(own.Subscribers, func(a, b *pb.Subscriber) int {
		return cmp.Compare(b.GetAvailable()-b.GetResolved(), a.GetAvailable()-a.GetResolved())
	})
	rows := wire.LagRows(request)
	own.Holders, own.Subscribers = own.Holders[:min(rows, len(own.Holders))], own.Subscribers[:min(rows, len(own.Subscribers))]
	return own, nil
}
