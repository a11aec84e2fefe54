package tenants

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestNoHolderTakesAllOfAnHTTPPortsRequests(t *testing.T) {
	s := startShared(t, 1)
	address := s.Replicas[0].HTTPAddr
	watchAll := func(config *tls.Config) (watches int) {
		for ; ; watches++ {
			watch, err := open(t, config, address, "/v1/watch", nil)
			if err != nil && strings.Contains(err.Error(), "in progress") {
				return watches
			} else if err != nil {
				watches--
				require.True(t, refusal.Retryable(err), err)
				continue
			}
			t.Cleanup(func() { _ = watch.Close() })
		}
	}
	require.InDelta(t, 128, watchAll(s.Tenant("acme", acme).TLS), 8)
	require.InDelta(t, 120, watchAll(s.Holder(security.Reader).TLS), 8)
	for _, config := range []*tls.Config{s.Tenant("globex", "t/globex/").TLS, s.TLS} {
		status, said := harness.Get(t, config, "https://"+address+"/v1/status")
		require.Equal(t, http.StatusOK, status, said)
	}
}

func TestATenantLeavesEachFeedServerMemoryForOthersThoughItComesThroughAnother(t *testing.T) {
	s := startShared(t, 1)
	for _, feed := range s.feeds {
		feed.Stop()
		feed.AddEnv("QUARRY_MEMORY=512MiB")
		require.NoError(t, feed.Start())
	}
	greedy, other := s.Tenant("acme", "t/"), s.Tenant("globex", "t/")
	// Long keys only make it quicker. Each server passes those of the other's shard on.
	subscribeLong := func(by pb.FeedServiceClient, prefix string) error {
		return subscribe(t, by, keymap.Prefix([]byte(prefix+strings.Repeat("x", 16_000))), s.written)
	}
	connect := func(h harness.Holder, address string) pb.FeedServiceClient {
		conn, err := dial.GRPC(address, h.TLS, security.Feed)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return pb.NewFeedServiceClient(conn)
	}
	for _, feed := range s.feeds {
		for _, prefix := range []string{"t/a/", "t/zzzz/"} {
			by := connect(greedy, feed.Addr)
			fill(t, func(n int) error { return subscribeLong(by, fmt.Sprint(prefix, n)) })
		}
	}
	for _, feed := range s.feeds {
		for _, prefix := range []string{"t/a/", "t/zzzz/"} {
			by := connect(other, feed.Addr)
			for n := range 8 {
				await(t, func() error { return subscribeLong(by, fmt.Sprint(prefix, n)) })
			}
		}
	}
}

func TestATenantsUnfinishedRequestsHaveOnlyAShareOfAnHTTPPortsConnections(t *testing.T) {
	s := startShared(t, 1)
	greedy, address := s.Tenant("acme", acme).TLS, s.feeds[0].HTTPAddr
	// The answer is a long redirection, before which net/http waits for the body.
	request := fmt.Sprintf("GET /v1//%s HTTP/1.1\r\nHost: %s\r\nContent-Length: 9\r\n\r\n", strings.Repeat("x", 8<<10), address)
	for range 300 {
		conn, err := (&tls.Dialer{Config: greedy}).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, harness.ErrorOf(conn.Write([]byte(request))))
	}
	await(t, func() error {
		if _, said := harness.Get(t, greedy, "https://"+address+"/v1/feed-status"); !strings.Contains(said, "its share of this port's connections") {
			return fmt.Errorf("the tenant gets yet another: %s", said)
		}
		return nil
	})
	require.NoError(t, harness.ErrorOf(fetch(t, s.Tenant("globex", "t/globex/").TLS, address, "/v1/feed-status", nil)))
}

func TestWhatAServerSubscribesToForATenantTakesThatTenantsShare(t *testing.T) {
	s := startShared(t, 1)
	s.feeds[1].Stop()
	s.feeds[0].Stop()
	s.feeds[0].AddEnv("QUARRY_MEMORY=512MiB")
	require.NoError(t, s.feeds[0].Start())
	greedy, ctx := s.Tenant("acme", acme), t.Context()
	long := func(n int) region.Range {
		return keymap.Prefix([]byte(fmt.Sprint(acme, n, strings.Repeat("x", 16_000))))
	}
	require.NoError(t, harness.ErrorOf(greedy.CreateSubscription(ctx, client.NamedSubscription{Name: "long", Ranges: []region.Range{long(1), long(2), long(3), long(4), long(5), long(6), long(7), long(8)}})))
	require.NoError(t, harness.ErrorOf(s.Client.CreateSubscription(ctx, client.NamedSubscription{Name: "short", Range: acmeKeys})))
	conn, err := dial.GRPC(s.feeds[0].Addr, greedy.TLS, security.Feed)
	require.NoError(t, err)
	defer conn.Close()
	fill(t, func(n int) error { return subscribe(t, pb.NewFeedServiceClient(conn), long(n), s.written) })
	// The server tries for as long as its client would.
	_, err = open(t, greedy.TLS, s.feeds[0].HTTPAddr, "/v1/subscriptions/long/changes", nil)
	require.Error(t, err)
	require.NoError(t, harness.ErrorOf(consume(t, s.TLS, s.feeds[0], "short/changes")))
}

// subscribe returns once the feed has resolved, and leaves it open.
func subscribe(t *testing.T, by pb.FeedServiceClient, keys region.Range, after region.Timestamp) error {
	stream, err := by.Subscribe(t.Context(), &pb.SubscribeRequest{Range: wire.RangeToProto(keys), After: uint64(after)})
	for response := new(pb.SubscribeResponse); err == nil && response.GetResolved() == 0; {
		response, err = stream.Recv()
	}
	return err
}

// fill takes more until it is refused for want of memory.
func fill(t *testing.T, take func(n int) error) {
	var n atomic.Int64
	takeAll := func() error {
		for {
			if err := take(int(n.Add(1))); err != nil && (!refusal.Retryable(err) || strings.Contains(err.Error(), "no memory")) {
				return err
			}
		}
	}
	var taking errgroup.Group
	for range 32 {
		taking.Go(takeAll)
	}
	require.ErrorIs(t, refusal.From(taking.Wait()), refusal.Overloaded)
	// Those that were refused together have each given back a part.
	require.ErrorIs(t, refusal.From(takeAll()), refusal.Overloaded)
}
