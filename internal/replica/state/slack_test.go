package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

func TestRestoresOfOneBackupRiseThoughAStoreRoundsUpItsBound(t *testing.T) {
	for _, slack := range []time.Duration{0, 5 * time.Second, 50 * time.Second, counters.MaxSlack} {
		l := newLog(t)
		backup := l.snapshot()
		for range 5 {
			used := region.Timestamp(l.allocate(AllocateTimestamps, 1))
			l = refounded(t, backup, Floors{}, l.now+1000)
			require.Greater(t, region.Timestamp(l.allocate(AllocateTimestamps, 1)), used, "with a slack of %v", slack)

			request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}, HighestTimestamp: uint64(counters.Later(used, slack))}
			restored := l.now
			for err := l.message(RegisterStore, request); err != nil; err = l.message(RegisterStore, request) {
				require.ErrorIs(t, err, refusal.Unavailable)
				require.Less(t, l.now-restored, slack.Milliseconds())
				l.now += 1000
			}
			require.Greater(t, l.allocate(AllocateTimestamps, 1), request.GetHighestTimestamp())
		}
	}
}

func TestNoStoresTakeTimestampsPastTheNextFloor(t *testing.T) {
	for name, closed := range map[string]bool{"open": false, "closed": true} {
		l := newLog(t)
		backup := l.snapshot()
		if closed {
			l = closedOn(t, backup, l.now)
		}
		for id := range uint64(30) {
			l.registerBound(id+1, counters.Later(max(l.Issued().Timestamp, counters.TimestampAt(l.now)), 5*time.Second))
			require.Greater(t, closedOn(t, backup, l.now+10).Issued().Timestamp, l.Issued().Timestamp, "%s, store %d", name, id+1)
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

// registerBound registers a store as soon as its bound is taken.
func (l *log) registerBound(id uint64, bound region.Timestamp) {
	request := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}, HighestTimestamp: uint64(bound)}
	for began := l.now; ; l.serve(time.Second) {
		err := l.message(RegisterStore, request)
		if err == nil {
			return
		}
		require.ErrorIs(l, err, refusal.Unavailable)
		require.Less(l, l.now-began, 33*counters.MaxSlack.Milliseconds())
	}
}

func TestSlackDoesNotAddUpOverRestoresOfABackupThatIsFarAhead(t *testing.T) {
	t.Parallel()
	for _, slack := range []time.Duration{10 * time.Millisecond, 10 * time.Second, counters.MaxSlack} {
		l := newLog(t)
		l = refounded(t, l.snapshot(), Floors{Timestamp: counters.Later(counters.TimestampAt(l.now), 24*time.Hour)}, l.now)
		backup := l.snapshot()
		for range 5 {
			l.flood(20 * time.Millisecond)
			used := l.Issued()
			l = refounded(t, backup, Floors{}, l.now+10)
			requireAbove(t, l, used)
			l.reload()
			l.registerBound(1, counters.Later(used.Timestamp, slack))
			requireAbove(t, l, Floors{Timestamp: counters.Later(used.Timestamp, slack)})
		}
	}
}

func TestTheLastTimestampThatLedTheClockIsKept(t *testing.T) {
	t.Parallel()
	l := newLog(t)
	l.flood(time.Millisecond)
	l.serve(2 * time.Second)
	ordinary := l.DescribeRetention().GetAheadUntil()
	l.allocate(AllocateTimestamps, 1)
	require.Equal(t, ordinary, l.DescribeRetention().GetAheadUntil())

	l.registerOnConsent(boundOf(1, counters.Later(counters.TimestampAt(l.now), 3*time.Minute)))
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
