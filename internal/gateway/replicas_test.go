package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/tlsfolder"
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

// A new connection to a distant replica would take too long, and this one takes none.
func TestAGatewayReadsRevocationsOnTheLinkThatItHas(t *testing.T) {
	dir := t.TempDir()
	signer, _, err := authority.Open(filepath.Join(dir, "ca"))
	require.NoError(t, err)
	issue := func(role security.Role) *tls.Config {
		require.NoError(t, signer.Issue(filepath.Join(dir, string(role)), security.Identity{Role: role}, []string{"127.0.0.1"}, time.Hour))
		config, err := tlsfolder.Load(filepath.Join(dir, string(role)))
		require.NoError(t, err)
		return config
	}
	distant, err := port.Listen("127.0.0.1:0", issue(security.Replica))
	require.NoError(t, err)
	distant.Handle(wire.Protocol, func(_ context.Context, conn net.Conn) {
		reader := wire.NewFrameReader(conn)
		for frame, err := reader.One(); err == nil; frame, err = reader.One() {
			var answer proto.Message = &quarryv1.StatusResponse{ClusterId: 1, Id: 1, LastRevocation: 1}
			if frame.Op == wire.OpRevocations {
				answer = &quarryv1.ListRevocationsResponse{Revocations: []*quarryv1.Revocation{{Name: "leaked", BeforeMillis: 1, Number: 1}}}
			}
			if body, _ := proto.Marshal(answer); frame.Op != wire.OpHello {
				_, _ = conn.Write(wire.AppendFrame(nil, frame.ID, wire.OpDone, body))
			}
		}
	})
	go distant.Serve(t.Context())
	r := newReplicas(t.Context(), Config{Endpoints: []string{distant.Address()}, Advertise: "gateway:1", TLS: issue(security.Gateway), Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(r.start(t.Context()))
	require.Eventually(t, func() bool { return r.connected() == 1 }, 2*time.Minute, 10*time.Millisecond, "it offers a link only once it has read them")
}
