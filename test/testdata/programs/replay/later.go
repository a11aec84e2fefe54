package main

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/surveys"
)

// This file has what came with versions 6 and 7, and is left out of a release that knows neither. It names the fields of
// version 7 only in text, which the release of version 6 passes over.

func init() {
	commands = append(commands, []command{
		{state.RegisterStore, 6, func(a *author) any { return a.withFolder(a.register().(*quarryv1.RegisterStoreRequest)) }},
		{state.RegisterStore, 6, (*author).comeBack},
		{state.Reports, 6, (*author).withRoles},
		{state.ReportStore, 6, (*author).respond},
		// A leader of version 5 logs the fields that it does not know.
		{state.SaveSubscription, 5, (*author).saveParts},
		{state.AddOrders, 5, (*author).plannedOrder},
		{state.AllocateTimestamps, 6, (*author).mark},
		{state.ReserveTimestamps, 6, (*author).mark},
		{state.AdoptIDs, 6, func(a *author) any { return a.idsToShare() }},
		{state.NameStores, 6, func(a *author) any {
			known := must(proto.Marshal(text(new(quarryv1.NameStoresRequest), "stores:%s keep_feeds:%t kin:%s", a.someStores(), a.oneIn(2), a.someStores())))
			// These are whole and accept_old_folders, which a leader of version 6 logs unread.
			return wire.AppendUints(known, 3<<3, bit(a.oneIn(3)), 4<<3, bit(a.oneIn(3)))
		}},
		{state.RaiseFloors, 6, func(a *author) any {
			return &quarryv1.RaiseFloorsRequest{Timestamp: a.timestamp(), RegionId: pick(a, 0, a.Issued().ID+9, math.MaxUint64)}
		}},
		{state.BeginSurvey, 6, func(a *author) any { return &quarryv1.BeginSurveyRequest{WaitMillis: pick[int64](a, 0, 0, 3000, -1)} }},
		{state.AbandonSurvey, 6, func(a *author) any {
			return &quarryv1.AbandonSurveyRequest{Survey: a.Survey().GetSurvey() * bit(a.oneIn(3))}
		}},
		{state.RenumberSurvey, 6, func(a *author) any {
			return &quarryv1.AnswerSurveyRequest{Survey: a.Survey().GetSurvey() * bit(a.oneIn(3)), Joined: a.Uint64N(9)}
		}},
		{state.ClaimFirst, 6, func(a *author) any {
			id := a.store()
			return &quarryv1.ClaimFirstRequest{Store: id, Session: a.session(id)}
		}},
		{state.AddPlanPiece, 6, func(a *author) any {
			page := must(proto.Marshal(text(new(quarryv1.PlanPage), "grants:{region:{}}")))
			return surveys.AppendPage(surveys.NewPiece(a.Survey().GetSurvey(), 1, int(bit(a.oneIn(8)))), a.store(), page)
		}},
		{state.CommitPlan, 6, func(a *author) any {
			return surveys.NewCommit(a.Survey().GetSurvey(), 1, 1, a.IntN(2), a.Survey().Roster)
		}},
		{state.CordonStore, 6, func(a *author) any { return &quarryv1.CordonStoreRequest{Store: a.store(), Cancel: a.oneIn(2)} }},
		{state.SaveRule, 6, func(a *author) any {
			r := text(new(quarryv1.SaveRuleRequest), "rule:{name:%q peers:%d} allow_unmet:%t", pick(a, "a", "b", "default", ""), a.IntN(4), a.oneIn(2))
			r.Rule.Range = pick(a, a.keys(), new(quarryv1.KeyRange))
			return r
		}},
		{state.DropRule, 6, func(a *author) any { return &quarryv1.DropRuleRequest{Name: a.name()} }},
		{state.SavePlannerSettings, 6, func(*author) any { return text(new(quarryv1.SavePlannerSettingsRequest), "settings:{}") }},
		{state.RenewPlannerLease, 6, func(a *author) any {
			return &quarryv1.RenewPlannerLeaseRequest{Session: a.Uint64N(3), Name: a.name(), Release: a.oneIn(6)}
		}},
	}...)
	withFolder, refound, laterReads = (*author).withFolder, (*author).refound, (*machine).laterReads
}

