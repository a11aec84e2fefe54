package delivery

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/source"
)

func TestRoundsAreAsFrequentAsTheBudgetAllows(t *testing.T) {
	for name, c := range map[string]struct {
		// senders are in each core of the budget. changes come in each millisecond.
		senders float64
		changes int
		gap     time.Duration
	}{
		"fewest":       {senders: 200, changes: 1, gap: leastStep},
		"few":          {senders: 400, changes: 1, gap: 4 * time.Millisecond},
		"a crowd":      {senders: 3000, changes: 1, gap: 30 * time.Millisecond},
		"too many":     {senders: 20_000, changes: 1, gap: longestRound},
		"many changes": {senders: 5000, changes: 250, gap: longestRound},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				b.senderCount.Add(int64(c.senders * budget()))
				b.serving.Go(func() { b.Run(b.ctx) })
				grpc, framed := b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0), &b.connect(t).listener
				for ms := range 1000 {
					b.out.Changes(feedwire.AppendChange(nil, &region.Change{Key: []byte("k"), Timestamp: b.tickFor(time.Millisecond) + 1}))
					if ms%15 == 0 {
						b.log.Seal()
					}
					if b.source.Changes.Add(uint64(c.changes - 1)); ms == 500 {
						grpc.take()
						framed.take()
					}
				}
				synctest.Wait()
				for _, l := range []*listener{grpc, framed} {
					gaps, _ := l.take()
					require.InEpsilon(t, c.gap, slices.Min(gaps), 0.2)
					require.InEpsilon(t, c.gap, slices.Max(gaps), 0.2)
				}
			})
		})
	}
}

func TestALoneChangeIsSentAtOnce(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.serving.Go(func() { b.Run(b.ctx) })
		grpc, framed := b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0), &b.connect(t).listener
		time.Sleep(100*time.Millisecond + time.Microsecond)
		for i := range region.Timestamp(20) {
			time.Sleep(7 * time.Millisecond)
			b.out.Changes(feedwire.AppendChange(nil, &region.Change{Key: []byte("k"), Timestamp: logBase + 1 + i}))
			synctest.Wait()
			for _, l := range []*listener{grpc, framed} {
				require.True(t, slices.ContainsFunc(l.messages, time.Now().Equal))
			}
		}
	})
}

func TestMoreServersSendACrowdNoMorePackets(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		others := slices.Repeat([]*quarryv1.FeedServer{{Address: "other", Leased: true}}, 29)
		b.source.SetView(&source.View{Now: logBase, Directory: &quarryv1.ListFeedServersResponse{Servers: others}})
		b.senderCount.Add(99)
		b.serving.Go(func() { b.Run(b.ctx) })
		l := b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0)
		for range 500 {
			b.out.Changes(feedwire.AppendChange(nil, &region.Change{Key: []byte("k"), Timestamp: b.tickFor(time.Millisecond) + 1}))
			b.log.Seal()
		}
		gaps, _ := l.take()
		require.Equal(t, b.usualPeriod(), slices.Min(gaps))
	})
}

func TestOnlyASenderThatHasChangesIsGivenAnEarlyRound(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.senderCount.Add(int64(1000 * budget()))
		b.serving.Go(func() { b.Run(b.ctx) })
		follow := func(key string) *listener {
			keys := &quarryv1.KeyRange{Start: []byte(key), End: []byte(key + "z")}
			return &b.connectFor(t, &quarryv1.SubscribeRequest{After: logBase, Range: keys, Direct: true}).listener
		}
		before, written, after := follow("a"), follow("k"), follow("x")
		for ms := range 1000 {
			b.out.Changes(feedwire.AppendChange(nil, &region.Change{Key: []byte("k"), Timestamp: b.tickFor(time.Millisecond) + 1}))
			for _, l := range []*listener{before, written, after} {
				if ms == 500 {
					l.take()
				}
			}
		}
		synctest.Wait()
		gaps, _ := written.take()
		require.Less(t, slices.Max(gaps), b.usualPeriod())
		for _, idle := range []*listener{before, after} {
			gaps, _ := idle.take()
			require.Equal(t, b.usualPeriod(), slices.Min(gaps))
		}
	})
}
