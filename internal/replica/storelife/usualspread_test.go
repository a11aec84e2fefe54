package storelife

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestADrainIsCheckedAgainstZonesUnlessARuleSaysOtherwise(t *testing.T) {
	r := newReplica(t)
	r.send(state.RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 4, Address: "s:1"}})
	r.report(1, "", "m", 2, 1, 2)
	for i, zone := range []string{"a", "b", "b", "a"} {
		store, room := uint64(i+1), []uint64{3: regionBytes / 2}[i]
		r.send(state.SetStoreLabels, &quarryv1.SetStoreLabelsRequest{Store: store, Labels: map[string]string{"zone": zone}})
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: store, TakesOrders: true, CapacityBytes: room, AvailableBytes: room})
	}
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 1), "keep its peers apart")
	r.send(state.SaveRule, &quarryv1.SaveRuleRequest{Rule: wire.RuleToProto(&placement.Rule{Name: "r", Spread: []string{}})})
	require.NoError(t, CheckDrain(t.Context(), r.Machine, 1))
}
