package independent

import (
	"bytes"
	"context"
	"crypto/tls"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/cli"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/tlsfolder"
)

func heartbeatOf(store, id uint64) region.Report {
	return region.Report{Region: region.Region{
		ID: id, Range: region.Range{Start: cellKey(0, int(id)), End: cellKey(0, int(id)+1)}, Epoch: region.Epoch{Version: 1}, Leader: store, Term: 1, Peers: []uint64{store},
	}}
}

// TestGatewayRoles takes who may do what from the table in docs/operations.md. A replica sees only
// the gateway's certificate, which may report as any store, so the gateway alone can refuse.
func TestGatewayRoles(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c, err := localcluster.Start(ctx, localcluster.Config{Binary: os.Args[0], Dir: t.TempDir(), Replicas: 1, TLS: true, Unpinned: true})
	require.NoError(t, err)
	defer c.Close()
	for _, id := range []uint64{7, 8} {
		require.NoError(t, c.Client.RegisterStore(ctx, client.Store{ID: id, Address: "127.0.0.1:1"}))
	}

	// The gateway starts before any replica listens.
	c.Replicas[0].Kill()
	g, err := c.StartGateway()
	require.NoError(t, err)
	require.NoError(t, c.Replicas[0].Start())
	replicas, err := c.WaitUntil(func(r probe.Replicas) bool { return r.Healthy() && slices.Contains(r.Newest().GetGateways(), g.Addr) })
	require.NoError(t, err)
	direct := framed.Target{Address: c.Replicas[0].Addr, ID: 1, ClusterID: replicas.Newest().GetClusterId()}
	through := direct
	through.Gateway = g.Addr
	try := func(config *tls.Config, to framed.Target, op wire.Op, body []byte) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return errorOf(exchange(ctx, framed.Dial(ctx, to, framed.Options{TLS: config}), op, body))
	}

	everyone := []security.Role{"reader", "subscriber", "store", "feed", "gateway", "replica", "admin"}
	lookup, one := wire.AppendQuery(nil, region.Query{By: region.ByID, ID: 1}), wire.AppendUints(nil, 1)
	for try(c.TLS, through, wire.OpLookup, lookup) != nil {
		require.True(t, rest(ctx, pace()), "the gateway never carried a lookup")
	}
	for i, role := range everyone {
		dir, err := c.Issue("holder-"+string(role), security.Identity{Role: role, Stores: security.Stores{First: 7, Last: 7}})
		require.NoError(t, err)
		config, err := tlsfolder.Load(dir)
		require.NoError(t, err)
		// Each report that a role tries has a region of its own.
		id := uint64(10 * (i + 1))
		for _, request := range []struct {
			what    string
			to      framed.Target
			op      wire.Op
			body    []byte
			region  uint64
			allowed []security.Role
		}{
			{"look up", through, wire.OpLookup, lookup, 0, everyone},
			{"take IDs", through, wire.OpIDs, one, 0, []security.Role{"store", "gateway", "admin"}},
			{"take timestamps", through, wire.OpTimestamps, one, 0, []security.Role{"subscriber", "store", "feed", "gateway", "admin"}},
			{"report as store 7", through, wire.OpReport, encodeReport(heartbeatOf(7, id)), id, []security.Role{"store", "gateway", "admin"}},
			{"report as store 8", through, wire.OpReport, encodeReport(heartbeatOf(8, id+1)), id + 1, []security.Role{"gateway", "admin"}},
			{"report as both", through, wire.OpReport, encodeReport(heartbeatOf(7, id+2), heartbeatOf(8, id+3)), id + 3, []security.Role{"gateway", "admin"}},
			{"be listed", direct, wire.OpGateway, []byte(g.Addr), 0, []security.Role{"gateway", "admin"}},
		} {
			err, allowed := try(config, request.to, request.op, request.body), slices.Contains(request.allowed, role)
			if allowed {
				assert.NoError(t, err, "%s may %s", role, request.what)
			} else {
				assert.ErrorIs(t, err, client.ErrDenied, "%s may not %s", role, request.what)
			}
			if request.region != 0 {
				err := errorOf(c.Client.RegionByID(ctx, request.region))
				assert.Equal(t, allowed, err == nil, "the map, after %s tried to %s: %v", role, request.what, err)
			}
		}
		assert.Error(t, try(config, through, wire.OpGateway, []byte(g.Addr)), "%s is listed on a gateway's word", role)
	}
	assert.Error(t, try(&tls.Config{RootCAs: c.TLS.RootCAs}, through, wire.OpLookup, lookup), "no certificate")
	assert.Error(t, try(nil, through, wire.OpLookup, lookup), "no TLS")

	reader, err := c.Issue("reader", security.Identity{Role: "reader"})
	require.NoError(t, err)
	brief, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var output bytes.Buffer
	assert.Equal(t, 1, cli.Run(brief, []string{"gateway", "--listen=127.0.0.1:0", "--endpoints", direct.Address, "--tls", reader}, &output, &output))
	assert.Contains(t, output.String(), "role gateway")
}
