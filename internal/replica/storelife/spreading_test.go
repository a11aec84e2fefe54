package storelife

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestADrainThatWouldWaitToKeepPeersApartIsRefused(t *testing.T) {
	r := newReplica(t)
	r.send(state.RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 4, Address: "s:1"}})
	r.report(1, "", "m", 2, 1, 2)
	give := func(store uint64, zone string, room uint64) {
		r.send(state.SetStoreLabels, &quarryv1.SetStoreLabelsRequest{Store: store, Labels: map[string]string{"zone": zone}})
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: store, TakesOrders: true, CapacityBytes: room, AvailableBytes: room})
	}
	give(1, "a", 0)
	give(2, "b", 0)
	give(3, "b", 0)
	give(4, "a", regionBytes/2)
	r.send(state.SaveRule, &quarryv1.SaveRuleRequest{Rule: wire.RuleToProto(&placement.Rule{Name: "r", Peers: 2, Spread: []string{"zone"}})})
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 1), "keep its peers apart")
	give(4, "a", 10*regionBytes)
	require.NoError(t, CheckDrain(t.Context(), r.Machine, 1))
	give(4, "b", regionBytes/2)
	require.NoError(t, CheckDrain(t.Context(), r.Machine, 1), "no store could keep them apart, so a planner does not wait")
}
