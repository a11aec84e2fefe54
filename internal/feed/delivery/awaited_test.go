package delivery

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
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

func (*bench) HistorySoFar(_ context.Context, keys region.Range, _, _ region.Timestamp, _ func(*region.Change) error, skip func(region.Range)) error {
	skip(keys)
	return nil
}

// hold has the cluster's time go on, while the keys stay resolved to logBase.
func (b *bench) hold() { b.source.SetView(&source.View{Now: 3 * logBase, Cutoff: 2 * logBase}) }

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
				saveNext := func() region.Timestamp {
					time.Sleep(source.RenewEvery)
					return b.source.Deliverable(now)
				}
				b.giveUp(t, givenUp)
				b.subscribe(&quarryv1.SubscribeRequest{After: givenUp - 1}, 0)
				l := b.subscribe(&quarryv1.SubscribeRequest{After: waiting}, 0)
				for time.Sleep(source.LaggingAfter); time.Until(back) > source.RenewEvery; {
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
		time.Sleep(source.LaggingAfter + source.RenewEvery)
		require.EqualValues(t, logBase, b.source.Deliverable(3*logBase))
	})
}

func TestASubscriberThatReadsHistorySlowlyHoldsNoProgress(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(8, 32, 10<<10)
		// At first nothing is resolved, as for any new range.
		b.resolve(0)
		b.subscribe(&quarryv1.SubscribeRequest{After: 1}, time.Second)
		time.Sleep(source.RenewEvery)
		b.resolve(logBase)
		time.Sleep(20 * time.Second)
		require.EqualValues(t, logBase, b.source.Deliverable(logBase))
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
		m := newMux(b.Service, new(lossyConn))
		require.NoError(t, b.admitTo(m, body))
		m.byID[1].credit = 1
		b.serving.Go(func() { _ = m.run(b.ctx); m.close() })
		time.Sleep(time.Second)
		require.Equal(t, "not reading fast enough", b.sessions.Slowest(region.Range{}, 1, func(string, *session.Sender) bool { return true })[0].GetState())
		m.requests <- grant(1 << 20)
		time.Sleep(time.Second)
		require.Equal(t, "reading the stores' history", b.sessions.Slowest(region.Range{}, 1, func(string, *session.Sender) bool { return true })[0].GetState())
	})
}

func (*bench) Previous(context.Context, previous.Question, bool, func(*region.Change) error) error {
	return errors.ErrUnsupported
}

// givingUp is a cluster whose retention waits for no keys before a timestamp.
type givingUp struct {
	source.Cluster
	before region.Timestamp
}

func (g givingUp) RenewFeedLease(context.Context, *quarryv1.RenewFeedLeaseRequest) (*quarryv1.RenewFeedLeaseResponse, error) {
	return &quarryv1.RenewFeedLeaseResponse{GivenUp: uint64(g.before)}, nil
}

func (b *bench) giveUp(t *testing.T, before region.Timestamp) {
	usual := b.source.View()
	defer b.source.SetView(usual)
	b.source.Cluster = givingUp{b.source.Cluster, before}
	b.source.SetView(&source.View{Directory: &quarryv1.ListFeedServersResponse{Shards: new(quarryv1.FeedShards)}})
	require.NoError(t, b.source.Renew(b.ctx))
}
