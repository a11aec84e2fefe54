package delivery

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

func TestASubscriberReadsTheLogOfKeysThatHaveLeft(t *testing.T) {
	for name, c := range map[string]struct {
		afterwards func(*bench)
		// resolved is how far past logBase the subscriber should be told, and changes how many it may be sent.
		resolved, changes int
	}{
		"for good":            {func(*bench) {}, 90, 100},
		"and return at once":  {func(b *bench) { b.source.Start(region.Range{}, logBase) }, 90, 100},
		"and return too late": {func(b *bench) { b.source.Start(region.Range{}, logBase+200); b.capturing(201, 300) }, 0, 0},
		"with a gap":          {func(b *bench) { b.out.Expired(region.Range{}, logBase+50) }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				sub, err := b.admit(b.ctx, &quarryv1.SubscribeRequest{After: logBase, Direct: true, ResolvedEveryMillis: 500}, new(session.Sender), func() {})
				require.NoError(t, err)
				defer sub.Dismiss()
				b.capturing(1, 100)
				b.resolve(logBase + 90)
				b.letGo(region.Range{})
				c.afterwards(b)
				b.resolve(logBase + 300)
				// History is of no help with keys that are not captured.
				b.stored = []region.Change{{Timestamp: logBase + 1}}
				b.beforeYield = func(ctx context.Context, _ *region.Change) error { <-ctx.Done(); return ctx.Err() }

				resolved, changes := region.Timestamp(logBase), 0
				for reads := 0; err == nil && reads < 1000; reads++ {
					var m feedwire.Message
					m, _, err = sub.Read(make([]byte, 0, 4<<10), time.Now())
					for change := range feedwire.Each(m.Changes) {
						changes++
						require.EqualValues(t, logBase+changes, feedwire.TimestampOf(change))
					}
					resolved = max(resolved, m.Resolved)
				}
				require.ErrorIs(t, err, merge.ErrElsewhere)
				require.EqualValues(t, logBase+c.resolved, resolved)
				require.GreaterOrEqual(t, changes, c.resolved)
				require.LessOrEqual(t, changes, c.changes)
			})
		})
	}
}

func (b *bench) letGo(keys region.Range) {
	b.source.Stop(keys)
}

// capturing gives the log a block for each timestamp in a stretch past logBase.
func (b *bench) capturing(first, last region.Timestamp) {
	for ts := first; ts <= last; ts++ {
		b.out.Changes(feedwire.AppendChange(nil, &region.Change{Key: []byte("k"), Value: make([]byte, 1000), Timestamp: logBase + ts}))
		b.log.Seal()
	}
}

// cutAnew has a server of three see shards settle, and then take up others, in which it gains the keys from "d" to "e".
func (b *bench) cutAnew() *quarryv1.ListFeedServersResponse {
	s, list := b.source, new(quarryv1.ListFeedServersResponse)
	b.letGo(region.Range{Start: []byte("d")})
	for generation, last := range []string{"d", "e"} {
		list = &quarryv1.ListFeedServersResponse{Shards: &quarryv1.FeedShards{Generation: uint64(generation + 1)}}
		borders := []string{"", "b", last, ""}
		for i, address := range []string{"bench", "second", "third"} {
			list.Servers = append(list.Servers, &quarryv1.FeedServer{Address: address, Leased: true, CaughtUp: generation == 0})
			list.Shards.Shards = append(list.Shards.Shards, &quarryv1.FeedShard{Server: address, Range: &quarryv1.KeyRange{Start: []byte(borders[i]), End: []byte(borders[i+1])}})
		}
		s.SetView(&source.View{Now: logBase, Directory: list})
		s.Servers.Update(list)
		s.Adopt(list.GetShards(), list.GetShards().GetShards()[0])
		_ = s.Review(b.ctx)
	}
	return list
}

func TestAClientThatComesEarlyIsServedFromTheOldShards(t *testing.T) {
	for name, c := range map[string]struct {
		happens  func(*bench)
		passedOn int
	}{
		"the old servers serve":  {func(b *bench) { b.cutAnew() }, 1},
		"an old server is lost":  {func(b *bench) { b.cutAnew().Servers[2].Leased = false }, 0},
		"it counts as caught up": {func(b *bench) { b.cutAnew(); b.source.CaughtUp() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				b.source.Cluster = numbered{}
				b.hangUp() // so that nothing is dialled
				c.happens(b)
				sub, err := b.admit(b.ctx, &quarryv1.SubscribeRequest{Range: oneKey('d'), After: logBase, Direct: true}, new(session.Sender), func() {})
				require.NoError(t, err)
				defer sub.Dismiss()
				require.EqualValues(t, c.passedOn, b.proxies.PassedOn.Load())
			})
		})
	}
}

func TestAServerThatIsOutOfMemoryStartsANewShardAfresh(t *testing.T) {
	for name, full := range map[string]bool{"with room": false, "without": true} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				b.source.CaughtUp()
				b.resolve(0)
				b.capture.full.Store(full)
				b.cutAnew()
				require.Equal(t, full, b.source.Defers(byteRange('a', 'b')))
			})
		})
	}
}

// renewals is a cluster that has a new generation of shards, and counts the renewals.
type renewals struct {
	source.Cluster
	count atomic.Int64
}

func (r *renewals) RenewFeedLease(context.Context, *quarryv1.RenewFeedLeaseRequest) (*quarryv1.RenewFeedLeaseResponse, error) {
	r.count.Add(1)
	return &quarryv1.RenewFeedLeaseResponse{Generation: 1}, nil
}

func (*renewals) FeedDirectory(context.Context) (*quarryv1.ListFeedServersResponse, error) {
	return &quarryv1.ListFeedServersResponse{Shards: &quarryv1.FeedShards{Generation: 1}}, nil
}

func TestALeaseIsRenewedWhileKeysAreSlowToStop(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		cluster := new(renewals)
		b.source.Cluster, b.source.Logger, b.capture.stopTakes = cluster, slog.New(slog.DiscardHandler), 10*source.RenewEvery+time.Millisecond
		b.source.SetView(&source.View{Now: logBase, Directory: &quarryv1.ListFeedServersResponse{Shards: new(quarryv1.FeedShards)}})
		b.capture.full.Store(true)
		require.NoError(t, b.source.Renew(b.ctx))
		require.EqualValues(t, 11, cluster.count.Load())
	})
}
