package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

// Each life is flooded, but for the bound of its store, which ticks, only a router would know how far.
func TestRestoresOfOneBackupRiseThoughAStoreRoundsUpItsBound(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{0, 24 * time.Hour} {
		for _, slack := range []time.Duration{10 * time.Millisecond, 5 * time.Second, counters.MaxSlack} {
			l := newLog(t)
			l = refounded(t, l.snapshot(), Floors{Timestamp: counters.Later(counters.TimestampAt(l.now), lead)}, l.now)
			backup := l.snapshot()
			for range 5 {
				bound := counters.Later(region.Timestamp(l.allocate(AllocateTimestamps, 1)), slack)
				l.flood(20 * time.Millisecond)
				used := l.Issued()
				l = closedOn(t, backup, l.now+10)
				require.NoError(t, l.name(1))
				l.registerBound(1, bound)
				requireAbove(t, l, Floors{ID: used.ID, Timestamp: max(used.Timestamp, bound)})
			}
		}
	}
}

func TestASecondRestoreRisesThoughTheBackupIsFarAhead(t *testing.T) {
	l := newLog(t)
	l = refounded(t, l.snapshot(), Floors{Timestamp: counters.Later(counters.TimestampAt(l.now), 30*time.Minute)}, l.now)
	bound, backup := counters.Later(region.Timestamp(l.allocate(AllocateTimestamps, 1)), counters.MaxSlack), l.snapshot()
	l = refounded(t, backup, Floors{}, l.now+1000)
	require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}, HighestTimestamp: uint64(bound)}))
	used := l.allocate(AllocateTimestamps, 1)
	require.Greater(t, refounded(t, backup, Floors{}, l.now+1000).allocate(AllocateTimestamps, 1), used)
}

func (l *log) registerBound(id uint64, bound region.Timestamp) {
	require.NoError(l, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}, HighestTimestamp: uint64(bound)}))
}

func TestTheLastTimestampThatLedTheClockIsKept(t *testing.T) {
	t.Parallel()
	l := newLog(t)
	l.flood(time.Millisecond)
	l.serve(2 * time.Second)
	ordinary := l.DescribeRetention().GetAheadUntil()
	l.allocate(AllocateTimestamps, 1)
	require.Equal(t, ordinary, l.DescribeRetention().GetAheadUntil())

	l.registerBound(1, counters.Later(counters.TimestampAt(l.now), 3*time.Minute))
	early := l.allocate(AllocateTimestamps, 1)
	l.allocate(AllocateTimestamps, 1)
	l.serve(4 * time.Minute)
	l.reload()
	require.Equal(t, early+1, l.DescribeRetention().GetAheadUntil())
}

func TestAClusterThatGaveNoTimestampIsRestoredNoFurtherAhead(t *testing.T) {
	ticked, subscribed := newLog(t), newLog(t)
	ticked.serve(3 * time.Second)
	require.NoError(t, subscribed.subscribe("audit", 0, time.Hour))
	for _, l := range []*log{ticked, subscribed} {
		require.Equal(t, counters.Later(counters.TimestampAt(l.now), counters.FloorLead), l.SafeFloors(Floors{}, time.UnixMilli(l.now)).Timestamp)
	}
}
