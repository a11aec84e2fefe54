package server_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/server"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// anywhere is a follower that reads over gRPC, from whichever server it is told to.
func (w *world) anywhere(keys region.Range, after region.Timestamp) *follower {
	return &follower{world: w, keys: keys, after: after, resolved: after, newest: map[string]region.Timestamp{}}
}

// readAt reads from one server until done.
func (f *follower) readAt(s *feedServer, done func() bool) error {
	ctx, cancel := context.WithCancel(f.world.ctx)
	defer cancel()
	stream, err := s.Subscribe(ctx, &quarryv1.SubscribeRequest{Range: wire.RangeToProto(f.keys), After: uint64(f.resolved)})
	if err != nil {
		return err
	}
	return f.readFrom(stream, done)
}

func (f *follower) readFrom(stream quarryv1.FeedService_SubscribeClient, done func() bool) (err error) {
	for err == nil && !done() {
		var response *quarryv1.SubscribeResponse
		response, err = stream.Recv()
		batch := client.Batch{Resolved: region.Timestamp(response.GetResolved())}
		for _, c := range response.GetChanges() {
			batch.Changes = append(batch.Changes, region.Change{Key: c.GetKey(), Value: c.GetValue(), Timestamp: region.Timestamp(c.GetTimestamp()), Deleted: c.GetDeleted()})
		}
		if broken := f.take(batch); broken != nil {
			return refusal.Invalid.If(broken)
		}
	}
	return err
}

func (f *follower) expectAt(s *feedServer, ts region.Timestamp) {
	f.world.t.Helper()
	require.NoError(f.world.t, f.readAt(s, func() bool { return f.resolved >= ts }))
	f.expect(ts)
}

// settle starts servers, and writes until each key is captured by just two. It returns those that do not capture key 0.
func (w *world) settle(n int) (all, others []*feedServer) {
	var captures []*fakeCapture
	for range n {
		all = append(all, w.serve(changelog.Limits{MemoryBytes: w.logBytes, DiskBytes: w.logBytes}))
		captures = append(captures, w.newest)
	}
	w.await("settling", func() bool {
		w.begin(key(9999), 1)()
		directory := w.directory()
		shards, behind := directory.GetShards().GetShards(), func(s *quarryv1.FeedServer) bool { return !s.GetCaughtUp() }
		w.mu.Lock()
		defer w.mu.Unlock()
		return len(shards) == n && !slices.ContainsFunc(directory.GetServers(), behind) && !slices.ContainsFunc(shards, func(held *quarryv1.FeedShard) bool {
			return len(slices.DeleteFunc(slices.Clone(captures), func(c *fakeCapture) bool { return c.after.At(held.GetRange().GetStart()) == 0 })) != 2
		})
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, c := range captures {
		if c.after.At(key(0)) == 0 {
			others = append(others, all[i])
		}
	}
	return all, others
}

func TestSubscribersToEveryKeyHaveNoneCapturedAThirdTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	servers, _ := w.settle(4)
	starts, last := w.starts.Load(), w.write(100, 100, 10)
	for _, s := range servers {
		w.anywhere(region.Range{}, w.start).expectAt(s, last)
	}
	require.Equal(t, starts, w.starts.Load())
}

func TestAnOpenWriteHoldsOnlyTheProxiesThatCoverIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, others := w.settle(3)
	before := w.write(100, 100, 10)
	commit := w.begin(key(55), 10)
	last := w.write(50, 50, 10)
	held := w.anywhere(region.Range{}, w.start)
	var reading errgroup.Group
	reading.Go(func() error { return held.readAt(others[0], func() bool { return held.resolved > before }) })
	others[0].await("importing", func(s *quarryv1.FeedStatusResponse) bool { return s.GetImportedRanges() > 0 })
	w.anywhere(keys(0, 50), w.start).expectAt(others[0], last)
	w.anywhere(keys(56, 60), w.start).expectAt(others[0], last)
	commit()
	require.NoError(t, reading.Wait())
	held.expectAt(others[0], last)
}

func TestASubscriberThatNeedsHistoryHoldsUpNoLaterOneThroughTheSameServer(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, others := w.settle(3)
	// The logs of holder and standby begin after these, which the stores still have.
	before := w.last()
	dropped := w.write(10, 10, 10)
	w.mu.Lock()
	for c := range w.captures {
		if c.after.At(key(0)) != 0 {
			c.onExpired(keys(0, 10), dropped)
		}
	}
	w.mu.Unlock()

	w.historyGate.Lock()
	letHistoryGo := sync.OnceFunc(w.historyGate.Unlock)
	defer letHistoryGo()
	early := w.anywhere(keys(0, 10), before)
	var reading errgroup.Group
	reading.Go(func() error { return early.readAt(others[0], func() bool { return early.resolved >= dropped }) })
	others[0].await("importing", func(s *quarryv1.FeedStatusResponse) bool { return s.GetImportedRanges() > 0 })
	live := w.anywhere(keys(0, 10), w.last())
	last := w.write(10, 10, 10)
	live.expectAt(others[0], last)

	letHistoryGo()
	require.NoError(t, reading.Wait())
	early.expectAt(others[0], last)
}

func TestOverlappingProxiesRepeatNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, others := w.settle(3)
	const overlapping = 50
	after := w.last()
	var reading errgroup.Group
	var followers []*follower
	for i := range overlapping {
		f := w.anywhere(keys(0, 10+i), after)
		followers = append(followers, f)
		reading.Go(func() error { return f.readAt(others[0], func() bool { return f.resolved >= after+11 }) })
	}
	others[0].await("importing", func(s *quarryv1.FeedStatusResponse) bool { return s.GetImportedRanges() == overlapping })
	w.write(10, 10, 10)
	last := w.write(1, 1, 1<<20)
	require.NoError(t, reading.Wait())
	for _, f := range followers {
		f.expect(last)
		// On a busy machine, one may move to the shard's other server.
		require.Less(t, f.repeats, 3*overlapping)
	}
}

func TestSubscribersLeaveAServerThatFallsBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	servers, _ := w.settle(2)
	var followers []*follower
	for servers[1].status().GetSubscribers() == 0 {
		followers = append(followers, w.follow(client.SubscribeOptions{After: w.last()}))
	}
	w.newest.stuck.Lock()
	defer w.newest.stuck.Unlock()
	overGRPC := w.anywhere(region.Range{}, w.last())
	last := w.write(10, 10, 10)
	overGRPC.expectAt(servers[1], last)
	for _, f := range followers {
		f.expect(last)
	}
}

func TestAProxyMergesContentsAndValuesOfAnyLength(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	servers, _ := w.settle(4)
	writeEverywhere := func() region.Timestamp {
		for i := range 128 {
			w.begin([]byte{byte(2 * i)}, []int{1, 10, 3000, 15_000, 20_000, 40_000, 300_000}[i%7])()
		}
		return w.last()
	}
	before, at, last := w.last(), writeEverywhere(), writeEverywhere()
	contents := w.truth(region.Range{}, before-1, at)
	for _, s := range servers {
		w.anywhere(region.Range{}, before).expectAt(s, last)

		// This is how a Go client asks that does not merge the shards itself.
		news := wake.NewSignal()
		stream := feedconn.NewPool(w.ctx, nil).Stream(w.ctx, s.address, &quarryv1.SubscribeRequest{After: uint64(at), Contents: true}, func(bool) { news.Raise() })
		var parts feedwire.Parts
		f, inContents := w.anywhere(region.Range{}, 0), true
		for f.resolved < last {
			m, some := stream.Read()
			_, err := stream.State()
			if require.NoError(t, err); !some {
				<-news
				continue
			}
			changes, err := feedwire.ReadChanges(nil, parts.Join(m.Changes, m.Part))
			require.NoError(t, err)
			require.NoError(t, f.take(client.Batch{Changes: changes, Resolved: m.Resolved}))
			if inContents && m.Resolved != 0 {
				require.Equal(t, at, m.Resolved)
				require.Equal(t, contents, f.firsts)
				f, inContents = w.anywhere(region.Range{}, at), false
			}
		}
		f.expect(last)
	}
}

func TestAStreamOutlivesTheServerThatItsLongValueCameFrom(t *testing.T) {
	t.Parallel()
	outliveTheServerOfALongValue(t, key(0))
}

func TestAStreamOutlivesTheServerOfALongValueWithTheLongestKey(t *testing.T) {
	t.Parallel()
	outliveTheServerOfALongValue(t, append(key(0), bytes.Repeat([]byte{0xff}, region.MaxKeyBytes-len(key(0)))...))
}

