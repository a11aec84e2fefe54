package state

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/shard"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/planning"
	"quarry.example/quarry/server/internal/replica/state/rules"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// Screen refuses a request that is invalid whatever the state, so that it need not enter the log. Applying does not rely on it.
func Screen(request proto.Message) (err error) {
	switch r := request.(type) {
	case *quarryv1.RegisterStoreRequest:
		err = cmp.Or(stores.ValidateID(r.GetStore().GetId()), rules.ValidateLabels(r.GetStore().GetLabels()), rules.ValidateAddress(Newest, r.GetStore().GetAddress()))
	case *quarryv1.SetStoreLabelsRequest:
		err = rules.ValidateLabels(r.GetLabels())
	case *quarryv1.ReportStoreRequest:
		err = stores.ValidateReport(r)
	case *quarryv1.AddOrdersRequest:
		err = orders.ValidateCount(len(r.GetOrders()))
	case *quarryv1.SaveRuleRequest:
		err = planning.ValidateRule(r.GetRule())
	case *quarryv1.SavePlannerSettingsRequest:
		err = planning.ValidateSettings(r.GetSettings())
	case *quarryv1.RenewPlannerLeaseRequest:
		err = planning.ValidateRenewal(r)
	case *quarryv1.RegisterFeedServerRequest:
		err = rules.ValidateAddress(Newest, r.GetAddress())
	case *quarryv1.RenewFeedLeaseRequest:
		err = cmp.Or(shard.CheckProgress(r.GetProgress()), rules.ValidateAddress(Newest, r.GetAddress()))
	case *quarryv1.SaveSubscriptionRequest:
		err = feeds.ValidateSubscription(r.GetSubscription(), math.MaxUint64)
	case *quarryv1.ResetRangeRequest:
		_, err = keysToReset(r)
	}
	return err
}

// ScreenAllocation is Screen for the payload of a command that hands out numbers. It passes any other kind.
func ScreenAllocation(kind Kind, payload []byte) (err error) {
	switch kind {
	case AllocateIDs:
		_, err = counters.DecodeCount(payload, region.MaxIDs)
	case AllocateTimestamps, ReserveTimestamps:
		// A store may ask for none, in order to give what follows its session.
		d := wire.Decode(payload)
		if count, _ := d.Uint(), d.Uint(); count > 0 || !d.More() {
			_, err = counters.DecodeCount(payload, region.MaxTimestamps)
		}
	default:
	}
	return err
}
