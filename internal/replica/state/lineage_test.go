package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

func (l *log) open(lineage uint64) {
	l.position++
	_, err := l.Apply(l.position, opening(lineage, l.now, 0), false)
	require.NoError(l, err)
	l.reload()
}

// rankAt registers store 1.
func (l *log) rankAt(address string, session uint64) uint64 {
	require.NoError(l, l.registerAt(address, session))
	rank := l.legacy.Rank(l.position)
	require.NoError(l, l.timestampFor(session))
	return rank
}

func (l *log) resume(address string, session, rank uint64, used Floors) error {
	l.reload()
	return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{
		Store: &quarryv1.Store{Id: 1, Address: address}, Session: session, Resume: true, Rank: rank, RegisteredBefore: true, HighestTimestamp: uint64(used.Timestamp),
	})
}

func TestAnOpeningAllowsForWhatWasLostAtAnyVersion(t *testing.T) {
	lost := newLogAt(t, Version5)
	lost.flood(time.Minute)
	for version := Version1; version <= Version5; version++ {
		kept := newLogAt(t, version)
		kept.now = lost.now
		for _, lineage := range []uint64{9, 7} {
			kept.open(lineage)
			require.Equal(t, lineage, kept.Recovery())
			require.Equal(t, uint64(kept.Issued().Timestamp), kept.DescribeRetention().GetRestoredAt())
			requireAbove(t, kept, lost.Issued())
		}
		require.Equal(t, Version5, kept.Version())
	}
}

func TestAnOpeningAllowsForTheLostLeadersClock(t *testing.T) {
	l := newLogAt(t, Version5)
	_, err := l.Apply(l.position+1, opening(7, l.now, uint64(time.Hour.Milliseconds())), false)
	require.NoError(t, err)
	require.Greater(t, l.Issued().Timestamp, counters.TimestampAt(l.now+time.Hour.Milliseconds()))
}

func TestSiblingLineagesShareNoGenerationOrOrderID(t *testing.T) {
	first, second := newLogAt(t, Version5), newLogAt(t, Version5)
	first.open(1)
	second.now += 1000
	second.open(2)
	require.Greater(t, second.FeedDirectory().GetShards().GetGeneration(), first.FeedDirectory().GetShards().GetGeneration()+100)
	require.Greater(t, second.listed(1).GetForgottenAt(), first.orders.LastID+100_000)
}

func TestASessionResumesAfterAForcedRecovery(t *testing.T) {
	const incumbent, older, lost, later = 11, 12, 13, 14
	requireFenced := func(err error) { require.ErrorIs(t, err, refusal.Fenced) }
	var first uint64
	started := func() *log {
		l := newLogAt(t, Version5)
		l.serve(5 * time.Second)
		first = l.rankAt("a:1", incumbent)
		return l
	}
	recovered := func() *log {
		l := started()
		l.open(7)
		return l
	}
	history := started()
	moved, olderRank, lostRank := history.rankAt("b:1", incumbent), history.rankAt("b:1", older), history.rankAt("b:1", lost)

	l := recovered()
	named := wire.Decode(l.command(AllocateTimestamps, wire.AppendUints(nil, 1, incumbent)).Body)
	require.Equal(t, []uint64{uint64(l.Issued().Timestamp), uint64(Version5), 7}, []uint64{named.Uint(), named.Uint(), named.Uint()})
	ahead := Floors{Timestamp: counters.TimestampAt(l.now + 10*time.Minute.Milliseconds())}
	require.NoError(t, l.resume("a:1", incumbent, first, ahead))
	require.Greater(t, l.allocate(AllocateTimestamps, 1), uint64(ahead.Timestamp))
	require.NoError(t, l.resume("b:1", incumbent, moved, Floors{}))
	require.Equal(t, "b:1", l.listed(1).GetAddress())

	// The last to have registered wins in either order, though the store is live at another address.
	for _, order := range [][]uint64{{older, lost}, {lost, older}} {
		l = recovered()
		requireFenced(l.timestampFor(lost))
		for _, session := range order {
			err := l.resume("b:1", session, map[uint64]uint64{older: olderRank, lost: lostRank}[session], Floors{})
			require.True(t, err == nil || session == older, err)
		}
		require.NoError(t, l.timestampFor(lost))
		requireFenced(l.timestampFor(older))
		requireFenced(l.timestampFor(incumbent))
	}

	l = recovered()
	require.NoError(t, l.relabel(later))
	requireFenced(l.resume("a:1", lost, lostRank, Floors{}))
	require.NoError(t, l.timestampFor(later))

	l = recovered()
	labels := map[string]string{"zone": "new"}
	require.NoError(t, l.message(SetStoreLabels, &quarryv1.SetStoreLabelsRequest{Store: 1, Labels: labels}))
	require.NoError(t, l.resume("a:1", lost, lostRank, Floors{}))
	require.NoError(t, l.timestampFor(lost))
	require.Equal(t, labels, l.listed(1).GetLabels())

	// A drain changes the record too, but the labels are from before the registration.
	l = started()
	require.NoError(t, l.message(SetStoreLabels, &quarryv1.SetStoreLabelsRequest{Store: 1, Labels: labels}))
	l.open(7)
	require.NoError(t, l.message(DrainStore, &quarryv1.DrainStoreRequest{Store: 1}))
	require.NoError(t, l.resume("a:1", lost, lostRank, Floors{}))
	require.Empty(t, l.listed(1).GetLabels())

	l = recovered()
	l.rankAt("a:1", later)
	l.open(8)
	requireFenced(l.resume("b:1", lost, lostRank, Floors{}))
	require.NoError(t, l.timestampFor(later))
}

func TestASubscriberWhoseResumeWasLostGoesOnUnlessAnotherResumedLater(t *testing.T) {
	const earlier, lost, later = 11, 12, 13
	resume := func(l *log, token uint64) (rank uint64) {
		require.NoError(t, l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: "s"}, ResumeToken: token}))
		return l.legacy.Rank(l.position)
	}
	save := func(l *log, token, rank uint64) error {
		l.reload()
		return l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: "s", FencingToken: token}, Rank: rank})
	}
	history, l := newLogAt(t, Version5), newLogAt(t, Version5)
	var earlierRank uint64
	for _, each := range []*log{history, l} {
		require.NoError(t, each.subscribe("s", 0, time.Hour))
		earlierRank = resume(each, earlier)
	}
	lostRank := resume(history, lost)
	l.open(7)
	require.NoError(t, save(l, lost, lostRank))
	require.ErrorIs(t, save(l, earlier, earlierRank), refusal.Fenced)
	resume(l, later)
	l.open(8)
	require.ErrorIs(t, save(l, lost, lostRank), refusal.Fenced)
}

func TestALostRegistrationDoesNotOutrankALaterOneWhateverItsTimestamps(t *testing.T) {
	const lost, later = 11, 12
	history, l := newLogAt(t, Version5), newLogAt(t, Version5)
	history.counters.LastTimestamp = counters.TimestampAt(history.now + time.Hour.Milliseconds())
	lostRank := history.rankAt("a:1", lost)
	l.open(7)
	l.rankAt("a:1", later)
	require.ErrorIs(t, l.resume("a:1", lost, lostRank, Floors{}), refusal.Fenced)
	require.NoError(t, l.timestampFor(later))
}

// opening is the entry with which release 30a1359 went on after a forced recovery.
func opening(lineage uint64, nowMillis int64, aheadMillis uint64) []byte {
	entry := AppendCommand(nil, OpenLineage, wire.AppendUints(nil, lineage, aheadMillis))
	Stamp(entry, Version5, nowMillis)
	return entry
}
