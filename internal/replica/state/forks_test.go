package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

// fromATrial is a copy of returning(1, nil) that has served in another restore, beside a copy of its ward.
func fromATrial(ward uint64) *quarryv1.Folder {
	const lost, trial = 5, 6
	mark := &quarryv1.Mark{Registration: 50, Saves: 2}
	return &quarryv1.Folder{
		Foreign: true, Replicated: true, ClusterId: trial, Mark: mark,
		Departures: []*quarryv1.Departure{{Cluster: lost, Mark: returning(1, nil).GetMark(), Registration: mark.GetRegistration()}},
		Roll:       &quarryv1.Roll{Clusters: []uint64{lost, trial}, Marks: []*quarryv1.StoreMark{{Store: ward, Mark: mark}}},
	}
}

func TestOfTwoFoldersThatHaveServedNeitherWinsByComingFirst(t *testing.T) {
	original := func(ward uint64) *quarryv1.Folder {
		return returning(4, &quarryv1.Roll{Marks: []*quarryv1.StoreMark{{Store: ward, Mark: returning(4, nil).GetMark()}}})
	}
	for _, order := range [][2]func(uint64) *quarryv1.Folder{{fromATrial, original}, {original, fromATrial}} {
		l := newClosedLog(t)
		l.startFolder(7, 70, order[0](8))
		l.startFolder(8, 80, order[0](7))
		_, err := l.registerFolder(8, 81, returning(1, nil))
		require.ErrorIs(t, err, refusal.OldFolder)
		require.False(t, l.listed(8).GetAwaited(), "a copy that is only old shows nothing")

		_, err = l.registerFolder(8, 82, order[1](7))
		require.NoError(t, l.name(7, 8))
		require.Equal(t, []uint64{7, 8}, l.Closure().GetAwaited())
		require.ErrorContains(t, err, "restore again")
	}
}

func TestTwoRestoresNeverGiveAFolderTheSameRegistration(t *testing.T) {
	ahead := &quarryv1.Folder{Foreign: true, Replicated: true, Mark: &quarryv1.Mark{Registration: 1 << 60, Saves: 1}}
	first, second := newClosedLog(t), newClosedLog(t)
	second.serve(time.Second)
	require.Less(t, first.startFolder(7, 70, ahead).Registration, second.startFolder(7, 70, ahead).Registration)
}

func TestAStoreThatSavedNothingHereMayHaveGoneBack(t *testing.T) {
	for _, saves := range []bool{false, true} {
		l := newClosedLog(t)
		l.startFolder(7, 70, returning(1, nil))
		_, err := l.registerFolder(8, 80, returning(1, nil))
		if require.NoError(t, err); saves {
			l.startFolder(8, 81, returning(1, nil))
		}
		require.NoError(t, l.name(7, 8))
		l.serve(time.Minute)
		require.NoError(t, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 8, GiveUpKeys: true}))
		require.Equal(t, !saves, l.registry.MayHaveStrays())
	}
}

func TestRecoveringAClosedClusterKeepsWhoIsGone(t *testing.T) {
	l := newClosedLog(t)
	l.startFolder(8, 80, returning(1, &quarryv1.Roll{Removed: []uint64{7}}))
	require.Equal(t, []uint64{7}, closedOn(t, l.snapshot(), l.now+1000).Closure().GetGone())
}

func TestAStoreWithoutAFolderShowsAJumpOfIDs(t *testing.T) {
	l := newClosedLog(t)
	seen := counters.UsualIDFloor(l.now + (5 * time.Minute).Milliseconds())
	l.registerOnConsent(&quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}, Session: 10, HighestRegionId: seen})
	require.NoError(t, l.name(1))
	require.Greater(t, l.allocate(AllocateIDs, 1), seen+1000)
}

func TestARollKeepsTheRetentionPointOnceAStoreThatInheritsNoneIsRemoved(t *testing.T) {
	l := newLog(t)
	l.feeds.Retention = counters.TimestampAt(l.now)
	l.serve(time.Minute)
	for _, member := range l.registry.Roster() {
		require.NoError(t, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: member.ID, GiveUpKeys: true}))
	}
	require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 70, Address: "s:1", InheritsExpiry: true}}))
	require.EqualValues(t, l.feeds.Retention, l.Roll(1, 70).GetFeedsExpiredUntil())
}
