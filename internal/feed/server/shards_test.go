package server_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/hosted"
	"quarry.example/quarry/server/internal/feed/server"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// awaitSaved waits until the healthy keys of every shard are saved as captured past ts.
func (w *world) awaitSaved(ts region.Timestamp) {
	w.t.Helper()
	w.await("saving progress", func() bool {
		shards := w.shards()
		for _, s := range shards {
			if s.GetProgress().GetResumeAfter() <= uint64(ts) {
				return false
			}
		}
		return len(shards) > 0
	})
}

func later(ts region.Timestamp, d time.Duration) region.Timestamp {
	return region.TimestampAt(ts.Time().Add(d))
}

// readOver subscribes on one server, and reads as far as ts. It counts a change that is repeated once.
func (f *feedServer) readOver(keys region.Range, after, ts region.Timestamp) (changes int) {
	ctx, cancel := context.WithCancel(f.world.ctx)
	defer cancel()
	stream, err := f.Subscribe(ctx, &quarryv1.SubscribeRequest{Range: wire.RangeToProto(keys), After: uint64(after)})
	require.NoError(f.world.t, err)
	type identity struct {
		key       string
		timestamp uint64
	}
	seen := map[identity]bool{}
	for response := new(quarryv1.SubscribeResponse); response.GetResolved() < uint64(ts); {
		response, err = stream.Recv()
		require.NoError(f.world.t, err)
		for _, change := range response.GetChanges() {
			seen[identity{string(change.GetKey()), change.GetTimestamp()}] = true
		}
	}
	return len(seen)
}

func TestASuccessorResumesEachRangeFromItsOwnPoint(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	first := f.serve()
	f.awaitSaved(f.start)
	commit := f.stores[0].open(7, 1)
	opened := f.timestamp()
	f.stores[0].put(100, 2000)
	last := f.stores[1].put(6000, 2000)
	f.awaitSaved(later(last, 3*time.Second))
	// After a stall of the machine, the other keys may have been saved as lagging too.
	f.await("saving the other keys", func() bool {
		return !slices.ContainsFunc(f.shards()[0].GetProgress().GetLagging(), func(r *quarryv1.LaggingRange) bool {
			return r.GetCaptured() < uint64(last) && wire.RangeFromProto(r.GetRange()).Overlaps(keys(100, 8000))
		})
	})
	require.Less(t, f.shards()[0].GetProgress().GetCaptured(), uint64(opened))

	first.stop()
	f.await("lapsing", func() bool {
		directory, err := f.client.FeedDirectory(f.ctx)
		return err == nil && !directory.GetServers()[0].GetLeased()
	})
	successor := f.serve()
	f.awaitSaved(f.timestamp())
	require.Less(t, f.shards()[0].GetProgress().GetCaptured(), uint64(opened), "the held key must go on holding retention")
	successor.awaitResolved(commit())
	require.EqualValues(t, 1, successor.status().GetChanges())
}

func TestAServerCutOffFromAStoreHearsItThroughAnother(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	// Whichever relay each store prefers, neither server can do without the other.
	servers := []*feedServer{f.serveCutOffFrom(f.stores[0]), f.serveCutOffFrom(f.stores[1])}
	f.stores[0].put(0, 10)
	last := f.stores[1].put(6000, 10)
	for _, s := range servers {
		require.Equal(t, 20, s.readOver(region.Range{}, f.start, last))
	}
}

func TestAStuckServerGivesWay(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first := w.serveWith(server.Config{Cluster: stoppedClock{w.client, w}, Stores: w, Timeouts: timeouts.Default})
	capture := w.newest
	f := w.follow(client.SubscribeOptions{})
	second := w.serve(changelog.Limits{})
	w.awaitShards(2)

	capture.stuck.Lock()
	f.expect(w.write(10, 10, 10))
	require.True(t, first.status().GetGivingWay())
	w.awaitShards(1)
	require.Equal(t, second.address, w.shards()[0].GetServer())
	capture.stuck.Unlock()
	w.awaitShards(2)
}

func TestAStuckServerEndsTheHostedStreamsThatStandStill(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	host := hosted.New(w.client, t.TempDir(), 0)
	w.serveWith(server.Config{Cluster: stoppedClock{w.client, w}, Stores: w, Host: host, Timeouts: timeouts.Default})
	capture := w.newest
	w.serve(changelog.Limits{})
	w.awaitShards(2)

	capture.stuck.Lock()
	defer capture.stuck.Unlock()
	life, stream, err := host.Admit(w.ctx, "")
	require.NoError(t, err)
	defer stream.Close()
	<-life.Done()
	require.ErrorIs(t, context.Cause(life), refusal.Unavailable)
}

func TestRetentionWaitsForAStoreThatIsDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	first := f.serve()
	f.awaitSaved(f.start)
	after := f.timestamp()
	all, healthy := f.follow(client.SubscribeOptions{After: after}), f.follow(client.SubscribeOptions{Range: left, After: after})
	all.expect(f.stores[1].put(6000, 10))
	require.NoError(t, f.client.SetRetention(f.ctx, time.Second))

	// The store saves a change and dies before it can send it. Then the feed server dies too.
	f.stores[1].disconnect()
	unsent := f.record(key(6000), f.timestamp()).Timestamp
	f.awaitSaved(later(unsent, 3*time.Second))
	healthy.expect(f.timestamp())
	f.serve()
	first.stop()
	f.awaitSaved(later(f.timestamp(), 8*time.Second))
	require.Less(t, f.retention(), unsent)

	f.stores[1].restart()
	all.expect(f.stores[0].put(0, 10))
	f.await("moving retention on", func() bool { return f.retention() > unsent })
}

func TestRetentionWaitsForAnOpenTransaction(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	first := f.serve()
	f.awaitSaved(f.start)
	all := f.follow(client.SubscribeOptions{After: f.timestamp()})
	commit := f.stores[0].open(7, 1)
	require.NoError(t, f.client.SetRetention(f.ctx, time.Second))
	f.awaitSaved(later(f.stores[1].put(6000, 10), 5*time.Second))
	f.serve()
	first.stop()
	all.expect(commit())
}

func TestPastTheCapOnlyTheRangeThatWasWaitedForExpires(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	s := f.serve()
	f.awaitSaved(f.start)
	after := f.timestamp()
	lost, healthy := f.follow(client.SubscribeOptions{Range: right, After: after}), f.follow(client.SubscribeOptions{Range: left, After: after})
	lost.expect(f.stores[1].put(6000, 10))
	require.NoError(t, f.client.SetRetentionLimits(f.ctx, time.Second, 4*time.Second))
	f.stores[1].disconnect()
	unsent := f.record(key(6000), f.timestamp()).Timestamp
	f.stores[0].put(0, 10)
	f.await("giving up", func() bool { return f.retention() > unsent })

	f.stores[1].restart()
	require.ErrorIs(t, lost.readThrough(unsent), client.ErrExpired)
	healthy.expect(f.stores[0].put(0, 10))
	require.Zero(t, healthy.cutOff())
	require.Positive(t, s.status().GetExpiredRanges())
	f.follow(client.SubscribeOptions{Range: right, After: f.timestamp()}).expect(f.stores[1].put(6000, 10))
}

func TestShardsFollowWritesAndBothServersHaveSubscribers(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	servers := []*feedServer{f.serve(), f.serve()}
	f.awaitShards(2)
	// Each takes its shard's holder or standby, by chance.
	var followers []*follower
	for i := range 32 {
		followers = append(followers, f.follow(client.SubscribeOptions{Range: keys(i%2*390, i%2*390+10)}))
	}
	f.await("splitting the written keys", func() bool {
		last := f.stores[0].put(0, 400)
		for _, follower := range followers {
			follower.expect(last)
		}
		shards := f.shards()
		first, second := servers[0].status().GetSubscribers(), servers[1].status().GetSubscribers()
		return len(shards) == 2 && keys(100, 300).Contains(shards[1].GetRange().GetStart()) && min(first, second) > 0 && int(first+second) == len(followers)
	})
}

// unversioned is a metadata service whose replicas do not all know of shards yet.
type unversioned struct{ *client.Client }

func (u unversioned) FeedDirectory(ctx context.Context) (*quarryv1.ListFeedServersResponse, error) {
	directory, err := u.Client.FeedDirectory(ctx)
	return &quarryv1.ListFeedServersResponse{Servers: directory.GetServers()}, err
}

func TestWithoutShardsAServerCapturesEveryKeyOnceAnyIsWanted(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	s := f.serveWith(server.Config{Cluster: unversioned{f.client}})
	last := f.stores[0].put(0, 1000)
	require.Zero(t, s.status().GetCapturedRanges())
	var many []*follower
	for i := range 200 {
		many = append(many, f.follow(client.SubscribeOptions{Range: keys(20+2*i, 21+2*i)}))
	}
	for _, follower := range many {
		follower.expect(last)
		require.NoError(t, follower.Close())
	}
	require.EqualValues(t, 1, s.status().GetCapturedRanges())
	f.follow(client.SubscribeOptions{}).expect(f.stores[0].put(0, 1000))
	require.Empty(t, f.shards())
}
