package gateway_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/gateway"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// greet returns a connection that the gateway is serving, and the way for others to the same replica.
func greet(t *testing.T, cluster *replicatest.Cluster, server *gateway.Server) (net.Conn, framed.Target) {
	status, err := cluster.Client(0).Status(t.Context(), cluster.Endpoints[0])
	require.NoError(t, err)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Address())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = conn.Write(wire.AppendFrame([]byte(wire.GatewayProtocol), 0, wire.OpHello, wire.AppendUints(nil, status.GetClusterId(), status.GetId())))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return server.Stats().Clients == 1 }, patience, time.Millisecond)
	return conn, framed.Target{Address: cluster.Endpoints[0], ID: status.GetId(), ClusterID: status.GetClusterId(), Gateway: server.Address()}
}

func TestAClientThatLeavesTooMuchUnreadIsClosedAndNoOther(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	c := cluster.Client(0)
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: "store:1"}))
	server, _ := start(t, cluster, "")
	frozen, target := greet(t, cluster, server)
	other := framed.Dial(t.Context(), target, framed.Options{})
	batch, _ := ownRegions(1, 1, region.MaxKeyBytes-1)
	_, err := other.Call(wire.OpReport, batch)
	require.NoError(t, err)

	// Each answer has 4 MiB.
	lookup := bytes.Repeat(wire.AppendQuery(nil, region.Query{By: region.ByID, ID: 1 << 32}), wire.SmallLookupQueries)
	_, err = frozen.Write(bytes.Repeat(wire.AppendFrame(nil, 1, wire.OpLookup, lookup), 24))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return server.Stats().Clients == 1 }, patience, time.Millisecond)
	_, err = other.Call(wire.OpLookup, lookup)
	require.NoError(t, err)
}

func TestAHeaderPastTheLimitEndsItsConnection(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	server, _ := start(t, cluster, "")
	conn, _ := greet(t, cluster, server)
	header := wire.BeginFrame(nil, 1, wire.OpReport)
	binary.LittleEndian.PutUint32(header, 4*region.MaxMessageBytes)
	_, err := conn.Write(header)
	require.NoError(t, err)
	_, err = conn.Read(header)
	require.ErrorIs(t, err, io.EOF)
}

func TestOnlyReportsTakeRoomToBeReceived(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	server, _ := start(t, cluster, "")
	_, target := greet(t, cluster, server)
	conn := framed.Dial(t.Context(), target, framed.Options{})
	for _, op := range []wire.Op{wire.OpStatus, wire.OpLookup, wire.OpIDs} {
		_, err := conn.Call(op, make([]byte, 1<<20))
		require.ErrorIs(t, err, refusal.Invalid)
		require.ErrorContains(t, err, "unless it holds reports")
	}
	_, err := conn.Call(wire.OpStatus, nil)
	require.NoError(t, err)
}
