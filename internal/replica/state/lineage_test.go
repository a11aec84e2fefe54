package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

func (l *log) open(lineage uint64) {
	l.position++
	_, err := l.Apply(l.position, Opening(lineage, l.now, 0), false)
	require.NoError(l, err)
	l.reload()
}

func (l *log) resume(session uint64, used Floors) error {
	l.reload()
	return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{
		Store: &quarryv1.Store{Id: 1, Address: "a:1"}, Session: session, Resume: true, RegisteredBefore: true, HighestTimestamp: uint64(used.Timestamp),
	})
}

func TestAnOpeningAllowsForWhatWasLostAtAnyVersion(t *testing.T) {
	lost := newLog(t)
	lost.flood(time.Minute)
	for version := Version1; version <= Newest; version++ {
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

func TestSiblingLineagesShareNoGenerationOrOrderID(t *testing.T) {
	first, second := newLog(t), newLog(t)
	first.open(1)
	second.now += 1000
	second.open(2)
	require.Greater(t, second.feeds.shards.generation, first.feeds.shards.generation+100)
	require.Greater(t, second.roll.general, first.orders.lastID+100_000)
}

func TestASessionResumesAfterAForcedRecovery(t *testing.T) {
	const incumbent, lost, older, later = 11, 12, 13, 14
	requireFenced := func(err error) { require.ErrorIs(t, err, refusal.Fenced) }
	recovered := func() *log {
		l := newLog(t)
		l.serve(5 * time.Second)
		require.NoError(t, l.registerAt("a:1", incumbent))
		require.NoError(t, l.timestampFor(incumbent))
		l.open(7)
		return l
	}

	l := recovered()
	named := wire.Decode(l.command(AllocateTimestamps, wire.AppendUints(nil, 1, incumbent)).Body)
	require.Equal(t, []uint64{uint64(l.Issued().Timestamp), uint64(Newest), 7}, []uint64{named.Uint(), named.Uint(), named.Uint()})
	ahead := Floors{Timestamp: timestampAt(l.now + 10*time.Minute.Milliseconds())}
	require.NoError(t, l.resume(incumbent, ahead))
	answer := wire.Decode(l.command(AllocateTimestamps, wire.AppendUints(nil, 1, incumbent)).Body)
	require.Greater(t, answer.Uint(), uint64(ahead.Timestamp))

	requireFenced(l.timestampFor(lost))
	require.NoError(t, l.resume(lost, Floors{}))
	require.NoError(t, l.timestampFor(lost))
	requireFenced(l.timestampFor(incumbent))
	requireFenced(l.resume(older, Floors{}))
	l.open(8)
	requireFenced(l.resume(older, Floors{}))

	l = recovered()
	require.NoError(t, l.registerAt("a:1", later))
	requireFenced(l.resume(lost, Floors{}))
	require.NoError(t, l.timestampFor(later))
}
