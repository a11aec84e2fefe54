package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

var greedyTenant, otherTenant = fairshare.NewClaimant(100, true), fairshare.NewClaimant(200, true)

func TestATenantWithManyConnectionsLeavesRoomOnALink(t *testing.T) {
	for _, op := range []wire.Op{wire.OpLookup, wire.OpStatus, wire.OpTimestamps} {
		l, _ := silentLink(t)
		var admitted []*request
		for range 2 * mostRequests {
			if r := (&request{op: op, holder: greedyTenant}); l.admit(r) == nil {
				admitted = append(admitted, r)
			}
		}
		require.InDelta(t, mostRequests/2, len(admitted), 1)
		require.ErrorIs(t, l.admit(&request{op: op, holder: greedyTenant}), refusal.Overloaded)
		for _, r := range []*request{{op: op, holder: otherTenant}, {op: wire.OpReport, store: 1}} {
			require.NoError(t, l.admit(r))
			admitted = append(admitted, r)
		}
		for _, r := range admitted {
			l.count(r, -1)
		}
		require.Empty(t, l.holders)
	}
}

func TestATenantHasOneTurnHoweverManyItsConnections(t *testing.T) {
	const connections, length = 2000, 400
	shared := newTurns(nil)
	var atReplica []*request
	ask := func(holder fairshare.Claimant) {
		if r := (&request{session: new(session), holder: holder, length: length}); !shared.hold(r, nil) {
			atReplica = append(atReplica, r)
		}
	}
	for range connections {
		ask(greedyTenant)
	}
	ask(otherTenant)
	for i := 0; i < len(atReplica); i++ {
		if atReplica[i].holder == otherTenant {
			require.Less(t, i*wire.ReadWeight(length), 2*wire.ReadWindow)
		}
		for _, held := range shared.answered(atReplica[i]) {
			atReplica = append(atReplica, held.request)
		}
	}
	require.Len(t, atReplica, connections+1)
	require.Empty(t, shared.order)
	require.Empty(t, shared.spare.byHolder)
}

func TestATenantsLightClientsLeaveHalfOfTheFirstLink(t *testing.T) {
	shared := newTurns(nil)
	first, _ := silentLink(t)
	second, _ := silentLink(t)
	require.Empty(t, append(shared.add(first), shared.add(second)...))
	for range 2000 {
		shared.hold(&request{session: new(session), holder: greedyTenant, length: 400}, nil)
	}
	other := &request{session: new(session), holder: otherTenant}
	require.False(t, shared.hold(other, nil))
	require.Same(t, first, other.window.link)
}