// text adds fields to a message, of those that this release knows.
func text[T proto.Message](message T, format string, args ...any) T {
	more := message.ProtoReflect().New().Interface()
	must(0, prototext.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(fmt.Appendf(nil, format, args...), more))
	proto.Merge(message, more)
	return message
}

func (a *author) someStores() string {
	return pick(a, "[]", "[1]", "[2]", "[1,2]", "[2,3,5]", "[1,2,3,4]", "[1,2,3,4]", "[1,2,3,4,5]")
}

func (a *author) registrationOf(id uint64) uint64 {
	if page, _ := a.ListStores(id-1, true, 1); len(page) > 0 {
		return page[0].GetRegistration()
	}
	return 0
}

// markOf is mostly the last that a store has given, and otherwise an older or a newer one.
func (a *author) markOf(id uint64) string {
	m := a.marks[id]
	m = pick(a, m, m, m, m, m, [2]uint64{}, [2]uint64{m[0], m[1] / 2}, [2]uint64{m[0] + 1, 1})
	return fmt.Sprintf("{registration:%d saves:%d}", m[0], m[1])
}

func (a *author) withFolder(r *quarryv1.RegisterStoreRequest) *quarryv1.RegisterStoreRequest {
	id := r.GetStore().GetId()
	if a.folders == "" && !a.oneIn(30) {
		return r
	}
	text(r, "replaces:%d folder:{mark:%s replicated:%t}", a.registrationOf(id)*bit(a.oneIn(4)), a.markOf(id), a.folders == "replicated")
	if a.restored && !a.oneIn(4) || a.oneIn(20) {
		other := a.store()
		text(r, `folder:{cluster_id:7 foreign:true roll:{clusters:[%d] stores:%s removed:%s marks:{store:%d mark:%s} feeds_expired_until:%d replicas:"m:1"}}`,
			6+a.IntN(2), a.someStores(), pick(a, "[]", "[]", "[]", "[]", "[]", "[1]", "[2]", "[5]"), other, a.markOf(other), a.timestamp())
	}
	if a.oneIn(5) {
		text(r, "folder:{departures:{cluster:6 mark:%s registration:%d}}", a.markOf(id), a.marks[id][0]+a.Uint64N(2))
	}
	return r
}

// comeBack is a registration that is seldom refused.
func (a *author) comeBack() any {
	r := a.registration(a.store())
	r.Session, r.HighestRegionId = 1000+a.position, a.Issued().ID*bit(a.oneIn(3))+bit(a.oneIn(4))
	return a.withFolder(r)
}

func (a *author) mark() any {
	id := a.store()
	payload := wire.AppendUints(nil, a.Uint64N(3), a.session(id))
	if a.folders == "" {
		return payload
	}
	a.marks[id] = [2]uint64{a.registrationOf(id), a.position}
	return wire.AppendUints(payload, []uint64{a.marks[id][0], a.position, a.timestamp()}[:2+a.IntN(2)]...)
}

func (a *author) respond() any {
	r := a.status().(*quarryv1.ReportStoreRequest)
	if a.oneIn(2) {
		text(r, "vacant_at:%s", a.markOf(r.GetStore()))
	}
	return text(r, "swaps_peers:%t kept_roll:%d surveys:{takers:%s doubts:%t refused:%t spares:%t}",
		!a.oneIn(4), a.rolls[r.GetStore()], a.someStores(), a.oneIn(9), a.oneIn(9), a.oneIn(9))
}

