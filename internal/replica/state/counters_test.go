package state

import (
	"bufio"
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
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

var largestCalls = map[Kind]uint64{AllocateIDs: region.MaxIDs, AllocateTimestamps: region.MaxTimestamps}

// drain takes all that a counter will give in this millisecond to calls of count.
func (l *log) drain(kind Kind, count uint64) {
	for range 5000 {
		if err := l.command(kind, wire.AppendUints(nil, count)).Err; err != nil {
			require.ErrorIs(l, err, refusal.Overloaded)
			return
		}
	}
	require.Fail(l, "a loop of large calls was never refused")
}

// flood takes nearly all that both counters will give, over some time.
func (l *log) flood(d time.Duration) {
	const steps = 4
	for range steps {
		l.now += d.Milliseconds() / steps
		for kind, largest := range largestCalls {
			l.drain(kind, largest)
			l.drain(kind, largest>>8)
		}
	}
}

// refounded returns a cluster founded at a time on a backup.
func refounded(t *testing.T, backup []byte, least Floors, now int64) *log {
	l := newLog(t)
	require.NoError(t, l.Restore(1, bufio.NewReader(bytes.NewReader(backup))))
	l.position, l.now = 1, now
	l.Refound(l.SafeFloors(least, time.UnixMilli(now)), Founding{Vouched: true, KeepFeeds: true}, time.UnixMilli(now))
	return l
}

func requireAbove(t *testing.T, l *log, lost Floors) {
	t.Helper()
	require.Greater(t, l.allocate(AllocateIDs, 1), lost.ID)
	require.Greater(t, l.allocate(AllocateTimestamps, 1), uint64(lost.Timestamp))
}

func TestLargeCallsInALoopNeitherRunAheadNorStarveOthers(t *testing.T) {
	l := newLog(t)
	for range 20 {
		l.now += 50
		for kind, largest := range largestCalls {
			l.drain(kind, largest)
			for range 20 {
				l.allocate(kind, 1000)
			}
		}
	}
	require.Less(t, l.counters.LastTimestamp.Time().UnixMilli()-l.now, int64(1100))
	require.Less(t, l.counters.LastID, uint64(1<<42))
	l.now += 10_000
	for kind, largest := range largestCalls {
		l.allocate(kind, largest)
	}
}

func TestVersion1HasNoRates(t *testing.T) {
	l := newLogAt(t, Version1)
	for i := range uint64(2000) {
		require.Equal(t, 1+i*region.MaxIDs, l.allocate(AllocateIDs, region.MaxIDs))
		l.allocate(AllocateTimestamps, region.MaxTimestamps)
	}
}

// Each life is flooded and then lost. The next starts from any backup so far, of any life.
func TestEveryRestoreStartsAboveEveryEarlierLife(t *testing.T) {
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 0))
		l := newLogAt(t, Version1+Version(seed%2))
		backups := [][]byte{l.snapshot()}
		l.version = Newest
		for range 6 {
			for range 2 {
				l.flood([]time.Duration{20 * time.Millisecond, 8 * time.Second, 5 * time.Hour}[rng.IntN(3)])
				backups = append(backups, l.snapshot())
			}
			lost := l.Issued()
			l = refounded(t, backups[rng.IntN(len(backups))], Floors{}, l.now+10)
			requireAbove(t, l, lost)
			require.Less(t, l.counters.LastTimestamp.Time().UnixMilli()-l.now, int64(71_000), "the manual says 70 s")
		}
	}
}

func TestRestoringTwiceWhenTheCountersAreAhead(t *testing.T) {
	ahead := func(l *log, d time.Duration) region.Timestamp { return counters.TimestampAt(l.now + d.Milliseconds()) }
	for name, prepare := range map[string]func(l *log) (least Floors){
		"high floors are given": func(l *log) Floors { return Floors{ID: math.MaxInt64, Timestamp: ahead(l, 30*time.Minute)} },
		"far floors are given":  func(l *log) Floors { return Floors{ID: math.MaxInt64, Timestamp: ahead(l, 400*time.Hour)} },
		"high floors were given before": func(l *log) Floors {
			l.Refound(Floors{ID: math.MaxInt64, Timestamp: ahead(l, 25*time.Hour)}, Founding{Vouched: true, KeepFeeds: true}, time.UnixMilli(l.now))
			return Floors{}
		},
		"the floor is among reported IDs": func(l *log) Floors {
			ranges := wire.Decode(wire.AppendUints(nil, 1<<50, 1<<60, 1<<60+5, 1<<61))
			sections := l.counters.Sections()
			sections[slices.IndexFunc(sections, func(s rules.Section) bool { return s.Capture != nil })].Load(&ranges)
			return Floors{}
		},
		"the last leader's clock was fast": func(l *log) Floors {
			l.now += 25 * time.Hour.Milliseconds()
			l.allocate(AllocateTimestamps, 1)
			l.now -= 25 * time.Hour.Milliseconds()
			return Floors{}
		},
	} {
		for _, version := range []Version{Version1, Version2} {
			t.Run(name, func(t *testing.T) {
				l := newLogAt(t, version)
				least := prepare(l)
				backup := l.snapshot()
				l.version = Newest
				for range 3 {
					l.flood(8 * time.Second)
					lost := l.Issued()
					l = refounded(t, backup, least, l.now+10)
					requireAbove(t, l, lost)
					requireAbove(t, l, least)
				}
			})
		}
	}
}

