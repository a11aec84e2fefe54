package server_test

import (
	"context"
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
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/server"
)

// severable is a metadata service that one feed server can lose.
type severable struct {
	*client.Client
	severed *atomic.Bool
}

var errSevered = refusal.Unavailable.Because("no replica answers")

func (s severable) WholeAfter(ctx context.Context) (region.Timestamp, bool, error) {
	if s.severed.Load() {
		return 0, false, errSevered
	}
	return s.Client.WholeAfter(ctx)
}

func (s severable) Retention(ctx context.Context) (region.Timestamp, time.Duration, error) {
	if s.severed.Load() {
		return 0, 0, errSevered
	}
	return s.Client.Retention(ctx)
}

func (s severable) ScanPage(ctx context.Context, keys region.Range, filter region.Filter, limit int) (client.Page, error) {
	if s.severed.Load() {
		return client.Page{}, errSevered
	}
	return s.Client.ScanPage(ctx, keys, filter, limit)
}

func (s severable) RenewFeedLease(ctx context.Context, request *quarryv1.RenewFeedLeaseRequest) (*quarryv1.RenewFeedLeaseResponse, error) {
	if s.severed.Load() {
		return nil, errSevered
	}
	return s.Client.RenewFeedLease(ctx, request)
}

func TestAServerCutOffFromTheReplicasSendsAwayOnlyThoseItCannotServe(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.serve()
	f.awaitShards(1)
	severed := new(atomic.Bool)
	// The live feed stands still whenever its store's ticks do.
	cutOff := f.serveWith(server.Config{Cluster: severable{f.client, severed}, Timeouts: stranding(5 * time.Second)})
	f.awaitShards(2)
	f.awaitSaved(f.timestamp())
	live, err := cutOff.Subscribe(f.ctx, &quarryv1.SubscribeRequest{Range: wire.RangeToProto(left)})
	require.NoError(t, err)
	readThrough := func(ts region.Timestamp) {
		for response := new(quarryv1.SubscribeResponse); response.GetResolved() < uint64(ts); {
			response, err = live.Recv()
			require.NoError(t, err)
		}
	}
	readThrough(f.timestamp())

	severed.Store(true)
	var followers []*follower
	for cutOff.status().GetSubscribers() < 2 {
		followers = append(followers, f.follow(client.SubscribeOptions{After: f.timestamp(), Contents: true}))
	}
	last := f.stores[0].put(0, 10)
	for _, follower := range followers {
		for batch := (client.Batch{}); batch.Resolved < last; {
			batch, err = follower.Next()
			require.NoError(t, err)
		}
	}
	readThrough(f.stores[0].put(0, 10))
}

func TestAStoreIsFollowedToANewAddressWhileItsOldPortStaysOpen(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.serve()
	f.serve()
	all := f.follow(client.SubscribeOptions{})
	all.expect(f.stores[0].put(0, 10))
	for _, s := range f.stores {
		s.hang()
		s.restart()
	}
	all.expect(f.stores[0].put(0, 10))
}

func TestSlowReadersOfMoreLargeValuesThanMemoryHoldsAllFinish(t *testing.T) {
	const readers, each, pause = 5, 3, 400 * time.Millisecond
	for name, read := range map[string]func(*feedServer, region.Range, region.Timestamp) error{
		"framed": func(s *feedServer, keys region.Range, last region.Timestamp) error {
			f := s.world.follow(client.SubscribeOptions{Range: keys})
			for f.resolved < last {
				before := len(f.firsts)
				if err := f.step(); err != nil || f.cutOff() > 0 {
					return refusal.Unavailable.Because("cut off: %v", err)
				}
				time.Sleep(time.Duration(len(f.firsts)-before) * pause)
			}
			return nil
		},
		"gRPC": func(s *feedServer, keys region.Range, last region.Timestamp) error {
			conn, err := dial.GRPC(s.address, nil, security.Feed, grpc.WithStaticStreamWindowSize(64<<10))
			require.NoError(t, err)
			defer conn.Close()
			stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(s.world.ctx, &quarryv1.SubscribeRequest{Range: wire.RangeToProto(keys), After: uint64(s.world.start)})
			for response := new(quarryv1.SubscribeResponse); err == nil && response.GetResolved() < uint64(last); {
				response, err = stream.Recv()
				time.Sleep(time.Duration(len(response.GetChanges())) * pause)
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			// The log takes so much of the limit that few of the values can be held for subscribers.
			w.memoryBytes = server.DefaultMemoryBytes
			s := w.serve(changelog.Limits{MemoryBytes: 760 << 20})
			last := w.write(readers*each, readers, region.MaxValueBytes)
			s.awaitResolved(last)
			time.Sleep(time.Second)
			var reading errgroup.Group
			for i := range readers {
				reading.Go(func() error { return read(s, keys(i, i+1), last) })
			}
			require.NoError(t, reading.Wait())
		})
	}
}

func TestSubscribersThatFillTheMemoryLimitAreAllAnswered(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.write(10, 10, 10)
	s := w.serveWith(server.Config{Cluster: stoppedClock{w.client, w}, Stores: w, MemoryBytes: 512 << 20})
	s.awaitResolved(w.last()) // Until it has its keys, it refuses for another reason.
	// No read begins before the range is resolved, so they all wait.
	commit := w.begin(key(0), 10)
	at := w.last()
	// A Client would ask again after a refusal, until its Timeout. These streams ask once, and have no limit.
	pool, news := feedconn.NewPool(w.ctx, nil), wake.NewSignal()
	var admitted []*feedconn.Stream
	// Long keys cost the most, and short ones then take what is left.
	for _, keyBytes := range []int{region.MaxKeyBytes, 0} {
		request := &quarryv1.SubscribeRequest{Range: &quarryv1.KeyRange{Start: make([]byte, keyBytes)}, After: uint64(at), Contents: true, Direct: true}
		for {
			stream := pool.Stream(w.ctx, s.address, request, func(bool) { news.Raise() })
			accepted, err := stream.State()
			for ; !accepted && err == nil; accepted, err = stream.State() {
				<-news
			}
			if err != nil {
				require.ErrorIs(t, err, client.ErrOverloaded)
				break
			}
			admitted = append(admitted, stream)
		}
	}
	require.NotEmpty(t, admitted)
	require.EqualValues(t, len(admitted), s.status().GetSubscribers())
	commit()
	for _, stream := range admitted {
		var contents []region.Change
		for resolved := region.Timestamp(0); resolved == 0; {
			m, some := stream.Read()
			_, err := stream.State()
			if require.NoError(t, err); !some {
				<-news
			}
			contents, err = feedwire.ReadChanges(contents, m.Changes)
			require.NoError(t, err)
			resolved = m.Resolved
		}
		require.Len(t, contents, 10)
	}
}
