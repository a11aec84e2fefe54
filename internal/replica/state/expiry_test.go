package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func (l *log) inheritExpiry(stores ...uint64) {
	for _, id := range stores {
		require.NoError(l, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1", InheritsExpiry: true}}))
	}
}

// outlastRetention lets the retention point pass all that has happened.
func (l *log) outlastRetention() {
	require.NoError(l, l.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: 1000, MaxWaitMillis: new(int64(0))}))
	l.serve(time.Minute)
}

// newInheritingLog has three stores that have long inherited expiry.
func newInheritingLog(t *testing.T) *log {
	l := newLog(t)
	l.inheritExpiry(1, 2, 3)
	l.outlastRetention()
	return l
}

// keepFeeds opens a restore of l with stores that inherit expiry, and returns up to when it has expired feeds all the same.
func keepFeeds(t *testing.T, l *log, stores ...uint64) (expiredUntil uint64) {
	l = closedOn(t, l.snapshot(), l.now)
	l.inheritExpiry(stores...)
	require.NoError(t, l.message(NameStores, &quarryv1.NameStoresRequest{Stores: stores, KeepFeeds: true}))
	require.Nil(t, l.Closure())
	l.reload()
	return l.DescribeRetention().GetDoubtfulUntil()
}

func TestFeedsAreKeptOnlyIfEveryStoreHasInheritedExpirySinceTheBackup(t *testing.T) {
	l := newLog(t)
	l.inheritExpiry(1, 2)
	l.outlastRetention()
	require.NotZero(t, keepFeeds(t, l, 1, 2, 3), "store 3 may have passed keys on before it began to")
	require.NotZero(t, keepFeeds(t, l, 1, 2), "or before it was lost")
	require.Zero(t, keepFeeds(t, newInheritingLog(t), 1, 2))
}

func TestGivingUpAStoreThatInheritedNoExpiryBringsNoFeedBack(t *testing.T) {
	l := newLog(t)
	l.inheritExpiry(1, 2)
	l.outlastRetention()
	l = closedOn(t, l.snapshot(), l.now+time.Hour.Milliseconds())
	l.inheritExpiry(1, 2)
	require.NoError(t, l.message(NameStores, &quarryv1.NameStoresRequest{Stores: []uint64{1, 2}, KeepFeeds: true}))
	require.NoError(t, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 3, GiveUpKeys: true}))
	for restoredAt := l.DescribeRetention().GetRestoredAt(); l.DescribeRetention().GetPoint() < restoredAt; l.serve(time.Second) {
		require.Equal(t, restoredAt, l.DescribeRetention().GetDoubtfulUntil())
	}
}

func TestARollKeepsWhatStoresHadDiscardedBeforeTheyInheritedExpiry(t *testing.T) {
	l := newLog(t)
	l.outlastRetention()
	point := l.DescribeRetention().GetPoint()
	l.inheritExpiry(1, 2, 3)
	require.Equal(t, point, l.Roll(1, 1).GetFeedsExpiredUntil())
	l.outlastRetention()
	l.reload()
	require.GreaterOrEqual(t, l.Roll(1, 1).GetFeedsExpiredUntil(), point)
	require.Less(t, l.Roll(1, 1).GetFeedsExpiredUntil(), l.DescribeRetention().GetPoint())
}

func TestNoStoreThatInheritsNoExpiryJoinsWhereItWouldLeaveNoTrace(t *testing.T) {
	register := func(l *log, id uint64, inherits bool, folder *quarryv1.Folder) error {
		return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1", InheritsExpiry: inherits}, Session: id, Folder: folder})
	}
	l := newInheritingLog(t)
	require.ErrorContains(t, register(l, 4, false, nil), "InheritsExpiry")
	require.ErrorContains(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 3, Address: "s:1"}}), "InheritsExpiry")
	require.NoError(t, register(l, 5, true, &quarryv1.Folder{Replicated: true}))
	require.ErrorContains(t, register(l, 4, false, nil), "InheritsExpiry", "that roll may be gone by the restore")
	for id := range uint64(3) {
		require.NoError(t, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: id + 1, GiveUpKeys: true}))
	}
	require.NoError(t, register(l, 4, false, nil), "whichever store is left will tell")
}

// Stores with rolls let in one that inherited no expiry, and were all replaced before the restore.
func TestNoFeedIsKeptIfNoStoreCanAnswerForTheTimeSinceTheBackup(t *testing.T) {
	require.NotZero(t, keepFeeds(t, newInheritingLog(t), 7, 8))
	require.Zero(t, keepFeeds(t, newInheritingLog(t), 1, 8))

	for expires, roll := range map[bool]*quarryv1.Roll{true: nil, false: {Stores: []uint64{7}}} {
		l := newInheritingLog(t)
		l = closedOn(t, l.snapshot(), l.now)
		for range 2 {
			folder := &quarryv1.Folder{Replicated: true, Roll: roll}
			require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 7, Address: "s:1", InheritsExpiry: true}, Session: 7, Folder: folder}))
			l.reload()
		}
		require.NoError(t, l.message(NameStores, &quarryv1.NameStoresRequest{Stores: []uint64{7}, KeepFeeds: true}))
		require.Equal(t, expires, l.DescribeRetention().GetDoubtfulUntil() != 0)
	}
}
