package state

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// closedOn returns a cluster founded at a time on a backup, by an operator who has said nothing more.
func closedOn(t *testing.T, backup []byte, now int64) *log {
	l := newLog(t)
	require.NoError(t, l.Restore(1, bufio.NewReader(bytes.NewReader(backup))))
	l.position, l.now = 1<<20, now
	l.Refound(l.SafeFloors(Floors{}, time.UnixMilli(now)), Founding{}, time.UnixMilli(now))
	return l
}

func newClosedLog(t *testing.T) *log {
	l := newLog(t)
	return closedOn(t, l.snapshot(), l.now)
}

func (l *log) name(stores ...uint64) error {
	return l.message(NameStores, &quarryv1.NameStoresRequest{Stores: stores})
}

func (l *log) requireClosed(claims bool) {
	l.Helper()
	l.reload()
	require.ErrorIs(l, l.command(AllocateTimestamps, wire.AppendUints(nil, 1)).Err, refusal.ErrClosed)
	require.ErrorIs(l, l.command(AllocateIDs, wire.AppendUints(nil, 1)).Err, refusal.ErrClosed)
	require.ErrorIs(l, l.subscribe("s", 0, time.Hour), refusal.ErrClosed)
	heartbeat, _ := encode([]region.Report{report(1, "a", "b")})
	require.Equal(l, claims, l.command(Reports, heartbeat).Err != nil)
	require.Equal(l, claims, l.CheckRoutes() != nil)
	require.Equal(l, claims, l.Closure().GetClaims())
}

func TestAClusterWithoutClaimsOpensOnceTheNamedStoresHaveRegistered(t *testing.T) {
	l := newClosedLog(t)
	bound := counters.TimestampAt(l.now + 30*time.Minute.Milliseconds())
	l.registerBound(1, 0)
	l.serve(time.Minute)
	l.requireClosed(false)
	require.NoError(t, l.name(1, 2, 7, 8))
	l.registerBound(2, 0)
	l.requireClosed(false)
	require.Equal(t, []uint64{7, 8}, l.Closure().GetAwaited())
	l.registerOnConsent(boundOf(7, bound))
	l.requireClosed(false)
	require.ErrorIs(t, l.remove(8, false), refusal.NotFound)
	require.NoError(t, l.remove(8, true))
	require.Nil(t, l.Closure())
	requireAbove(t, l, Floors{Timestamp: bound})
	require.EqualValues(t, counters.Later(bound, time.Second), l.DescribeRetention().GetDoubtfulUntil(), "the advised floor is a second later")
	require.Equal(t, 4, l.StoreCount(), "a store that was not named may still come")
}

func TestAProcessOfTheLostClusterGetsNoTimestamps(t *testing.T) {
	l := newLog(t)
	require.NoError(t, l.registerAt("s:1", 10))
	l = refounded(t, l.snapshot(), Floors{}, l.now)
	require.ErrorIs(t, l.timestampFor(10), refusal.Fenced)
	require.ErrorIs(t, l.timestampFor(11), refusal.Fenced, "it registered after the backup")
}

func TestOnlyAPlanOpensAClusterWithClaims(t *testing.T) {
	for name, inBackup := range map[string]bool{"the backup has claims": true, "the backup is from before them": false} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			var lost region.Mark
			if inBackup {
				lost = l.startFolder(1, 10, new(quarryv1.Folder))
			}
			l = closedOn(t, l.snapshot(), l.now)
			require.NoError(t, l.name(1, 7))
			l.requireClosed(inBackup)

			lost = region.Mark{Registration: lost.Registration + 1<<30}
			l.startFolder(7, 70, &quarryv1.Folder{Foreign: true})
			l.startFolder(2, 20, &quarryv1.Folder{Foreign: true})
			require.Error(t, l.registry.Open(rules.Step{Position: l.position}))
			mark := l.startFolder(1, 11, &quarryv1.Folder{Foreign: true, Mark: wire.MarkToProto(lost)})
			require.Positive(t, mark.Compare(lost))
			l.requireClosed(true)

			l.registry.AdoptClaims()
			require.NoError(t, l.registry.Open(rules.Step{Position: l.position}))
			require.NoError(t, l.timestampFor(11))
			require.NoError(t, l.CheckRoutes())
			require.ErrorIs(t, l.timestampFor(20), refusal.Fenced, "it was not named")
			require.Equal(t, 2, l.StoreCount())
			_, err := l.registerFolder(9, 90, &quarryv1.Folder{Foreign: true})
			require.ErrorIs(t, err, refusal.OldFolder)
			require.ErrorContains(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 9, Address: "s:1"}}), "with its folder")
		})
	}
}

func TestNoFloorOpensAClusterWithClaims(t *testing.T) {
	l := newLog(t)
	l.startFolder(1, 10, new(quarryv1.Folder))
	refounded(t, l.snapshot(), Floors{}, l.now).requireClosed(true)
}

func TestABoundFarAheadNeedsConsent(t *testing.T) {
	l := newClosedLog(t)
	require.NoError(t, l.name(1, 2))
	register := func(id uint64, lead time.Duration) error {
		bound := counters.TimestampAt(l.now + lead.Milliseconds())
		return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}, HighestTimestamp: uint64(bound)})
	}
	require.NoError(t, register(1, counters.FloorLead))
	require.ErrorIs(t, register(2, counters.FloorLead+counters.MaxSlack), refusal.Unavailable, "stores cannot take turns to push it on")
	require.ErrorIs(t, register(2, 100*time.Minute), refusal.NotReady)
	l.requireClosed(false)
	ahead := l.Closure().GetAheadTimestamp()
	require.NoError(t, l.message(RaiseFloors, &quarryv1.RaiseFloorsRequest{Timestamp: ahead}))
	require.Zero(t, l.Closure().GetAheadStore())
	require.NoError(t, register(2, 100*time.Minute))
	require.Greater(t, l.allocate(AllocateTimestamps, 1), ahead)
	require.ErrorIs(t, l.message(RaiseFloors, &quarryv1.RaiseFloorsRequest{Timestamp: 1 << 63}), refusal.Invalid)
}

func TestFeedsGoOnOnlyOnTheOperatorsWord(t *testing.T) {
	open := func(backup []byte, now int64, keepFeeds bool) *log {
		l := closedOn(t, backup, now)
		require.NoError(t, l.message(NameStores, &quarryv1.NameStoresRequest{Stores: []uint64{1, 2, 3}, KeepFeeds: keepFeeds}))
		for id := range uint64(3) {
			require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id + 1, Address: "s:1", InheritsExpiry: true}}))
		}
		l.reload()
		return l
	}
	l := newInheritingLog(t)
	require.Zero(t, open(l.snapshot(), l.now, true).DescribeRetention().GetDoubtfulUntil())
	l = open(l.snapshot(), l.now, false)
	first := l.DescribeRetention().GetRestoredAt()
	require.ErrorContains(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{LostPoint: 1}), "--keep-feeds")
	require.Equal(t, first, l.DescribeRetention().GetDoubtfulUntil())
	require.Equal(t, first, open(l.snapshot(), l.now+1000, true).DescribeRetention().GetDoubtfulUntil(), "the word covers one restore")
}
