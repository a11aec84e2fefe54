package server_test

import (
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/server"
)

// TestPromisesHoldWhileServersComeAndGo stops servers at random, under writes that
// commit out of timestamp order. The logs are so small that readers keep moving between
// memory, disk and the stores' history.
func TestPromisesHoldWhileServersComeAndGo(t *testing.T) {
	for seed := range uint64(3) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			w, rng := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			servers := []*feedServer{w.serve(tiny), w.serve(tiny), w.serve(changelog.Limits{})}
			const writes = 6000
			var followers []*follower
			var reading errgroup.Group
			for i := range 12 {
				start := rng.IntN(90)
				f := w.follow(client.SubscribeOptions{Range: []region.Range{{}, keys(start, start+10)}[i%2], Deduplicate: i%3 == 0})
				followers = append(followers, f)
				reading.Go(func() error { return f.readThrough(w.start + writes) })
			}
			var open []func()
			for step := 1; w.last() < w.start+writes || len(open) > 0; step++ {
				if w.last() < w.start+writes {
					open = append(open, w.begin(key(rng.IntN(100)), rng.IntN(600)-30))
				}
				if i := rng.IntN(40); i < len(open) {
					open[i]()
					open = append(open[:i], open[i+1:]...)
				}
				if step%100 == 0 {
					w.mu.Lock()
					resolved := w.resolved(region.Range{})
					w.mu.Unlock()
					servers[rng.IntN(len(servers))].captureThrough(resolved)
				}
				if step%700 == 0 {
					i := rng.IntN(len(servers))
					servers[i].stop()
					servers[i] = w.serve([]changelog.Limits{tiny, {}}[rng.IntN(2)])
				}
			}
			require.NoError(t, reading.Wait())
			var reconnects uint64
			for i, f := range followers {
				f.expect(w.start + writes)
				reconnects += f.Reconnects()
				if i%3 == 0 {
					require.Zero(t, f.repeats)
				}
			}
			require.Positive(t, reconnects)
		})
	}
}

func TestAnOpenWriteHoldsOnlyThoseWhoCoverIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	capturing, _ := w.serve(changelog.Limits{}), w.serve(changelog.Limits{})
	// Subscriptions are dealt out in turn, so each pair has one on the relay.
	var free, held []*follower
	for range 2 {
		free = append(free, w.follow(client.SubscribeOptions{Range: keys(0, 50)}))
	}
	for range 2 {
		held = append(held, w.follow(client.SubscribeOptions{Range: keys(40, 60)}))
	}
	before := w.write(100, 100, 10)
	commit := w.begin(key(55), 10)
	last := w.write(50, 50, 10)
	for i := range 2 {
		free[i].expect(last)
		for held[i].resolved < before || len(held[i].firsts) < 30 {
			require.NoError(t, held[i].step())
		}
		require.Equal(t, before, held[i].resolved)
	}
	lag, err := capturing.Lag(w.ctx, &quarryv1.LagRequest{})
	require.NoError(t, err)
	require.Equal(t, key(55), lag.GetHolders()[0].GetRange().GetStart())
	commit()
	held[0].expect(last)
	held[1].expect(last)
}

func TestResumingAheadOfTheServerIsExclusive(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	// The cluster's timestamps are ahead of the world's, and so of all that the server has captured.
	w.serveWith(server.Config{Cluster: w.client, Stores: w})
	f := w.follow(client.SubscribeOptions{After: w.start + 500})
	f.expect(w.write(1000, 7, 10))
	require.Len(t, f.firsts, 500)
}

// fillPastTheLog writes until the server's log has dropped the start of the world.
func fillPastTheLog(w *world, s *feedServer) region.Timestamp {
	last := w.write(2000, 100, 500)
	s.awaitResolved(last)
	s.await("dropping", func(s *quarryv1.FeedStatusResponse) bool { return s.GetLogAfter() > uint64(w.start) })
	return last
}

