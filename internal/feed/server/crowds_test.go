package server_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/server"
)

// The tests here measure the heap, which holds the subscribers too, so they do not run in parallel.

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// stallOverGRPC opens streams, 100 to a connection, that read only their first message.
func (f *feedServer) stallOverGRPC(n int, keys func(int) region.Range) (streams []quarryv1.FeedService_SubscribeClient) {
	w := f.world
	var feed quarryv1.FeedServiceClient
	for i := range n {
		if i%100 == 0 {
			conn, err := dial.GRPC(f.address, nil, security.Feed, grpc.WithStaticStreamWindowSize(64<<10))
			require.NoError(w.t, err)
			w.t.Cleanup(func() { _ = conn.Close() })
			feed = quarryv1.NewFeedServiceClient(conn)
		}
		stream, err := feed.Subscribe(w.ctx, &quarryv1.SubscribeRequest{Range: wire.RangeToProto(keys(i)), After: uint64(w.start)})
		require.NoError(w.t, err)
		_, err = stream.Recv()
		require.NoError(w.t, err)
		streams = append(streams, stream)
	}
	return streams
}

func allKeys(int) region.Range { return region.Range{} }

// stalled counts the subscribers, of at most 1,000, that are said not to read.
func (f *feedServer) stalled() (n int) {
	lag, _ := f.Lag(f.world.ctx, &quarryv1.LagRequest{Limit: 1000})
	for _, sub := range lag.GetSubscribers() {
		if sub.GetState() == "not reading fast enough" {
			n++
		}
	}
	return n
}

func (f *feedServer) awaitStalled(n int) {
	require.Eventually(f.world.t, func() bool { return f.stalled() >= n }, patience, 50*time.Millisecond)
}

func TestThoseWhoStallOnALargeValueShareIt(t *testing.T) {
	w := newWorld(t)
	s := w.serve(changelog.Limits{})
	overGRPC := s.stallOverGRPC(200, allKeys)
	var framed []*follower
	for range 200 {
		framed = append(framed, w.follow(client.SubscribeOptions{}))
	}
	live, before := w.follow(client.SubscribeOptions{}), liveBytes()
	last := w.write(1, 1, region.MaxValueBytes)
	live.expect(last)
	s.awaitStalled(400)
	require.Less(t, liveBytes()-before, int64(128<<20))

	live.expect(w.write(10, 10, 10))
	framed[0].expect(last)
	require.Zero(t, framed[0].cutOff())
	for response := new(quarryv1.SubscribeResponse); len(response.GetChanges()) == 0; {
		var err error
		response, err = overGRPC[0].Recv()
		require.NoError(t, err)
		for _, c := range response.GetChanges() {
			require.Len(t, c.GetValue(), region.MaxValueBytes)
		}
	}
}

func TestThoseWhoStallOnDifferentLargeValuesGiveWay(t *testing.T) {
	const values = 8
	w := newWorld(t)
	// The log keeps none of the values in memory, and only two can be held for subscribers.
	w.memoryBytes = 384 << 20
	s := w.serve(changelog.Limits{MemoryBytes: 1 << 20})
	own := func(i int) region.Range { return keys(i, i+1) }
	overGRPC := s.stallOverGRPC(values, own)
	var framed []*follower
	var commits []func()
	for i := range values {
		framed, commits = append(framed, w.follow(client.SubscribeOptions{Range: own(i)})), append(commits, w.begin(key(i), region.MaxValueBytes))
	}
	before := liveBytes()
	for i, commit := range commits {
		commit()
		s.awaitStalled(2 * (i + 1))
	}
	// Each Go client has set aside its value's length.
	w.await("taking the values back", func() bool { return liveBytes()-before < (values+4)*region.MaxValueBytes })

	// The last are served though the first have yet to read. Those find their values again, and none loses its place.
	for i, f := range slices.Backward(framed) {
		var response *quarryv1.SubscribeResponse
		for len(response.GetChanges()) == 0 {
			var err error
			response, err = overGRPC[i].Recv()
			require.NoError(t, err)
		}
		require.True(t, bytes.Equal(w.truth(own(i), 0, w.last())[0].Value, response.GetChanges()[0].GetValue()))
		runtime.GC()
		f.expect(w.last())
		require.Zero(t, f.cutOff())
	}
}