func TestALeaderWhoseClockIsBehindGoesOnServing(t *testing.T) {
	l := newLog(t)
	l.flood(time.Second)
	l.now -= 365 * 24 * time.Hour.Milliseconds()
	for range 100 {
		l.now++
		lost := l.Issued()
		requireAbove(t, l, lost)
	}
}

func TestSkippingAheadPassesWhatWasLost(t *testing.T) {
	lost, kept := newLogAt(t, Version4), newLogAt(t, Version4)
	lost.flood(time.Minute)
	kept.now = lost.now
	require.NoError(t, kept.command(SkipAhead, wire.AppendUints(nil, 7)).Err)
	requireAbove(t, kept, lost.Issued())

	before := kept.Issued()
	kept.now += 1000
	kept.command(SkipAhead, wire.AppendUints(nil, 7))
	require.Equal(t, before, kept.Issued())
}

func TestAStoreRaisesTheCountersByAnHourUnderVersion7(t *testing.T) {
	l := newLogAt(t, Version7)
	register := func(used Floors) error {
		return l.message(RegisterStore, &quarryv1.RegisterStoreRequest{
			Store: &quarryv1.Store{Id: 1, Address: "s:1"}, HighestRegionId: used.ID, HighestTimestamp: uint64(used.Timestamp),
		})
	}
	used := l.SafeFloors(Floors{}, time.UnixMilli(l.now).Add(59*time.Minute-counters.MaxSlack))
	require.NoError(t, register(used))
	requireAbove(t, l, used)

	issued, far := l.Issued(), l.SafeFloors(Floors{}, time.UnixMilli(l.now).Add(61*time.Minute))
	require.ErrorContains(t, register(Floors{ID: far.ID}), "--id-floor")
	require.ErrorContains(t, register(Floors{Timestamp: far.Timestamp}), "--time-floor")
	require.NoError(t, register(Floors{ID: 1, Timestamp: 1}))
	require.Equal(t, issued, l.Issued())

	l.Refound(Floors{ID: math.MaxInt64, Timestamp: far.Timestamp}, Founding{Vouched: true, KeepFeeds: true}, time.UnixMilli(l.now))
	require.NoError(t, register(l.Issued()), "what the cluster has reached is never too far")
}

func TestReportedIDsAreNotHandedOut(t *testing.T) {
	for _, version := range []Version{Version1, Version2} {
		l := newLogAt(t, version)
		body, _ := encode([]region.Report{report(1, "a", "b"), report(2, "b", "c"), report(5, "c", "d"), report(math.MaxUint64, "d", "e")})
		l.command(Reports, body)
		merged := report(5, "b", "d")
		merged.Epoch.Version++
		body, _ = encode([]region.Report{merged})
		l.command(Reports, body)
		require.EqualValues(t, 3, l.Map.Stats().Regions)
		l.version = Newest
		require.EqualValues(t, 3, l.allocate(AllocateIDs, 1))

		restored := newLog(t)
		require.NoError(t, restored.Restore(l.position, bufio.NewReader(bytes.NewReader(l.snapshot()))))
		require.EqualValues(t, 6, restored.allocate(AllocateIDs, 2))
		require.EqualValues(t, 8, restored.allocate(AllocateIDs, region.MaxIDs))
	}
}

func TestAStoresSlackMovesTimestampsAtMostOnceAfterARestore(t *testing.T) {
	l := newLog(t)
	restart := func(id uint64) (moved bool) {
		l.reload()
		bound := counters.Later(region.Timestamp(l.allocate(AllocateTimestamps, 1)), 5*time.Second)
		l.registerBound(id, bound)
		return l.counters.LastTimestamp >= bound
	}
	l.registerBound(1, 1)
	require.False(t, restart(1))
	l.Refound(Floors{Timestamp: counters.TimestampAt(l.now + 3*time.Hour.Milliseconds())}, Founding{Vouched: true, KeepFeeds: true}, time.UnixMilli(l.now))
	require.True(t, restart(1))
	require.False(t, restart(1))
	l.now += 5 * time.Hour.Milliseconds()
	require.True(t, restart(2), "however late a store comes, its numbers may be the lost cluster's")
	require.False(t, restart(2))
}