func TestResolvedTimestampsWaitForAStalledHistoryRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.serve(tiny)
	fillPastTheLog(w, s)
	w.historyGate.Lock()
	old := w.follow(client.SubscribeOptions{})
	s.await("reading history", func(s *quarryv1.FeedStatusResponse) bool { return s.GetHistoryReads() > 0 })
	live := w.follow(client.SubscribeOptions{After: w.last()})
	last := w.write(10, 10, 10)
	live.expect(last)
	w.historyGate.Unlock()
	old.expect(last)
}

func TestHistoryIsNotReadPastAnOpenWrite(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.serve(tiny)
	before := w.write(10, 10, 10)
	commit := w.begin(key(999), 10)
	last := w.write(2000, 100, 500)
	s.await("dropping", func(s *quarryv1.FeedStatusResponse) bool { return s.GetLogAfter() > uint64(before+1) })
	held, free := w.follow(client.SubscribeOptions{}), w.follow(client.SubscribeOptions{Range: keys(0, 100)})
	held.expect(before)
	free.expect(last)

	// A server whose log begins after the open write must not take that beginning for resolved.
	late := w.serve(tiny)
	late.readOver(region.Range{}, w.start, before)
	for late.status().GetChanges() < 2 {
		last = w.write(1, 1, 1)
	}
	// It starts its shards one by one, and its status covers only those that it has.
	late.await("capturing the open write", func(s *quarryv1.FeedStatusResponse) bool {
		return s.GetResolved() != 0 && s.GetResolved() <= uint64(before)
	})
	stream, err := late.Subscribe(w.ctx, &quarryv1.SubscribeRequest{Range: wire.RangeToProto(keys(0, 100)), After: uint64(w.start)})
	require.NoError(t, err)
	for response := new(quarryv1.SubscribeResponse); response.GetResolved() < uint64(last); {
		response, err = stream.Recv()
		require.NoError(t, err)
	}
	require.LessOrEqual(t, late.status().GetResolved(), uint64(before))
	commit()
	held.expect(last)
}

func TestSubscribersShareReadsOfHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	last := w.write(100, 100, 10)
	s := w.serve(changelog.Limits{})
	s.awaitResolved(last)
	w.historyGate.Lock()
	var followers []*follower
	for i := range 50 {
		followers = append(followers, w.follow(client.SubscribeOptions{After: later(w.start, time.Duration(20*i)*time.Millisecond-time.Minute)}))
	}
	w.historyGate.Unlock()
	for _, f := range followers {
		f.expect(last)
	}
	require.EqualValues(t, 1, s.status().GetHistoryReads())
}

func TestStalledSubscribersHoldUpNobodyAndMissNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	limits := changelog.Limits{MemoryBytes: 2 << 20, DiskBytes: 4 << 20}
	s := w.serve(limits)
	var stalled []*follower
	for range 6 {
		stalled = append(stalled, w.follow(client.SubscribeOptions{}))
	}
	live := w.follow(client.SubscribeOptions{})
	var mostOnDisk uint64
	for range 60 {
		require.NoError(t, live.readThrough(w.write(10, 10, 32<<10)))
		status := s.status()
		require.LessOrEqual(t, status.GetLogMemoryBytes(), uint64(limits.MemoryBytes*3/2))
		require.LessOrEqual(t, status.GetLogDiskBytes(), uint64(limits.DiskBytes+1<<20))
		mostOnDisk = max(mostOnDisk, status.GetLogDiskBytes())
	}
	require.Positive(t, mostOnDisk)
	lag, err := s.Lag(w.ctx, &quarryv1.LagRequest{Limit: 1})
	require.NoError(t, err)
	require.Equal(t, "not reading fast enough", lag.GetSubscribers()[0].GetState())

	// Readers that stall in the middle of history must not keep another from it either.
	for range 6 {
		require.NoError(t, w.follow(client.SubscribeOptions{}).step())
	}
	w.follow(client.SubscribeOptions{}).expect(w.last())
	live.expect(w.last())
	stalled[0].expect(w.last())
	require.Zero(t, stalled[0].cutOff())
}

