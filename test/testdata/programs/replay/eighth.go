package main

import (
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state"
)

// This file has what came with version 8, and is left out of a release that does not know it.

func init() {
	commands = append(commands, []command{
		{state.SaveSubscription, 8, func(a *author) any { return a.withDestination(a.save()) }},
		{state.SaveSubscription, 8, func(a *author) any { return a.withDestination(a.saveParts()) }},
		{state.SaveSubscription, 8, (*author).savePart},
		{state.SaveSubscription, 8, (*author).saveScoped},
		{state.DropSubscription, 8, func(a *author) any {
			return &quarryv1.DropSubscriptionRequest{Name: a.name(), Caller: pick(a, "ann", "bob"), Within: pick(a, nil, []*quarryv1.KeyRange{a.keys()})}
		}},
		{state.SetMaxHold, 8, func(a *author) any {
			return text(new(quarryv1.SetMaxHoldRequest), "max_hold_millis:%d", pick(a, 0, -1, 4000, 20_000, 3_000_000))
		}},
		{state.Revoke, 8, func(a *author) any {
			return &quarryv1.RevokeRequest{
				Name: pick(a, "ann", "bob", "root", ""), BeforeMillis: pick(a, 0, a.now-1000, a.now+600_000), ClockMillis: pick(a, 0, a.now, a.now+600_000),
				Caller: pick(a, "", "root"), CallerIssuedMillis: pick(a, startMillis-1, a.now),
			}
		}},
		{state.SaveRule, 8, func(a *author) any {
			return text(new(quarryv1.SaveRuleRequest), `rule:{name:"tenants" range:{start:"t/" end:"t0"} split_after:"/" max_bytes:%d} allow_unmet:true`, a.IntN(2)*1000)
		}},
		{state.NoteSighting, 8, func(*author) any { return []byte(nil) }},
		{state.BeginSearch, 8, func(a *author) any { return wire.AppendUints(nil, 1+a.Uint64N(2)) }},
		{state.EndSearch, 8, func(a *author) any { return wire.AppendUints(nil, 1+a.Uint64N(2)) }},
	}...)
	partTokens = func(s *quarryv1.Subscription) (tokens []uint64) {
		for _, part := range s.GetParts() {
			if part.GetFencingToken() != 0 {
				tokens = append(tokens, part.GetFencingToken())
			}
		}
		return tokens
	}
	eighthReads = func(m *machine) []proto.Message {
		if m.Version() < state.Version8 {
			return nil
		}
		return []proto.Message{m.Revocations(new(quarryv1.ListRevocationsRequest))}
	}
}

func (a *author) withDestination(request any) any {
	r := request.(*quarryv1.SaveSubscriptionRequest)
	r.Subscription.Destination = pick[uint64](a, 0, 3, 3, 3, 5, 4)
	return r
}

// savePart has the token of a part that a worker holds, if there is one.
func (a *author) savePart() any {
	r := &quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: "g", Checkpoint: a.timestamp(), HistoryExpired: a.oneIn(8)}}
	if len(a.partTokens) > 0 {
		r.Subscription.FencingToken = pick(a, a.partTokens...)
	}
	return a.withDestination(r)
}

func (a *author) saveScoped() any {
	r := a.save().(*quarryv1.SaveSubscriptionRequest)
	r.Subscription.Name, r.Subscription.Range = "s", nil
	if r.GetSubscription().GetFencingToken() != 0 {
		r.Subscription.FencingToken = a.tokens["s"]
	}
	return text(r, `subscription:{range:{start:"a" end:"z"} ranges:{start:"a" end:%q} ranges:{start:"k" end:"z"} previous_values:%t}`,
		pick(a, "c", "c", "c", "d", "m"), !a.oneIn(5))
}
