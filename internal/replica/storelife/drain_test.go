package storelife

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestADrainLeavesRoomForThoseUnderWay(t *testing.T) {
	r := newReplica(t)
	r.report(2, "m", "", 1, 2)
	for id, room := range map[uint64]uint64{1: 0, 2: 0, 3: 2 * regionBytes} {
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: id, TakesOrders: true, CapacityBytes: 2 * regionBytes, AvailableBytes: room})
	}
	for id := range uint64(2) {
		require.NoError(t, CheckDrain(t.Context(), r.Machine, id+1))
	}
	r.send(state.DrainStore, &quarryv1.DrainStoreRequest{Store: 1})
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 2), "1 of the 2 regions")
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 3), "1 of the 1 regions", "it is empty, but the only taker")
}

func TestADrainCountsOnlyRoomThatItsRegionsCanUse(t *testing.T) {
	r := newReplica(t)
	r.report(1, "", "m", 2, 1, 2)
	r.report(2, "m", "", 2, 1, 2)
	give := func(store, room uint64) {
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: store, TakesOrders: true, CapacityBytes: room, AvailableBytes: room})
	}
	give(1, 100*regionBytes)
	give(2, 100*regionBytes)
	give(3, 2*regionBytes)
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 1), "1 of the 2 regions")
	give(3, 3*regionBytes)
	require.NoError(t, CheckDrain(t.Context(), r.Machine, 1))
}

func TestADrainCountsOnlyRoomThatWholeRegionsFitInto(t *testing.T) {
	t.Parallel()
	r := newReplica(t)
	r.report(2, "m", "t", 1, 1)
	r.report(3, "t", "", 1, 1)
	give := func(store, room uint64) {
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: store, TakesOrders: true, CapacityBytes: 10 * regionBytes, AvailableBytes: regionBytes + room})
	}
	give(1, 0)
	give(2, regionBytes*3/2)
	give(3, regionBytes*3/2)
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 1), "1 of the 3 regions")
	give(3, 2*regionBytes)
	require.NoError(t, CheckDrain(t.Context(), r.Machine, 1))

	var encoder wire.ReportEncoder
	for id, bytes := range map[uint64]uint64{1: 2*regionBytes + 1, 2: 1} {
		encoder.Add(&region.Report{Short: true, Counter: 1, Region: region.Region{ID: id, Epoch: region.Epoch{Version: 1}, Leader: 1, Bytes: bytes}}, false)
	}
	r.apply(state.Reports, encoder.Buf)
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 1), "Region 1,")
}

func TestARegionThatHasLostItsMajorityKeepsNoStoreFromBeingDrained(t *testing.T) {
	r := newReplica(t)
	r.report(1, "", "m", 2, 1, 2, 3)
	r.silence()
	for id := uint64(3); id <= 7; id++ {
		r.send(state.RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}})
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: id, TakesOrders: true})
	}
	r.report(2, "m", "", 2, 3, 4, 5)
	r.send(state.RemoveStore, &quarryv1.RemoveStoreRequest{Store: 1, GiveUpKeys: true})
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 3), "its leader is down", "store 2 may come back")
	r.send(state.RemoveStore, &quarryv1.RemoveStoreRequest{Store: 2, GiveUpKeys: true})
	require.NoError(t, CheckDrain(t.Context(), r.Machine, 3))
	for id := uint64(6); id <= 7; id++ {
		r.send(state.ReportStore, &quarryv1.ReportStoreRequest{Store: id})
	}
	require.ErrorContains(t, CheckDrain(t.Context(), r.Machine, 3), "1 of the 1 regions", "its other region has nowhere to go")
}