func TestThousandsRewindOverGRPCAndStall(t *testing.T) {
	w := newWorld(t)
	s := w.serve(tiny)
	last := w.write(20_000, 1000, 1000)
	s.awaitResolved(last)
	before := liveBytes()
	s.stallOverGRPC(3000, allKeys)
	s.awaitStalled(1000)
	// Each client holds its 64 KiB window, in buffers that are rounded up.
	require.Less(t, liveBytes()-before, int64(3000*192<<10+128<<20))
	w.follow(client.SubscribeOptions{}).expect(w.write(10, 10, 10))
}

func TestTwentyThousandSubscriptionsShareAConnection(t *testing.T) {
	w := newWorld(t)
	s := w.serve(changelog.Limits{})
	before := liveBytes()
	unread := w.follow(client.SubscribeOptions{})
	followers := make([]*follower, 20_000)
	// One at a time, each would wait for a round of all those before it.
	var subscribing errgroup.Group
	subscribing.SetLimit(500)
	for i := range followers {
		subscribing.Go(func() error {
			followers[i] = w.follow(client.SubscribeOptions{Range: keys(i%5000, i%5000+1+i/5000)})
			return nil
		})
	}
	require.NoError(t, subscribing.Wait())
	require.NotContains(t, followers, (*follower)(nil))
	last := w.write(2000, 2000, 500)
	// So it would here, if a stall of the machine has made them all subscribe again.
	for _, f := range followers {
		subscribing.Go(func() error { return f.readThrough(last) })
	}
	require.NoError(t, subscribing.Wait())
	require.Less(t, liveBytes()-before, int64(20_000*12<<10))
	for i := 0; i < len(followers); i += 97 {
		followers[i].expect(last)
	}
	lag, err := s.Lag(w.ctx, &quarryv1.LagRequest{Limit: 1000})
	require.NoError(t, err)
	for _, sub := range lag.GetSubscribers() {
		require.Equal(t, lag.GetSubscribers()[0].GetAddress(), sub.GetAddress())
	}
	unread.expect(last)
	require.Zero(t, unread.cutOff())
}

func TestABudgetFitsItsLimit(t *testing.T) {
	t.Parallel()
	budget, err := server.NewBudget(0, 0)
	require.NoError(t, err)
	require.Equal(t, server.Budget{Total: 1536 << 20, Log: 128 << 20}, budget)
	budget, err = server.NewBudget(0, 2304<<20)
	require.NoError(t, err)
	require.EqualValues(t, 4800<<20, budget.Total)
	_, err = server.NewBudget(1<<30, 1<<30)
	require.ErrorContains(t, err, "needs 1.9 GiB")
}

func TestSubscriptionsThatReadFastAndThenStallShareOneBudget(t *testing.T) {
	w := newWorld(t)
	s := w.serve(changelog.Limits{})
	const subscriptions, valueBytes = 100, 2 << 10
	last := w.write(8<<20/valueBytes, 100, valueBytes)
	s.awaitResolved(last)
	before := liveBytes()
	var followers []*follower
	for range subscriptions {
		f := w.follow(client.SubscribeOptions{})
		for batch := (client.Batch{}); batch.Resolved < last; {
			var err error
			batch, err = f.Next()
			require.NoError(t, err)
		}
		followers = append(followers, f)
	}
	w.write(8<<20/valueBytes, 100, valueBytes)
	s.awaitStalled(subscriptions)
	liveBytes() // empties the pools
	require.Less(t, liveBytes()-before, int64(128<<20))
	require.NoError(t, followers[0].readThrough(w.last()))
	require.Len(t, followers[0].firsts, 8<<20/valueBytes)
}
