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
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

// returning is a replicated folder of the lost cluster.
func returning(saves uint64, roll *quarryv1.Roll) *quarryv1.Folder {
	return &quarryv1.Folder{Foreign: true, Replicated: true, Mark: &quarryv1.Mark{Registration: 9, Saves: saves}, Roll: roll}
}

func TestARollExposesAnOldFolderWhicheverComesFirst(t *testing.T) {
	l := newClosedLog(t)
	saved := l.startFolder(7, 70, returning(4, nil))
	l.startFolder(8, 80, returning(1, &quarryv1.Roll{Marks: []*quarryv1.StoreMark{{Store: 7, Mark: &quarryv1.Mark{Registration: 9, Saves: 5}}}}))
	require.ErrorIs(t, l.giveMark(70, region.Mark{}), refusal.Fenced)
	require.NoError(t, l.name(7, 8))
	require.Equal(t, []uint64{7}, l.Closure().GetAwaited())
	for _, old := range []*quarryv1.Folder{returning(4, nil), {Replicated: true, Mark: wire.MarkToProto(saved)}, {Replicated: true}} {
		_, err := l.registerFolder(7, 71, old)
		require.ErrorIs(t, err, refusal.OldFolder)
	}
	saved = l.startFolder(7, 72, returning(5, nil))
	require.Nil(t, l.Closure())
	l.startFolder(7, 73, &quarryv1.Folder{Replicated: true, Mark: wire.MarkToProto(saved)})
}

func TestStoresThatGaveEachOtherUpOpenNoCluster(t *testing.T) {
	l := newClosedLog(t)
	l.startFolder(7, 70, returning(1, &quarryv1.Roll{Removed: []uint64{8}}))
	l.startFolder(8, 80, returning(1, &quarryv1.Roll{Removed: []uint64{7}}))
	require.NoError(t, l.name(7, 8))
	l.requireClosed(false)
	require.Equal(t, []uint64{7, 8}, l.Closure().GetRivals())
	require.NoError(t, l.name(8))
	require.NoError(t, l.timestampFor(80))
	require.ErrorIs(t, l.timestampFor(70), refusal.Fenced)
}

func TestALateFolderIsHeldToTheSameTest(t *testing.T) {
	l := newClosedLog(t)
	l.startFolder(7, 70, returning(1, &quarryv1.Roll{Stores: []uint64{7, 8}}))
	require.NoError(t, l.name(7))
	_, err := l.registerFolder(8, 80, &quarryv1.Folder{Replicated: true})
	require.ErrorContains(t, err, "has run before")
	_, err = l.registerFolder(9, 90, returning(1, &quarryv1.Roll{Removed: []uint64{7}}))
	require.ErrorContains(t, err, "store 7 was removed before the restore")

	l.startFolder(10, 100, returning(1, &quarryv1.Roll{Stores: []uint64{11}, Removed: []uint64{8}}))
	_, err = l.registerFolder(8, 80, returning(1, nil))
	require.ErrorIs(t, err, refusal.Fenced)
	require.True(t, l.listed(11).GetAwaited())
}

func TestARollShowsThatAnotherRestoreExpiredFeeds(t *testing.T) {
	l := newClosedLog(t)
	expired := l.DescribeRetention().GetRestoredAt() - 1
	l.startFolder(7, 70, returning(1, &quarryv1.Roll{FeedsExpiredUntil: expired}))
	require.NoError(t, l.message(NameStores, &quarryv1.NameStoresRequest{Stores: []uint64{7}, KeepFeeds: true}))
	require.EqualValues(t, expired, l.registry.FeedsExpiredUntil())
}

func TestAClusterThatNeverOpenedExpiresNoFeed(t *testing.T) {
	l := newClosedLog(t)
	l = closedOn(t, l.snapshot(), l.now+1000)
	l.registerBound(1, 0)
	require.NoError(t, l.message(NameStores, &quarryv1.NameStoresRequest{Stores: []uint64{1}, KeepFeeds: true}))
	require.Nil(t, l.Closure())
	require.Zero(t, l.registry.FeedsExpiredUntil())
}

func TestASubscriptionDoesNotAgeWhileTheClusterIsClosed(t *testing.T) {
	l := newLog(t)
	require.NoError(t, l.subscribe("s", 0, 15*time.Second))
	l = closedOn(t, l.snapshot(), l.now)
	l.serve(time.Minute)
	l.registerBound(1, 0)
	require.NoError(t, l.name(1))
	l.serve(10 * time.Second)
	require.NotNil(t, l.subscription("s"))
	l.serve(10 * time.Second)
	require.Nil(t, l.subscription("s"))
}

