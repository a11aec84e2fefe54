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

func TestADrainThatARuleMakesImpossibleIsRefused(t *testing.T) {
	r := newReplica(t)
	give := func(store uint64, disk string, room uint64) {
		r.send(state.SetStoreLabels, &quarryv1.SetStoreLabelsRequest{Store: store, Labels: map[string]string{"disk": disk}})
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: store, TakesOrders: true, CapacityBytes: room, AvailableBytes: room})
	}
	drainUnder := func(rule placement.Rule) error {
		rule.Name = "r"
		r.send(state.SaveRule, &quarryv1.SaveRuleRequest{Rule: wire.RuleToProto(&rule)})
		return CheckDrain(t.Context(), r.Machine, 1)
	}
	onSSD, otherKeys := placement.Selector{"disk": {"ssd"}}, region.Range{Start: []byte("m")}
	give(1, "ssd", 0)
	give(2, "hdd", 0)
	give(3, "hdd", 0)
	require.ErrorContains(t, drainUnder(placement.Rule{Require: onSSD}), `"r": its rule cannot be met`)
	require.ErrorContains(t, drainUnder(placement.Rule{Peers: 3}), `"r": it needs another store`)
	require.NoError(t, drainUnder(placement.Rule{Peers: 2}))
	require.NoError(t, drainUnder(placement.Rule{Range: otherKeys, Peers: 3}))
	give(2, "ssd", regionBytes/2)
	require.ErrorContains(t, drainUnder(placement.Rule{Require: onSSD}), `"r": its rule cannot be met`)
	give(2, "ssd", 2*regionBytes)
	require.NoError(t, drainUnder(placement.Rule{Require: onSSD}))
}
