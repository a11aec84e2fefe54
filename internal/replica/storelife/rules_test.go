package storelife

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestOnlyTwoRulesThatNeedEachOtherMayLeaveOneUnmet(t *testing.T) {
	eu, us := placement.Selector{"zone": {"eu"}}, placement.Selector{"zone": {"us"}}
	from := func(key string) region.Range { return region.Range{Start: []byte(key)} }
	for name, c := range map[string]struct {
		more []placement.Rule
		pair bool
	}{
		"a chain":                {},
		"a pair":                 {[]placement.Rule{{Name: "us", Leaders: us}}, true},
		"a pair and a bystander": {[]placement.Rule{{Name: "us", Leaders: us}, {Name: "keep", Range: from("c"), NoMerge: true}}, true},
		"a pair and a count":     {[]placement.Rule{{Name: "us", Leaders: us}, {Name: "one", Range: from("c"), Peers: 1}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			for store, zone := range map[uint64]string{1: "eu", 2: "us", 3: "us"} {
				r.send(state.SetStoreLabels, &quarryv1.SetStoreLabelsRequest{Store: store, Labels: map[string]string{"zone": zone}})
			}
			for _, rule := range append([]placement.Rule{
				{Name: "default", Peers: 2, Require: us}, {Name: "few", Range: from("a"), Peers: 1},
				{Name: "leaders", Range: from("b"), Leaders: eu}, {Name: "where", Range: from("b"), Require: eu},
			}, c.more...) {
				r.send(state.SaveRule, &quarryv1.SaveRuleRequest{Rule: wire.RuleToProto(&rule)})
			}
			require.ErrorContains(t, CheckDrop(r.Machine, "few"), "2 peers need as many stores")
			require.NoError(t, CheckDrop(r.Machine, "leaders"))
			require.Equal(t, c.pair, CheckDrop(r.Machine, "where") == nil)
		})
	}
}

func TestADrainDoesNotCountOnACordonedStore(t *testing.T) {
	r := newReplica(t)
	for store := range uint64(2) {
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: store + 1, TakesOrders: true})
	}
	require.NoError(t, CheckDrain(t.Context(), r.Machine, 1))
	r.send(state.CordonStore, &quarryv1.CordonStoreRequest{Store: 2})
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 1), "cordoned")
}

func TestADrainCountsTheCopyThatACordonedStoreKeeps(t *testing.T) {
	r := newReplica(t)
	for store := range uint64(3) {
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: store + 1, TakesOrders: true})
	}
	r.report(1, "", "", 9, 1, 2)
	r.send(state.SaveRule, &quarryv1.SaveRuleRequest{Rule: wire.RuleToProto(&placement.Rule{Name: "all", Peers: 2})})
	r.send(state.CordonStore, &quarryv1.CordonStoreRequest{Store: 2})
	require.NoError(t, CheckDrain(t.Context(), r.Machine, 1))
	r.send(state.CordonStore, &quarryv1.CordonStoreRequest{Store: 3})
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 1), "cordoned")
}
