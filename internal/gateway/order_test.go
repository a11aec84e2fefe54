package gateway

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/framedserver"
	"quarry.example/quarry/server/internal/serving/port"
)

// arrival is a request that a replica has yet to answer.
type arrival struct {
	op     wire.Op
	length int
	answer func()
}

// heldReplica is one connection of a replica that leaves answering to the test.
type heldReplica struct {
	conn     *framedserver.Conn
	arrivals chan arrival
}

func (heldReplica) AwaitRoom(context.Context, wire.Op, int) (func(), error) { return func() {}, nil }

func (h heldReplica) Handle(_ context.Context, frame wire.Frame, ticket framedserver.Ticket) error {
	h.arrivals <- arrival{frame.Op, len(frame.Body), func() {
		h.conn.Reply(ticket, nil, nil)
		h.conn.Flush()
	}}
	return nil
}

func (a answers) Answered(_ *framed.Conn, _ []byte, err error) { a <- err }

func TestReportsKeepTheirOrderAroundALongOneWhilePingsPass(t *testing.T) {
	t.Parallel()
	serve := func(protocol string, handle func(context.Context, net.Conn)) string {
		server, err := port.Listen("127.0.0.1:0", nil)
		require.NoError(t, err)
		server.Handle(protocol, handle)
		go server.Serve(t.Context())
		return server.Address()
	}
	arrivals := make(chan arrival, 16)
	replica := serve(wire.Protocol, func(ctx context.Context, accepted net.Conn) {
		if conn, err := framedserver.NewConn(ctx, accepted, framedserver.NewIntake(poll.Main), poll.Background, func(int) {}); err == nil {
			conn.Serve(ctx, heldReplica{conn, arrivals})
		}
	})
	gateway := &Server{replicas: newReplicas(t.Context(), Config{}), intake: framedserver.NewIntake(poll.Main)}
	gateway.replicas.links[replicaID{1, 1}] = dialLink(t.Context(), replica, Config{})
	client := framed.Dial(t.Context(), framed.Target{ClusterID: 1, ID: 1, Gateway: serve(wire.GatewayProtocol, gateway.serve)}, framed.Options{})

	var lengths []int
	reported, pinged := make(answers, 8), make(answers, 8)
	for _, count := range []int{1, 40, 41, 2} {
		var encoder wire.ReportEncoder
		for i := range count {
			encoder.Add(&region.Report{Seen: 1, Region: region.Region{
				ID: uint64(i + 1), Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}, Range: region.Range{Start: make([]byte, 8<<10)},
			}}, false)
		}
		lengths = append(lengths, len(encoder.Buf))
		client.Send(wire.OpReport, encoder.Buf, reported)
	}
	require.True(t, isLong(lengths[1]))
	next := func() arrival {
		require.Eventually(t, func() bool { return len(arrivals) > 0 }, time.Minute, time.Millisecond)
		return <-arrivals
	}
	for _, length := range lengths {
		report := next()
		require.Equal(t, length, report.length)
		client.Send(wire.OpStatus, nil, pinged)
		ping := next()
		require.Equal(t, wire.OpStatus, ping.op)
		ping.answer()
		require.NoError(t, <-pinged)
		report.answer()
		require.NoError(t, <-reported)
	}
}