func TestAStartOnTheWrongDiskHidesNoBound(t *testing.T) {
	for name, row := range map[string]struct{ wrong, right time.Duration }{
		"it gave none, and the right one is near":  {0, 100 * time.Second},
		"it gave one, and the right one is far on": {time.Second, 30 * time.Minute},
	} {
		l := newClosedLog(t)
		register := func(session uint64, lead time.Duration) (bound region.Timestamp) {
			if lead != 0 {
				bound = counters.TimestampAt(l.now + lead.Milliseconds())
			}
			request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}, Session: session, HighestTimestamp: uint64(bound)}
			for errors.Is(l.message(RegisterStore, request), refusal.Unavailable) {
				l.serve(time.Second)
			}
			if lead > counters.FloorLead+counters.MaxSlack {
				l.registerOnConsent(request)
			}
			require.NoError(t, l.timestampFor(session), name)
			return bound
		}
		require.NoError(t, l.name(1))
		register(10, row.wrong)
		require.Less(t, uint64(register(11, row.right)), l.allocate(AllocateTimestamps, 1), name)
	}
}

func TestAStoreThatWasNotNamedStillShowsWhoIsGone(t *testing.T) {
	l := newClosedLog(t)
	l.startFolder(7, 70, returning(1, nil))
	l.startFolder(8, 80, returning(1, &quarryv1.Roll{Removed: []uint64{9}}))
	require.NoError(t, l.name(7))
	require.NoError(t, l.timestampFor(80))
	_, err := l.registerFolder(9, 90, returning(1, nil))
	require.ErrorIs(t, err, refusal.Fenced)
}

func TestANewProcessWaitsOnlyForALiveStoreToSaveItsMark(t *testing.T) {
	l := newLog(t)
	report := func(id, session, kept uint64) *quarryv1.ReportStoreResponse {
		l.reload()
		payload, err := proto.Marshal(&quarryv1.ReportStoreRequest{Store: id, Session: session, KeptRoll: kept})
		result, response := l.command(ReportStore, payload), new(quarryv1.ReportStoreResponse)
		require.NoError(t, errors.Join(err, result.Err, proto.Unmarshal(result.Body, response)))
		return response
	}
	mark := l.startFolder(7, 70, new(quarryv1.Folder))
	l.startFolder(8, 80, new(quarryv1.Folder))
	kept := l.Roll(1, 8).GetRevision()
	require.Equal(t, kept, report(8, 80, kept).GetRollRevision())
	require.False(t, report(7, 70, 0).GetUnwitnessed())

	mark = l.startFolder(7, 71, folderAt(mark))
	report(8, 80, kept)
	require.True(t, report(7, 71, 0).GetUnwitnessed())
	report(8, 80, l.Roll(1, 8).GetRevision())
	require.False(t, report(7, 71, 0).GetUnwitnessed())

	l.startFolder(7, 72, folderAt(mark))
	l.serve(5 * time.Second)
	require.False(t, report(7, 72, 0).GetUnwitnessed())
}

func TestAnOldReplicatedFolderNeverRunsBesideItsWitness(t *testing.T) {
	witness := returning(1, &quarryv1.Roll{Stores: []uint64{7}, Marks: []*quarryv1.StoreMark{{Store: 7, Mark: &quarryv1.Mark{Registration: 9, Saves: 5}}}})
	l := newClosedLog(t)
	require.NoError(t, l.message(NameStores, &quarryv1.NameStoresRequest{Stores: []uint64{7, 8}, AcceptOldFolders: true}))
	l.startFolder(8, 80, witness)
	_, err := l.registerFolder(7, 70, returning(4, nil))
	require.ErrorIs(t, err, refusal.OldFolder)

	l = newClosedLog(t)
	l.startFolder(7, 70, returning(4, nil))
	require.NoError(t, l.name(7))
	_, err = l.registerFolder(8, 80, witness)
	require.ErrorContains(t, err, "store 7 runs here on an old copy")
}

func TestAPeerThatWasLeftOutIsAwaitedUntilItReports(t *testing.T) {
	l := newClosedLog(t)
	l.startFolder(7, 70, returning(1, nil))
	l.startFolder(8, 80, returning(1, nil))
	require.NoError(t, l.name(7))
	require.True(t, l.listed(8).GetAwaited())
	require.NoError(t, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 8, Session: 80}))
	require.False(t, l.listed(8).GetAwaited())
}