func outliveTheServerOfALongValue(t *testing.T, first []byte) {
	w := newWorld(t)
	servers, others := w.settle(3)
	servers = slices.DeleteFunc(servers, func(s *feedServer) bool { return s == others[0] })
	before := w.last()
	w.begin(first, 1<<20)()
	w.begin(key(1), 1<<20)()
	last := w.last()
	conn, err := dial.GRPC(others[0].address, nil, security.Feed, grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer conn.Close()
	// Of each kind, some take the value from either server, and stall in it.
	var streams []quarryv1.FeedService_SubscribeClient
	for _, request := range []*quarryv1.SubscribeRequest{{After: uint64(before)}, {After: uint64(last), Contents: true}} {
		request.Range = wire.RangeToProto(keys(0, 2))
		for range 7 {
			stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(w.ctx, request, grpc.WaitForReady(true))
			require.NoError(t, err)
			streams = append(streams, stream)
		}
	}
	w.await("stalling", func() bool { return servers[0].stalled()+servers[1].stalled()+others[0].stalled() >= len(streams) })
	slices.MaxFunc(servers, func(a, b *feedServer) int { return a.stalled() - b.stalled() }).stop()
	for _, stream := range streams {
		f := w.anywhere(keys(0, 2), before)
		require.NoError(t, f.readFrom(stream, func() bool { return f.resolved >= last }))
		f.expect(last)
	}
}

func TestAWideCrowdHearsOneServerEachAndEachServerFetchesForAllAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	servers, others := w.settle(3)
	total := func(figure func(*quarryv1.FeedStatusResponse) uint64, of ...*feedServer) (sum int) {
		for _, s := range of {
			sum += int(figure(s.status()))
		}
		return sum
	}
	var crowd []*follower
	for len(crowd) < 60 || others[0].status().GetSubscribers() < 32 {
		crowd = append(crowd, w.follow(client.SubscribeOptions{After: w.last()}))
	}
	stalled := w.follow(client.SubscribeOptions{After: w.last()})
	deliver := func(last region.Timestamp) {
		for _, f := range crowd {
			require.NoError(t, f.readThrough(last))
		}
	}
	// Those at a server that captures the key count as sent it. A stall of the machine moves some for a while.
	w.await("sharing", func() bool {
		const valueBytes = 1000
		before := total((*quarryv1.FeedStatusResponse).GetSentBytes, servers...)
		deliver(w.write(1, 1, valueBytes))
		heard := total(func(s *quarryv1.FeedStatusResponse) uint64 { return uint64(s.GetSubscribers()) }, servers...)
		return heard == len(crowd)+1 && total((*quarryv1.FeedStatusResponse).GetSentBytes, servers...)-before < (len(crowd)-10)*valueBytes
	})

	// Nobody misses a value that is too long to share, or what a lost server had yet to send.
	w.write(1, 1, 600<<10)
	deliver(w.write(10, 10, 10))
	w.write(10, 10, 10)
	servers[(slices.Index(servers, others[0])+1)%len(servers)].stop()
	last := w.write(10, 10, 10)
	for _, f := range append(crowd, stalled) {
		f.expect(last)
	}
}

// estranged gives a feed server addresses for the others at which nothing listens, once it is told its own.
type estranged struct {
	stoppedClock
	own *atomic.Pointer[string]
}

func (e estranged) FeedDirectory(ctx context.Context) (*quarryv1.ListFeedServersResponse, error) {
	list, err := e.stoppedClock.FeedDirectory(ctx)
	spoil := func(address *string) {
		if own := e.own.Load(); own != nil && *address != *own {
			*address = strings.Replace(*address, "127.0.0.1", "127.32.0.3", 1)
		}
	}
	for _, s := range list.GetServers() {
		spoil(&s.Address)
	}
	for _, s := range list.GetShards().GetShards() {
		spoil(&s.Server)
	}
	return list, err
}

func TestAGoClientAsksTheShardsItselfIfItsServerCannot(t *testing.T) {
	t.Parallel()
	w, own := newWorld(t), new(atomic.Pointer[string])
	alone := w.serveWith(server.Config{Cluster: estranged{stoppedClock{w.client, w}, own}, Stores: w})
	capture := w.newest
	w.serve(changelog.Limits{})
	w.serve(changelog.Limits{})
	lacksKeys := func() (lacks bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, after := range capture.after.Pieces(region.Range{}) {
			lacks = lacks || after == 0
		}
		return lacks
	}
	w.await("settling", func() bool {
		return w.write(1, 1, 1) > 0 && len(w.shards()) == 3 && merge.Settled(w.directory()) && lacksKeys()
	})
	var followers []*follower
	for alone.status().GetSubscribers() == 0 {
		followers = append(followers, w.follow(client.SubscribeOptions{After: w.last()}))
	}
	before := w.directory().GetShards().GetGeneration()
	own.Store(&alone.address)
	alone.await("losing its peers", func(s *quarryv1.FeedStatusResponse) bool { return s.GetPeers() == 0 })
	for range 20 {
		followers = append(followers, w.follow(client.SubscribeOptions{After: w.last()}))
	}
	last := w.write(10, 10, 10)
	for _, f := range followers {
		f.expect(last)
	}
	require.True(t, lacksKeys() || w.directory().GetShards().GetGeneration() != before, "it has captured keys for them")
}