func TestFallingBehindWhatStoresKeepIsAnError(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.serve(tiny)
	stalled := w.follow(client.SubscribeOptions{})
	w.historyGate.Lock()
	last := w.write(600, 10, 32<<10)
	s.awaitResolved(last)
	w.mu.Lock()
	w.discarded = last
	w.mu.Unlock()
	w.historyGate.Unlock()
	require.ErrorIs(t, stalled.readThrough(last), client.ErrExpired)
	stalled.expect(stalled.resolved)
}

func TestACaptureThatLostChangesLeavesNoGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.discarded = w.write(10, 10, 10)
	s := w.serve(tiny)
	s.await("skipping ahead", func(s *quarryv1.FeedStatusResponse) bool { return s.GetLogAfter() > uint64(w.start) })
	w.mu.Lock()
	w.now = region.Timestamp(s.status().GetLogAfter())
	w.mu.Unlock()
	last := w.write(10, 10, 10)
	require.ErrorIs(t, w.follow(client.SubscribeOptions{}).readThrough(last), client.ErrExpired)
	w.follow(client.SubscribeOptions{After: w.discarded}).expect(last)
}

func TestContentsSurviveTwoRestarts(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.serve(changelog.Limits{})
	const total = 1500
	w.write(total+100, total, 16<<10)
	w.begin(key(7), -1)()
	commit := w.begin(key(total), 1)
	at := w.last()
	f := w.follow(client.SubscribeOptions{After: at, Contents: true})
	last := w.write(20, 20, 1)
	commit()

	var got []string
	var restarts, awaited uint64
	for resolved := region.Timestamp(0); resolved == 0; {
		batch, err := f.Next()
		require.NoError(t, err)
		for _, c := range batch.Changes {
			require.LessOrEqual(t, c.Timestamp, at)
			got = append(got, string(c.Key))
		}
		if resolved = batch.Resolved; restarts < 2 && f.Reconnects() >= awaited {
			s.stop()
			s = w.serve(changelog.Limits{})
			restarts, awaited = restarts+1, f.Reconnects()+1
		}
	}
	require.EqualValues(t, 2, restarts)
	require.GreaterOrEqual(t, f.Reconnects(), awaited)
	require.LessOrEqual(t, f.cutOff(), restarts)
	require.Len(t, got, total)
	require.IsIncreasing(t, got)
	require.NotContains(t, got, string(key(7)))
	f.expect(last)
}

func TestANamedSubscriptionResumesFromItsCheckpoint(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serve(changelog.Limits{})
	_, err := w.client.Subscribe(w.ctx, client.SubscribeOptions{Name: "audit"})
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = w.client.SaveSubscription(w.ctx, client.NamedSubscription{Name: "audit", Range: keys(0, 5), Checkpoint: w.start})
	require.NoError(t, err)
	resume := func() *follower {
		f := w.follow(client.SubscribeOptions{Name: "audit"})
		f.keys = keys(0, 5)
		return f
	}

	f := resume()
	consumed := w.write(10, 10, 1)
	f.expect(consumed)
	last := w.write(10, 10, 1)
	f.expect(last)
	// The last batch may not have been dealt with, so it must come again.
	require.NoError(t, f.Close())
	f = resume()
	require.GreaterOrEqual(t, f.After(), consumed)
	require.Less(t, f.After(), last)
	f.expect(last)
	require.NoError(t, f.Checkpoint(w.ctx))
	require.Equal(t, last, resume().After())

	require.NoError(t, w.client.DropSubscription(w.ctx, "audit"))
	require.ErrorIs(t, f.Checkpoint(w.ctx), client.ErrNotFound)
}

