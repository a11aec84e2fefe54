//go:build known

package cases

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// A gRPC subscriber whose history is discarded while it pauses in a long value is told that it has expired.
func TestFR3_ExpiryInsideALongValueIsNamed(t *testing.T) { pauseInLongValues(t, true) }

// The history is kept.
func TestFR3_Control(t *testing.T) { pauseInLongValues(t, false) }

// longValues has one for each of more keys than a feed server has memory for.
type longValues struct {
	storefeed.Storage
	written   region.Timestamp
	value     []byte
	discarded atomic.Bool
}

const longKeys = 24

func (l *longValues) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) (err error) {
	if after < l.written && l.discarded.Load() {
		return storefeed.ErrExpired
	}
	for i := byte(0); i < longKeys && err == nil; i++ {
		if keys.Contains([]byte{i}) && after < l.written && l.written <= through {
			err = yield(region.Change{Key: []byte{i}, Value: l.value, Timestamp: l.written})
		}
	}
	return err
}

// serveAllKeys runs a store until the test ends.
func serveAllKeys(t *testing.T, c *localcluster.Cluster, storage storefeed.Storage) {
	host, _, err := net.SplitHostPort(c.Endpoints()[0])
	require.NoError(t, err)
	store, listener := storefeed.New(1, storage), storefeed.NewServer(c.Client.ClusterID())
	address, err := listener.Listen(t.Context(), storefeed.ListenConfig{Address: host + ":0"})
	require.NoError(t, err)
	require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 1, Address: address}))
	require.NoError(t, store.Adopt(storefeed.Handover{}))
	listener.Add(store)
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	t.Cleanup(reporter.Close)
	whole := region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}}
	require.NoError(t, reporter.Announce([]region.Report{{Region: whole}}, 0))
	go func() {
		for ; t.Context().Err() == nil; wake.Sleep(t.Context(), storefeed.TickInterval) {
			if now, err := c.Client.Timestamp(t.Context()); err == nil {
				store.Tick(now)
			}
		}
	}()
}

func pauseInLongValues(t *testing.T, discard bool) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	c, err := localcluster.Start(ctx, localcluster.Config{Dir: t.TempDir(), Replicas: 1, Unpinned: true, Binary: harness.Binary})
	require.NoError(t, err)
	defer c.Close()
	start, err := c.Client.Timestamps(ctx, 2)
	require.NoError(t, err)
	history := &longValues{written: start + 1, value: make([]byte, 8<<20)}
	serveAllKeys(t, c, history)
	feed, err := c.Spawn(localcluster.Spec{Role: localcluster.RoleFeed, Args: func(p *localcluster.Process) []string {
		return []string{"feed", "--data", p.DataDir, "--listen", p.Addr, "--http", p.HTTPAddr, "--endpoints", c.Endpoints()[0], "--memory", "512MiB", "--log-disk", "64MiB"}
	}})
	require.NoError(t, err)
	conn, err := dial.GRPC(feed.Addr, nil, security.Feed, grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	service := quarryv1.NewFeedServiceClient(conn)
	var streams []quarryv1.FeedService_SubscribeClient
	for i := range byte(longKeys) {
		keys := &quarryv1.KeyRange{Start: []byte{i}, End: []byte{i + 1}}
		stream, err := service.Subscribe(ctx, &quarryv1.SubscribeRequest{Range: keys, After: uint64(start)}, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(16<<20))
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			lag, err := service.Lag(ctx, &quarryv1.LagRequest{Range: keys})
			return err == nil && len(lag.GetSubscribers()) == 1 && lag.GetSubscribers()[0].GetState() == "not reading fast enough"
		}, 5*time.Minute, 10*time.Millisecond)
		streams = append(streams, stream)
	}
	history.discarded.Store(discard)
	for _, stream := range streams {
		var response *quarryv1.SubscribeResponse
		for err = nil; err == nil && len(response.GetChanges()) == 0; {
			response, err = stream.Recv()
		}
		if !discard || status.Code(err) != codes.OutOfRange {
			require.NoError(t, err)
		}
	}
}
