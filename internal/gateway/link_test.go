package gateway

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

func TestALinkHoldsABoundedBacklogAndAnswersAllOfItWhenItFails(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	for bodyBytes, room := range map[int]int{1: framedserver.GatewayRequests, 1 << 20: linkBytes >> 20} {
		near, far := net.Pipe()
		outbox := framedserver.NewOutbox(t.Context(), near, room)
		l := &link{conn: framed.Dial(t.Context(), framed.Target{Address: silent.Addr().String()}, framed.Options{Gap: writeGap})}
		frame := wire.Frame{Op: wire.OpReport, Body: make([]byte, bodyBytes)}
		for range room {
			require.True(t, outbox.TryReserve())
			require.NoError(t, l.forward(frame, outbox))
		}
		require.ErrorIs(t, l.forward(frame, outbox), refusal.Overloaded)

		l.conn.Fail(refusal.Unavailable.Because("gone"))
		for answers := wire.NewFrameReader(far); room > 0; {
			frames, err := answers.Next()
			require.NoError(t, err)
			require.ErrorIs(t, frames[0].Err(), refusal.Unavailable)
			room -= len(frames)
		}
		require.Zero(t, l.bytes.Of(bodyBytes).Load()+l.requests.Load())
	}
}

func TestTheLongestMessageNeitherWaitsForSmallOnesNorShutsThemOut(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	near, _ := net.Pipe()
	defer near.Close()
	outbox := framedserver.NewOutbox(t.Context(), near, 3)
	l := &link{conn: framed.Dial(t.Context(), framed.Target{Address: silent.Addr().String()}, framed.Options{Gap: writeGap})}
	for _, length := range []int{64 << 10, wire.MaxBatchBytes, 64 << 10} {
		require.True(t, outbox.TryReserve())
		require.NoError(t, l.forward(wire.Frame{Op: wire.OpReport, Body: make([]byte, length)}, outbox))
	}
}
