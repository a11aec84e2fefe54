package gateway

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/serving/port"
)

func TestAGatewayThatAReplicaHasNoRoomForWaitsOnOneConnection(t *testing.T) {
	full, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	refused := make(chan net.Conn)
	full.Handle(wire.Protocol, func(ctx context.Context, conn net.Conn) {
		reader := wire.NewFrameReader(conn)
		for frames, err := reader.Next(); err == nil; frames, err = reader.Next() {
			if last := frames[len(frames)-1]; last.Op == wire.OpGateway {
				_, _ = conn.Write(wire.AppendFrame(nil, last.ID, wire.OpRefused, wire.RefusalBody(refusal.Overloaded.Because("full"))))
				select {
				case refused <- conn:
				case <-ctx.Done():
				}
			}
		}
	})
	go full.Serve(t.Context())
	r := newReplicas(t.Context(), Config{Endpoints: []string{full.Address()}, Advertise: "gateway:1", Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(r.start(t.Context()))
	first := <-refused
	for range 3 {
		require.Equal(t, first.RemoteAddr(), (<-refused).RemoteAddr())
	}
	require.Zero(t, r.connected())
}
