package delivery

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/source"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

func TestAServerThatReachesNoOtherKeepsAReaderOfKeysThatAreLive(t *testing.T) {
	readSlowlyWhileApart(t, logBase-1)
}

func TestAServerThatReachesNoOtherKeepsAReaderThatATransactionHolds(t *testing.T) {
	readSlowlyWhileApart(t, logBase+1)
}

func (*stillCapture) Holders(region.Range, int) []frontier.Holder {
	return []frontier.Holder{{Cause: frontier.OpenWrite}}
}

// losePeers cuts the server off, and has it count time as one that is running.
func (b *bench) losePeers() {
	for !b.source.CutOff() {
		_ = b.source.CheckReach(b.ctx)
	}
	b.serving.Go(func() { b.source.Mesh.Clock.Run(b.ctx) })
	b.serving.Go(func() { _ = b.source.Advance(b.ctx) })
}

func readSlowlyWhileApart(t *testing.T, cutoff region.Timestamp) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 1, 10)
		b.beforeYield = func(ctx context.Context, _ *region.Change) error {
			wake.Sleep(ctx, 3*timeouts.Default.Replicas)
			return ctx.Err()
		}
		others := &quarryv1.ListFeedServersResponse{Servers: []*quarryv1.FeedServer{{Address: "other", Leased: true}}}
		b.source.SetView(&source.View{Now: logBase, Cutoff: cutoff, Directory: others})
		b.losePeers()
		require.True(t, b.source.CutOff())
		l := b.subscribe(&quarryv1.SubscribeRequest{After: 1}, 0)
		time.Sleep(2 * timeouts.Default.Stranded)
		b.source.SetView(&source.View{Now: logBase, Cutoff: cutoff})
		time.Sleep(time.Minute)
		l.requireCaughtUp(t, len(b.stored))
	})
}

func TestProgressStaysForASubscriberThatIsAboutToBeSentAway(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		others := &quarryv1.ListFeedServersResponse{Servers: []*quarryv1.FeedServer{{Address: "other", Leased: true}}}
		b.source.SetView(&source.View{Now: 3 * logBase, Cutoff: 2 * logBase, Directory: others})
		b.losePeers()
		b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0)
		time.Sleep(timeouts.Default.Stranded * 3 / 4)
		require.EqualValues(t, logBase, b.source.Deliverable(3*logBase))
	})
}

func (c *stillCapture) Stop(region.Range) { time.Sleep(c.stopTakes) }

type numbered struct{ source.Cluster }

func (numbered) ClusterID() uint64 { return 1 }

func TestAServerThatReachesNoOtherCapturesANewSubscribersKeysBeforeItSendsThatAway(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 1, 10)
		s, list := b.source, &quarryv1.ListFeedServersResponse{
			Servers: []*quarryv1.FeedServer{{Address: "the holder", Leased: true, CaughtUp: true}},
			Shards:  &quarryv1.FeedShards{Shards: []*quarryv1.FeedShard{{Server: "the holder"}}},
		}
		b.source.Cluster = numbered{}
		b.letGo(region.Range{})
		s.SetView(&source.View{Now: logBase, Cutoff: logBase - 1, Directory: list})
		s.Servers.Update(list)
		b.losePeers()
		l := b.subscribe(&quarryv1.SubscribeRequest{After: 1}, 0)
		time.Sleep(3 * timeouts.Default.Stranded)
		l.requireCaughtUp(t, len(b.stored))
	})
}