func TestKeysWhoseServersAreBothGoneAreServedWithoutNewShards(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	servers, others := w.settle(3)
	// The replicas go on listing the shards as they are.
	w.frozenDirectory.Store(w.directory())
	for _, s := range servers {
		if s != others[0] {
			s.stop()
		}
	}
	w.anywhere(region.Range{}, w.start).expectAt(others[0], w.write(10, 10, 10))
}

func TestAServerThatReachesNoOtherSendsAwayThoseWhoseStoreItLacks(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.serve()
	f.awaitShards(1)
	nowhere, err := new(net.ListenConfig).Listen(f.ctx, "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer nowhere.Close()
	alone := f.serveWith(server.Config{Cluster: friendless{cutOff{f.client, f.stores[1].id, nowhere.Addr().String()}}, Timeouts: stranding(timeouts.Default.Stranded)})
	served, stranded := f.anywhere(left, f.start), f.anywhere(right, f.start)
	require.ErrorContains(t, stranded.readAt(alone, func() bool { return false }), "cut off")
	served.expectAt(alone, f.stores[0].put(0, 10))
}

// friendless lists one feed server, which never answers, and gives no lease.
type friendless struct{ cutOff }

func (f friendless) FeedDirectory(context.Context) (*quarryv1.ListFeedServersResponse, error) {
	return &quarryv1.ListFeedServersResponse{Servers: []*quarryv1.FeedServer{{Address: f.nowhere, Leased: true}}}, nil
}

// TestPromisesHoldWhileKeysChangeHands has subscribers to overlapping ranges hop between any servers,
// while those are stopped and added, the load moves, and writes stay open across it all.
func TestPromisesHoldWhileKeysChangeHands(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			f, rng := newFleet(t), rand.New(rand.NewPCG(seed, 0))
			serve := func() *feedServer {
				return f.serveWith(server.Config{Cluster: f.client, Limits: []changelog.Limits{tiny, {}}[rng.IntN(2)]})
			}
			var mu sync.Mutex
			servers := []*feedServer{serve(), serve(), serve(), serve()}
			var end atomic.Uint64
			var followers []*follower
			var reading errgroup.Group
			for i := range uint64(16) {
				first := rng.IntN(390)
				reader := f.anywhere([]region.Range{{}, keys(first, first+10), keys(first, 400), keys(first/2, first+1)}[i%4], f.start)
				followers = append(followers, reader)
				own := rand.New(rand.NewPCG(seed, i+1))
				finished := func() bool { return end.Load() != 0 && uint64(reader.resolved) >= end.Load() }
				reading.Go(func() error {
					for !finished() {
						mu.Lock()
						at, until := servers[own.IntN(len(servers))], time.Now().Add(time.Duration(own.IntN(1000<<(i%5)))*time.Millisecond)
						mu.Unlock()
						err := reader.readAt(at, func() bool { return finished() || time.Now().After(until) })
						if err != nil && (f.ctx.Err() != nil || !refusal.Retryable(refusal.From(err))) {
							return err
						}
					}
					return nil
				})
			}
			commit := func() region.Timestamp { return 0 }
			began := time.Now()
			for step := range 900 {
				// Keys that end in 9 are left to the open writes.
				f.stores[0].put(10*(rng.IntN(20)+step/45), 9)
				if step%100 == 0 {
					commit()
					commit = f.stores[0].open(10*rng.IntN(40)+9, 1)
				}
				if step == 350 || step == 700 {
					added, i := serve(), rng.IntN(len(servers))
					mu.Lock()
					gone := servers[i]
					servers[i] = added
					mu.Unlock()
					gone.stop()
				}
				time.Sleep(time.Until(began.Add(time.Duration(step) * 25 * time.Millisecond)))
			}
			end.Store(uint64(commit()))
			require.NoError(t, reading.Wait())
			for _, reader := range followers {
				reader.expect(region.Timestamp(end.Load()))
			}
		})
	}
}

func TestExpiryAtAnotherServerFailsOnlyThoseWhoNeedWhatIsGone(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	all, others := w.settle(3)
	gone := w.write(10, 10, 10)
	w.mu.Lock()
	w.discarded = gone
	for c := range w.captures {
		c.onExpired(region.Range{}, gone)
	}
	w.mu.Unlock()
	for _, s := range all {
		err := w.anywhere(keys(0, 10), w.start).readAt(s, func() bool { return false })
		require.ErrorIs(t, refusal.From(err), client.ErrExpired)
	}
	w.anywhere(keys(0, 10), gone).expectAt(others[0], w.write(10, 10, 10))
	require.Positive(t, others[0].status().GetExpiredRanges())
}
