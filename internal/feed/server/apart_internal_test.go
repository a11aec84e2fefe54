package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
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
	b.source.noPeers.Store(noPeerChecks)
	b.serving.Go(func() { b.mesh.Clock.Run(b.ctx) })
	b.serving.Go(func() { _ = b.source.advance(b.ctx) })
}

func readSlowlyWhileApart(t *testing.T, cutoff region.Timestamp) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 1, 10)
		b.beforeYield = func(ctx context.Context, _ *region.Change) error {
			wake.Sleep(ctx, 3*timeouts.Default.Replicas)
			return ctx.Err()
		}
		others := &quarryv1.ListFeedServersResponse{Servers: []*quarryv1.FeedServer{{Address: "other", Leased: true}}}
		b.source.view.Store(&view{now: logBase, cutoff: cutoff, directory: others})
		b.losePeers()
		require.True(t, b.source.cutOff())
		l := b.subscribe(&quarryv1.SubscribeRequest{After: 1}, 0)
		time.Sleep(2 * timeouts.Default.Stranded)
		b.source.noPeers.Store(0)
		time.Sleep(time.Minute)
		l.requireCaughtUp(t, len(b.stored))
	})
}

func TestProgressStaysForASubscriberThatIsAboutToBeSentAway(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		others := &quarryv1.ListFeedServersResponse{Servers: []*quarryv1.FeedServer{{Address: "other", Leased: true}}}
		b.source.view.Store(&view{now: 3 * logBase, cutoff: 2 * logBase, directory: others})
		b.losePeers()
		b.subscribe(&quarryv1.SubscribeRequest{After: logBase}, 0)
		time.Sleep(timeouts.Default.Stranded * 3 / 4)
		require.EqualValues(t, logBase, b.lease.progress(&measurement{now: 3 * logBase}).GetCaptured())
	})
}

func (c *stillCapture) Stop(region.Range) { time.Sleep(c.stopTakes) }

type numbered struct{ Cluster }

func (numbered) ClusterID() uint64 { return 1 }

func TestAServerThatReachesNoOtherCapturesANewSubscribersKeysBeforeItSendsThatAway(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.store(4, 1, 10)
		s, list := b.source, &quarryv1.ListFeedServersResponse{
			Servers: []*quarryv1.FeedServer{{Address: "the holder", Leased: true, CaughtUp: true}},
			Shards:  &quarryv1.FeedShards{Shards: []*quarryv1.FeedShard{{Server: "the holder"}}},
		}
		b.cluster = numbered{}
		b.letGo(region.Range{})
		s.view.Store(&view{now: logBase, cutoff: logBase - 1, directory: list})
		s.servers.Update(list)
		b.losePeers()
		l := b.subscribe(&quarryv1.SubscribeRequest{After: 1}, 0)
		time.Sleep(3 * timeouts.Default.Stranded)
		l.requireCaughtUp(t, len(b.stored))
	})
}
