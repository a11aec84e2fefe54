package tenants

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/test/harness"
)

func TestNoHolderTakesAllOfAnHTTPPortsRequests(t *testing.T) {
	s := startShared(t, 1)
	address := s.Replicas[0].HTTPAddr
	watchAll := func(config *tls.Config) (watches int) {
		for ; ; watches++ {
			watch, err := open(t, config, address, "/v1/watch", nil)
			if err != nil && strings.Contains(err.Error(), "its share") {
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
	subscribe := func(by pb.FeedServiceClient, prefix string) error {
		keys := keymap.Prefix([]byte(prefix + strings.Repeat("x", 16_000)))
		stream, err := by.Subscribe(t.Context(), &pb.SubscribeRequest{Range: wire.RangeToProto(keys), After: uint64(s.written)})
		for response := new(pb.SubscribeResponse); err == nil && response.GetResolved() == 0; {
			response, err = stream.Recv()
		}
		return err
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
			fill(t, func(n int) error { return subscribe(by, fmt.Sprint(prefix, n)) })
		}
	}
	for _, feed := range s.feeds {
		for _, prefix := range []string{"t/a/", "t/zzzz/"} {
			by := connect(other, feed.Addr)
			for n := range 8 {
				await(t, func() error { return subscribe(by, fmt.Sprint(prefix, n)) })
			}
		}
	}
}

// fill takes more until it is refused for want of memory.
func fill(t *testing.T, take func(n int) error) {
	ctx, full := context.WithCancelCause(t.Context())
	defer full(nil)
	var taking errgroup.Group
	taking.SetLimit(32)
	for n := 0; ctx.Err() == nil; n++ {
		taking.Go(func() error {
			if err := take(n); err != nil && (!refusal.Retryable(err) || strings.Contains(err.Error(), "no memory")) {
				full(err)
			}
			return nil
		})
	}
	_ = taking.Wait()
	require.True(t, errors.Is(refusal.From(context.Cause(ctx)), refusal.Overloaded), context.Cause(ctx))
}