func (a *author) withRoles() any {
	span := a.spanAt(a.key())
	if span.IsGap() {
		return a.reports()
	}
	r := region.Report{Region: span.Region, Counter: a.position, Short: a.oneIn(2)}
	if other := a.store(); a.oneIn(2) {
		r.Roles = pick(a, &region.Roles{Learners: []uint64{other}}, &region.Roles{Lagging: r.Peers[len(r.Peers)-1:]}, nil)
	} else if !r.Short {
		r.Peers, r.Roles, r.Epoch.ConfVer = []uint64{r.Leader, r.Leader%stores + 1, (r.Leader+1)%stores + 1}, nil, r.Epoch.ConfVer+1
	}
	if seen := reflect.ValueOf(&r).Elem().FieldByName("Seen"); seen.IsValid() {
		seen.SetUint(pick(a, a.position, a.position, 1, 0))
	}
	return encode(r)
}

func (a *author) plannedOrder() any {
	r := a.order().(*quarryv1.AddOrdersRequest)
	o := r.GetOrders()[0]
	o.Purpose = pick(a, "", "repair", "repair", strings.Repeat("p", 65))
	if peers := o.GetRegion().GetPeers(); len(peers) > 1 && !a.oneIn(3) {
		o.Other, o.Steps = nil, []*quarryv1.OrderStep{pick(a,
			&quarryv1.OrderStep{Kind: quarryv1.OrderStep_KIND_SWAP_PEER, Store: a.store(), Leaving: peers[1]},
			&quarryv1.OrderStep{Kind: quarryv1.OrderStep_KIND_REMOVE_PEER, Store: peers[1]},
			&quarryv1.OrderStep{Kind: quarryv1.OrderStep_KIND_TRANSFER_LEADER, Store: peers[1]})}
	}
	r.Plan = pick(a, nil, &quarryv1.PlanBasis{Lease: a.Uint64N(2), Revision: a.Placement().GetRevision() + bit(a.oneIn(3))})
	return r
}

func (a *author) saveParts() any {
	r := a.save().(*quarryv1.SaveSubscriptionRequest)
	r.Subscription.Name, r.Subscription.Range = pick(a, "a", "g", "g", "g"), nil
	text(r, "subscription:{with_contents:%t}", a.oneIn(3))
	if a.oneIn(3) {
		return text(r, `subscription:{parts:{range:{end:"g"}} parts:{range:{start:"g"}}}`)
	}
	return text(r, "worker:{id:%d}", 1+a.IntN(3))
}

// idsToShare had no clock in version 6.
func (a *author) idsToShare() []byte {
	method := reflect.ValueOf(a.Machine).MethodByName("IDsToShare")
	if !method.IsValid() {
		return wire.AppendUints(nil, a.Issued().ID+a.Uint64N(9), 0)
	}
	return method.Call([]reflect.Value{reflect.ValueOf(1 << 10), reflect.ValueOf(a.now)}[:method.Type().NumIn()])[0].Bytes()
}

// refound makes the state that of a restored cluster.
func (a *author) refound() {
	descend := reflect.ValueOf(a.Machine).MethodByName("Descend")
	descend.Call([]reflect.Value{reflect.ValueOf(uint64(7)), reflect.ValueOf([]string{"m:1"})}[:descend.Type().NumIn()])
	now := time.UnixMilli(a.now)
	a.Refound(a.SafeFloors(state.Floors{}, now), state.Founding{Vouched: a.oneIn(4), KeepFeeds: a.oneIn(2)}, now)
	a.restored = true
}

func (m *machine) laterReads() []proto.Message {
	if m.Version() < state.Version6 {
		return nil
	}
	// Later releases tell more of a closed cluster.
	closure := &quarryv1.Closure{Claims: m.Closure().GetClaims(), Named: m.Closure().GetNamed(), Awaited: m.Closure().GetAwaited()}
	return []proto.Message{closure, m.Placement(), m.Planners(), m.Survey().SurveyState, m.PlanPage(1, 1, 0).GetPlan()}
}
