package state

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

func TestAClosedClusterCallsNoStoreWitnessed(t *testing.T) {
	l := newClosedLog(t)
	l.startFolder(7, 70, returning(4, &quarryv1.Roll{Stores: []uint64{7, 8}}))
	l.startFolder(8, 80, returning(4, &quarryv1.Roll{Stores: []uint64{7, 8}}))
	unwitnessed := func(id, kept uint64) bool {
		l.reload()
		payload, err := proto.Marshal(&quarryv1.ReportStoreRequest{Store: id, Session: 10 * id, KeptRoll: kept})
		result, response := l.command(ReportStore, payload), new(quarryv1.ReportStoreResponse)
		require.NoError(t, errors.Join(err, result.Err, proto.Unmarshal(result.Body, response)))
		return response.GetUnwitnessed()
	}
	require.True(t, unwitnessed(8, 0))
	require.NoError(t, l.name(7, 8))
	require.True(t, unwitnessed(7, 0))
	unwitnessed(8, l.Roll(1, 8).GetRevision())
	require.False(t, unwitnessed(7, 0))
}

func TestAClosedClusterNamesAStoreThatMustWaitLongForTheFloor(t *testing.T) {
	l := newLog(t)
	l = refounded(t, l.snapshot(), Floors{Timestamp: counters.Later(counters.TimestampAt(l.now), 10*time.Minute)}, l.now)
	l = closedOn(t, l.snapshot(), l.now)
	bound := counters.Later(l.Issued().Timestamp, 50*time.Second)
	request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}, HighestTimestamp: uint64(bound)}
	require.ErrorIs(t, l.message(RegisterStore, request), refusal.Unavailable)
	require.EqualValues(t, 1, l.Closure().GetAheadStore())
	require.NoError(t, l.message(RaiseFloors, &quarryv1.RaiseFloorsRequest{Timestamp: l.Closure().GetAheadTimestamp()}))
	require.NoError(t, l.message(RegisterStore, request))
}

func TestARecoveryRemembersThatAStoreMayHaveStrayed(t *testing.T) {
	l := newClosedLog(t)
	l.startFolder(7, 70, returning(1, nil))
	require.NoError(t, l.name(7))
	require.NoError(t, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 8, GiveUpKeys: true}))
	l = closedOn(t, l.snapshot(), l.now+1000)
	l.startFolder(9, 90, returning(1, nil))
	require.NoError(t, l.name(9))
	require.Nil(t, l.Closure())
	require.True(t, l.registry.MayHaveStrays())
}

func TestACopyThatTheBackupRulesOutLocksNoFolderOut(t *testing.T) {
	l := newClosedLog(t)
	mark := l.startFolder(8, 80, returning(4, nil))
	require.NoError(t, l.name(8))
	l = closedOn(t, l.snapshot(), l.now+1000)
	l.startFolder(8, 81, &quarryv1.Folder{Foreign: true, Replicated: true, Mark: wire.MarkToProto(mark)})
	l.reload()
	stray := fromATrial(7)
	stray.Mark.Registration, stray.Departures[0].Registration = mark.Registration+1, mark.Registration+1
	_, err := l.registerFolder(8, 82, stray)
	require.ErrorIs(t, err, refusal.OldFolder)
	require.False(t, l.listed(8).GetAwaited())
}

func TestANewerStoreShowsAJumpOfIDsAfterTheOpening(t *testing.T) {
	l := newClosedLog(t)
	l.startFolder(7, 70, returning(1, nil))
	require.NoError(t, l.name(7))
	seen := counters.UsualIDFloor(l.now + (5 * time.Minute).Milliseconds())
	l.registerOnConsent(&quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 99, Address: "s:1"}, Session: 10, HighestRegionId: seen})
	require.Greater(t, l.allocate(AllocateIDs, 1), seen+1000)
}
