package server

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

func (*bench) HistorySoFar(_ context.Context, keys region.Range, _, _ region.Timestamp, _ func(*region.Change) error, skip func(region.Range)) error {
	skip(keys)
	return nil
}

// hold has the cluster's time go on, while the keys stay resolved to logBase.
func (b *bench) hold() { b.source.view.Store(&view{now: 3 * logBase, cutoff: 2 * logBase}) }

func TestSlowHistoryOfAHeldRangeIsStillRead(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 1, 10)
		b.hold()
		b.beforeYield = func(ctx context.Context, _ *region.Change) error {
			wake.Sleep(ctx, 10*time.Second)
			return ctx.Err()
		}
		l := b.subscribe(&quarryv1.SubscribeRequest{After: 1}, 0)
		time.Sleep(time.Minute)
		l.requireCaughtUp(t, len(b.stored))
	})
}

func TestProgressStaysWhereASubscriberWaitsForHistory(t *testing.T) {
	const givenUp, waiting, now = logBase / 4, logBase / 2, 3 * logBase
	for name, held := range map[string]bool{"beside a hold": true, "with every key captured": false} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				if b.store(4, 1, 10); held {
					b.hold()
				}
				back := time.Now().Add(time.Minute)
				b.beforeYield = func(ctx context.Context, _ *region.Change) error {
					if time.Now().Before(back) {
						return refusal.Unavailable.Because("the store is away")
					}
					return ctx.Err()
				}
				saveNext := func() uint64 {
					time.Sleep(renewEvery)
					return b.lease.progress(&measurement{now: now}).GetCaptured()
				}
				b.lease.givenUp.Store(givenUp)
				b.subscribe(&quarryv1.SubscribeRequest{After: givenUp - 1}, 0)
				l := b.subscribe(&quarryv1.SubscribeRequest{After: waiting}, 0)
				for time.Sleep(laggingAfter); time.Until(back) > renewEvery; {
					require.EqualValues(t, waiting, saveNext())
				}
				time.Sleep(time.Minute)
				saveNext()
				l.requireCaughtUp(t, len(b.stored))
				if held {
					require.EqualValues(t, logBase, saveNext())
					b.resolve(now)
					saveNext()
				}
				require.EqualValues(t, now, saveNext())
			})
		})
	}
}

func TestProgressStaysWhereASubscriberWaitsForContents(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 1, 10)
		b.beforeYield = func(context.Context, *region.Change) error { return refusal.Unavailable.Because("the store is away") }
		b.subscribe(&quarryv1.SubscribeRequest{After: logBase, Contents: true}, 0)
		time.Sleep(laggingAfter + renewEvery)
		require.EqualValues(t, logBase, b.lease.progress(&measurement{now: 3 * logBase}).GetCaptured())
	})
}

func TestASubscriberThatReadsHistorySlowlyHoldsNoProgress(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(8, 32, 10<<10)
		// At first nothing is resolved, as for any new range.
		b.resolve(0)
		b.subscribe(&quarryv1.SubscribeRequest{After: 1}, time.Second)
		time.Sleep(renewEvery)
		b.resolve(logBase)
		time.Sleep(20 * time.Second)
		require.EqualValues(t, logBase, b.lease.progress(&measurement{now: logBase}).GetCaptured())
	})
}

func TestLagDoesNotBlameASubscriberThatWaitsForHistory(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(2, 1, 1<<10)
		b.beforeYield = func(ctx context.Context, c *region.Change) error {
			if c.Key[0] > 0 {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		body, err := proto.Marshal(&quarryv1.SubscribeRequest{After: 1})
		require.NoError(t, err)
		m := newMux(b.Server, new(lossyConn))
		require.NoError(t, b.admitTo(m, body))
		m.byID[1].credit = 1
		b.serving.Go(func() { _ = m.run(b.ctx); m.close() })
		time.Sleep(time.Second)
		require.Equal(t, phaseStalled, b.slowest(region.Range{}, 1)[0].GetState())
		m.requests <- grant(1 << 20)
		time.Sleep(time.Second)
		require.Equal(t, phaseHistory, b.slowest(region.Range{}, 1)[0].GetState())
	})
}

func (*bench) Previous(context.Context, previous.Question, func(*region.Change) error) error {
	return errors.ErrUnsupported
}
