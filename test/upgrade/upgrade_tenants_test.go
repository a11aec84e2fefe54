//go:build upgrade

package upgrade

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/tlsfolder"
)

func TestUpgradeFindsTheSeventhReleaseRefusingLimitedCertificates(t *testing.T) {
	t.Parallel()
	dir, ctx := t.TempDir(), t.Context()
	c := harness.StartCluster(t, localcluster.Config{Dir: dir, Replicas: 1, Binary: seventhRelease.build(t), TLS: true})
	harness.Announce(t, c.Client, harness.RegionOf(1, "", "SECRET", 1, 1), harness.RegionOf(2, "SECRET", "", 1, 1))
	feed, err := c.StartFeed()
	require.NoError(t, err)
	replica, gateway := c.Replicas[0], c.AddGateway()
	denied := func(way string, try func() error) {
		t.Helper()
		var err error
		require.True(t, harness.Within(harness.Patience, func() bool { err = try(); return err == nil || !refusal.Retryable(err) }), "%s: %v", way, err)
		require.Error(t, err, way)
		require.Equal(t, refusal.Denied, refusal.From(err).Reason, "%s: %v", way, err)
	}
	folder := filepath.Join(dir, "acme")
	for _, role := range []string{"reader", "subscriber"} {
		harness.Succeeds(t, "certs", role, folder, "--ca", filepath.Join(dir, "certs", "ca"), "--prefix", "t/acme/", "--overwrite")
		tenant, err := tlsfolder.Load(folder)
		require.NoError(t, err)
		for _, via := range []string{"", gateway.Addr} {
			denied("frames by "+via, func() error {
				ctx, hangUp := context.WithCancel(ctx)
				defer hangUp()
				target := framed.Target{Address: replica.Addr, ID: 1, ClusterID: c.Client.ClusterID(), Gateway: via}
				return harness.ErrorOf(framed.Dial(ctx, target, framed.Options{TLS: tenant}).Call(wire.OpLookup, wire.AppendQueries(nil, []region.Query{{Key: []byte("t/acme/")}})))
			})
		}
		toReplica, err := dial.GRPC(replica.Addr, tenant, security.Replica)
		require.NoError(t, err)
		defer toReplica.Close()
		denied("gRPC", func() error {
			return harness.ErrorOf(quarryv1.NewMapServiceClient(toReplica).Scan(ctx, new(quarryv1.ScanRequest)))
		})
		toFeed, err := dial.GRPC(feed.Addr, tenant, security.Feed)
		require.NoError(t, err)
		defer toFeed.Close()
		denied("a feed over gRPC", func() error {
			stream, err := quarryv1.NewFeedServiceClient(toFeed).Subscribe(ctx, new(quarryv1.SubscribeRequest))
			if err != nil {
				return err
			}
			return harness.ErrorOf(stream.Recv())
		})
		denied("a feed in frames", func() (err error) {
			stream := feedconn.NewPool(ctx, tenant).Stream(ctx, feed.Addr, new(quarryv1.SubscribeRequest), func(bool) {})
			for accepted := false; !accepted && err == nil; accepted, err = stream.State() {
				time.Sleep(5 * time.Millisecond)
			}
			return err
		})
		for _, page := range []string{replica.HTTPAddr + "/v1/scan", replica.HTTPAddr + "/overview", feed.HTTPAddr + "/v1/lag"} {
			status, body := harness.Get(t, tenant, "https://"+page)
			require.Equal(t, http.StatusForbidden, status, body)
		}
	}

	current, err := os.Executable()
	require.NoError(t, err)
	replica.Stop()
	replica.SetBinary(current)
	require.NoError(t, replica.Start())
	c.AwaitLoneVoter(replica)
	gateway.Stop()
	scanned := harness.Succeeds(t, "scan", "--tls", folder, "--endpoints", replica.Addr, "--timeout", harness.Patience.String())
	require.Regexp(t, "t/acme/ +t/acme0", scanned)
}
