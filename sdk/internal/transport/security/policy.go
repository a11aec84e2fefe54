package security

import (
	"slices"
	"strings"

	"quarry.example/quarry/internal/transport/refusal"
)

// Operations other than gRPC methods, which go by their full names.
const (
	// OpRaft is the traffic between replicas.
	OpRaft = "replicate"
	// OpRead is any read of the map, its sizes or the cluster's state.
	OpRead = "read"
	// OpBrowse is using the dashboard or the JSON routes, whose calls are each checked as well.
	OpBrowse = "browse"
	// OpCapture is taking changes from a store.
	OpCapture = "capture"
	// OpSubscribe is taking changes from a feed server.
	OpSubscribe = "subscribe"
	// OpGateway is offering to carry other clients' requests.
	OpGateway = "serve as a gateway"
	// OpReadKeys and OpWriteKeys are for a storage node's own port.
	OpReadKeys  = "read keys"
	OpWriteKeys = "write keys"
	// OpProfile is taking a profile of a running server.
	OpProfile = "profile"
)

// policy lists who, besides administrators, may perform each operation. A row that ends in a slash
// covers the methods of a gRPC service that have no row of their own. Whatever is not listed is for
// administrators alone.
var policy = map[string][]Role{
	OpRaft:      {Replica},
	OpRead:      Roles,
	OpBrowse:    Roles,
	OpCapture:   {Feed},
	OpGateway:   {Gateway},
	OpSubscribe: {Subscriber, Feed},
	OpReadKeys:  {Store, Subscriber, Feed},
	OpWriteKeys: {Store},

	"/quarry.v1.MapService/RegisterStore":      {Store},
	"/quarry.v1.MapService/Report":             {Store, Gateway},
	"/quarry.v1.MapService/AllocateIds":        {Store, Gateway},
	"/quarry.v1.MapService/AllocateTimestamps": {Store, Feed, Gateway, Subscriber},
	"/quarry.v1.MapService/Lookup":             Roles,
	"/quarry.v1.MapService/LookupStream":       Roles,
	"/quarry.v1.MapService/Scan":               Roles,
	"/quarry.v1.MapService/Watch":              Roles,
	"/quarry.v1.MapService/ListStores":         Roles,
	"/quarry.v1.MapService/Size":               Roles,
	"/quarry.v1.MapService/Sizes":              Roles,
	"/quarry.v1.MapService/Cut":                Roles,
	"/quarry.v1.MapService/StoreTotals":        Roles,
	"/quarry.v1.MapService/ListTenants":        Roles,

	"/quarry.v1.StoreService/SetStoreLabels": {Store},
	"/quarry.v1.StoreService/ReserveRoom":    {Store},
	"/quarry.v1.StoreService/ReportStore":    {Store},
	"/quarry.v1.StoreService/ListOrders":     Roles,
	"/quarry.v1.StoreService/GetPlacement":   Roles,
	"/quarry.v1.StoreService/ListPlanners":   Roles,

	"/quarry.v1.SurveyService/AnswerSurvey": {Store},
	"/quarry.v1.SurveyService/GetPlan":      {Store},
	"/quarry.v1.SurveyService/ClaimFirst":   {Store},
	"/quarry.v1.SurveyService/GetSurvey":    Roles,

	"/quarry.v1.MonitorService/GetLoad": Roles,
	"/quarry.v1.MonitorService/GetHeat": Roles,
	"/quarry.v1.MonitorService/GetRisk": Roles,

	"/quarry.v1.ClusterService/Status":            Roles,
	"/quarry.v1.ClusterService/ListRevocations":   Roles,
	"/quarry.v1.ClusterService/RecallRevocations": Roles,

	"/quarry.v1.FeedRegistryService/RegisterFeedServer": {Feed},
	"/quarry.v1.FeedRegistryService/RenewFeedLease":     {Feed},
	"/quarry.v1.FeedRegistryService/DismissFeedServer":  {Feed},
	"/quarry.v1.FeedRegistryService/ListFeedServers":    Roles,
	"/quarry.v1.FeedRegistryService/SaveSubscription":   {Subscriber, Feed},
	"/quarry.v1.FeedRegistryService/DropSubscription":   {Subscriber},
	"/quarry.v1.FeedRegistryService/ListSubscriptions":  Roles,
	"/quarry.v1.FeedRegistryService/GetRetention":       Roles,

	"/quarry.v1.FeedService/Subscribe":             {Subscriber, Feed},
	"/quarry.v1.FeedService/SubscribeWithPrevious": {Subscriber, Feed},
	"/quarry.v1.FeedService/FeedStatus":            Roles,
	"/quarry.v1.FeedService/Lag":                   Roles,

	"/quarry.v1.FeedRelayService/RelayScan": {Feed},

	"/quarry.v1.SimStoreService/Put":    {Store},
	"/quarry.v1.SimStoreService/Delete": {Store},
	"/quarry.v1.SimHostService/":        {Store},

	"/grpc.health.v1.Health/":                    Roles,
	"/grpc.reflection.v1.ServerReflection/":      Roles,
	"/grpc.reflection.v1alpha.ServerReflection/": Roles,
}

// May says why the holder may not perform operation, if it may not.
func (id Identity) May(operation string) error {
	allowed, _ := rowOf(policy, operation)
	if id.unchecked || id.Role == Admin || slices.Contains(allowed, id.Role) {
		if _, ruled := rowOf(tenantRules, operation); id.Limits != nil && !ruled {
			return id.Limits.deny(operation + " is for the whole cluster")
		}
		return nil
	}
	if id.unvetted != nil {
		return id.unvetted
	} else if id.revoked {
		return refusal.Revoked(id.name)
	}
	if !slices.Contains(allowed, Admin) {
		allowed = append(slices.Clone(allowed), Admin)
	}
	return refusal.Denied.Because("%s takes one of the roles %v, and this is %s", operation, allowed, id)
}

func rowOf[Row any](table map[string]Row, operation string) (row Row, listed bool) {
	if row, listed = table[operation]; !listed {
		row, listed = table[operation[:strings.LastIndexByte(operation, '/')+1]]
	}
	return row, listed
}