func TestANamedSubscriptionIsSavedUnasked(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serve(changelog.Limits{})
	_, err := w.client.SaveSubscription(w.ctx, client.NamedSubscription{Name: "audit", Checkpoint: w.start})
	require.NoError(t, err)
	f := w.follow(client.SubscribeOptions{Name: "audit"})
	consumed := w.write(10, 10, 1)
	f.expect(consumed)
	last := w.write(10, 10, 1)
	f.expect(last)
	var saved region.Timestamp
	for saved < consumed {
		time.Sleep(50 * time.Millisecond)
		all, err := w.client.Subscriptions(w.ctx)
		require.NoError(t, err)
		saved = all[0].Checkpoint
	}
	require.Less(t, saved, last, "the last batch has not been consumed")

	require.NoError(t, w.client.DropSubscription(w.ctx, "audit"))
	require.ErrorIs(t, f.step(), client.ErrNotFound)
}

func TestResolvedEveryHoldsBackNoChanges(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serve(changelog.Limits{})
	f := w.follow(client.SubscribeOptions{ResolvedEvery: time.Hour})
	first := w.write(1, 1, 1)
	f.expect(first)
	for len(f.firsts) < 5 {
		w.write(1, 1, 1)
		require.NoError(t, f.step())
	}
	require.Equal(t, first, f.resolved)
}

func TestASilentServerIsLeft(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	frozen, err := new(net.ListenConfig).Listen(w.ctx, "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	require.NoError(t, w.client.RegisterFeedServer(w.ctx, frozen.Addr().String()))
	go func() {
		if conn, err := frozen.Accept(); err == nil {
			accepted := make([]byte, feedwire.HeaderBytes)
			feedwire.PutHeader(accepted, 1, feedwire.OpBatch, 0)
			_, _ = conn.Write(accepted)
			<-w.ctx.Done()
			_ = conn.Close()
		}
	}()
	f := w.follow(client.SubscribeOptions{})
	w.serve(changelog.Limits{})
	f.expect(w.write(10, 10, 1))
	require.Positive(t, f.Reconnects())
	require.LessOrEqual(t, f.cutOff(), uint64(1))
}

func TestGRPCSubscriber(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.serve(changelog.Limits{})
	stream, err := s.Subscribe(w.ctx, &quarryv1.SubscribeRequest{Range: wire.RangeToProto(keys(1, 3)), After: uint64(w.start)})
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, w.start, response.GetAfter())
	w.write(5, 5, 1<<20)
	last := w.write(5, 5, -1)
	var got []region.Change
	for response.GetResolved() < uint64(last) {
		response, err = stream.Recv()
		require.NoError(t, err)
		for _, c := range response.GetChanges() {
			got = append(got, region.Change{Key: c.GetKey(), Value: c.GetValue(), Timestamp: region.Timestamp(c.GetTimestamp()), Deleted: c.GetDeleted()})
		}
	}
	sortChanges(got)
	require.Equal(t, w.truth(keys(1, 3), 0, last), got)
}

func TestBadRequestsAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.serve(changelog.Limits{})
	for cause, test := range map[string]struct {
		request *quarryv1.SubscribeRequest
		code    codes.Code
	}{
		"reversed":        {&quarryv1.SubscribeRequest{Range: wire.RangeToProto(keys(3, 1))}, codes.InvalidArgument},
		"label":           {&quarryv1.SubscribeRequest{Label: string(make([]byte, 300))}, codes.InvalidArgument},
		"retention point": {&quarryv1.SubscribeRequest{After: 1}, codes.OutOfRange},
		"belongs to":      {&quarryv1.SubscribeRequest{ClusterId: w.client.ClusterID() + 1}, codes.FailedPrecondition},
	} {
		stream, err := s.Subscribe(w.ctx, test.request)
		require.NoError(t, err)
		_, err = stream.Recv()
		require.Equal(t, test.code, status.Code(err), cause)
		require.ErrorContains(t, err, cause)
	}
	_, err := w.client.Subscribe(w.ctx, client.SubscribeOptions{After: 1})
	require.ErrorIs(t, err, client.ErrExpired)
}
