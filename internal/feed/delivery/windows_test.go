package delivery

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

// manyRegions are stores that take a minute to look at their regions, however little has changed.
type manyRegions struct{ *bench }

func (m manyRegions) History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error {
	wake.Sleep(ctx, time.Minute)
	return m.bench.History(ctx, keys, after, through, yield)
}

func TestHistoryIsReadFasterThanItWasWrittenThoughEachWindowCostsMuch(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.sessions.Past = history.New(manyRegions{b}, share)
		b.sessions.Past.WindowBytes = 64 << 10
		b.store(32, 256, 1<<10)
		l := b.subscribe(&quarryv1.SubscribeRequest{After: 1}, 0)
		time.Sleep(region.Timestamp(logBase).Time().Sub(region.Timestamp(0).Time()) / 2)
		l.requireCaughtUp(t, len(b.stored))
	})
}

func TestAMovedBoundaryCostsHistoryOnlyForTheKeysThatMoved(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const moved, end = logBase + 40*history.Grain, logBase + 64*history.Grain
		b.sessions.Past.WindowBytes = 64 << 10
		b.store(4, 64, 10<<10)
		b.log.Skip(region.Range{Start: []byte{3}}, moved)
		for n := range b.stored {
			c := &b.stored[n%4*64+n/4]
			if c.Timestamp = logBase + region.Timestamp(n/4+1)*history.Grain; c.Key[0] != 3 || c.Timestamp > moved {
				c.Value = nil
				_, _ = b.log.AppendEncoded(feedwire.AppendChange(nil, c))
				b.log.Seal()
			}
		}
		b.beforeYield = func(ctx context.Context, c *region.Change) error {
			if c.Key[0] != 3 {
				t.Errorf("key %d was read from its store", c.Key[0])
			}
			return ctx.Err()
		}
		b.resolve(end)
		b.source.SetView(&source.View{Now: end})
		l := b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0)
		time.Sleep(time.Second)
		require.Equal(t, len(b.stored), l.changes())
		require.Equal(t, end, l.resolved)
	})
}

func TestASlowReaderOfLongHistoryIsResolvedEarly(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		// It takes a minute for the bytes of a usual window, and history is four times that.
		b.sessions.Past.WindowBytes = 4 << 20
		b.store(16, 256, 4<<10)
		l := b.subscribe(&quarryv1.SubscribeRequest{After: 1}, 450*time.Millisecond)
		time.Sleep(2 * time.Minute)
		_, gaps := l.take()
		require.Greater(t, len(gaps), 3)
		time.Sleep(8 * time.Minute)
		l.requireCaughtUp(t, len(b.stored))
	})
}

// A sink that keeps being restarted goes on from its last resolved timestamp.
func TestAReaderWhoseEveryLifeIsShorterThanAWindowCatchesUp(t *testing.T) {
	restartAfter(t, 16<<20, 0)
}

// The wait makes the stores look so slow that a short window would never catch up.
func TestSoDoesOneThatFirstWaitsLongForAStoreInEachLife(t *testing.T) {
	restartAfter(t, 24<<20, 20*time.Second)
}

func restartAfter(t *testing.T, lifeBytes int, firstWait time.Duration) {
	onBench(t, func(t *testing.T, b *bench) {
		const keys, seconds, valueBytes = 64, 64, 16 << 10
		var wait atomic.Int64
		b.beforeYield = func(ctx context.Context, _ *region.Change) error {
			if pause := time.Duration(wait.Swap(0)); pause > 0 {
				wake.Sleep(ctx, pause)
			}
			return ctx.Err()
		}
		b.sessions.Past.WindowBytes = 64 << 20
		value, saved, sent := make([]byte, valueBytes), logBase-seconds*history.Grain, 0
		for i := range region.Timestamp(keys * seconds) {
			b.stored = append(b.stored, region.Change{Key: []byte{byte(i / seconds)}, Value: value, Timestamp: saved + (i%seconds+1)*history.Grain})
		}
		for saved < logBase {
			require.Less(t, sent, 3*keys*seconds*valueBytes)
			wait.Store(int64(firstWait))
			sub, err := b.admit(b.ctx, &quarryv1.SubscribeRequest{After: uint64(saved), Direct: true}, new(session.Sender), func() {})
			require.NoError(t, err)
			for room, end := make([]byte, 0, framedBytes), sent+lifeBytes; sent < end && saved < logBase; time.Sleep(time.Millisecond) {
				m, _, err := sub.Read(room, time.Now())
				require.NoError(t, err)
				saved, sent = max(saved, m.Resolved), sent+len(m.Changes)
			}
			sub.Dismiss()
		}
	})
}

// largeMap is stores that take three seconds to look at their regions.
type largeMap struct{ *bench }

func (m largeMap) History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error {
	wake.Sleep(ctx, 3*time.Second)
	return m.bench.History(ctx, keys, after, through, yield)
}

func TestAMinuteOfLightHistoryCostsFewPassesOverALargeMap(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const keys, seconds, after = 64, 64, logBase - 64*history.Grain
		b.sessions.Past = history.New(largeMap{b}, 128<<20)
		value := make([]byte, 2<<10)
		for i := range region.Timestamp(keys * seconds) {
			b.stored = append(b.stored, region.Change{Key: []byte{byte(i / seconds)}, Value: value, Timestamp: after + (i%seconds+1)*history.Grain})
		}
		l := b.subscribe(&quarryv1.SubscribeRequest{After: uint64(after)}, 0)
		time.Sleep(time.Minute)
		l.requireCaughtUp(t, len(b.stored))
		require.LessOrEqual(t, b.sessions.Past.Reads.Load(), uint64(3))
	})
}
