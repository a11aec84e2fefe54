package server_test

import (
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/feed/changelog"
)

func TestALongRequestIsReceivedOnlyWhileThereIsMemoryForIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.memoryBytes = 512 << 20
	s := w.serve(changelog.Limits{})
	body, err := proto.Marshal(&quarryv1.SubscribeRequest{Label: strings.Repeat("x", 15<<20)})
	require.NoError(t, err)
	frame := wire.AppendFrame(nil, 1, feedwire.OpSubscribe, body)
	send := func(bytes []byte) net.Conn {
		conn, err := dial.Framed(w.ctx, s.address, nil, security.Feed, feedwire.Protocol)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
		_, err = conn.Write(bytes)
		require.NoError(t, err)
		return conn
	}
	awaitRefusal := func(reason refusal.Reason) {
		for refused := (*refusal.Error)(nil); refused == nil || refused.Reason != reason; {
			require.NoError(t, w.ctx.Err())
			conn := send(frame)
			for reader, answer := wire.NewFrameReader(conn), (wire.Frame{}); answer.ID != 1; {
				answer, err = reader.One()
				require.NoError(t, err)
				if answer.ID == 1 {
					refused = refusal.From(answer.Err())
				}
			}
			require.NoError(t, conn.Close())
		}
	}
	stalled := send(frame[:len(frame)-1])
	awaitRefusal(refusal.Overloaded)
	require.NoError(t, stalled.Close())
	awaitRefusal(refusal.Invalid)
}

func TestAConnectionThatStopsInALongRequestIsClosed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	conn, err := dial.Framed(w.ctx, w.serve(changelog.Limits{}).address, nil, security.Feed, feedwire.Protocol)
	require.NoError(t, err)
	defer conn.Close()
	// The server itself stops after patience.
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience/2)))
	_, err = conn.Write(wire.AppendFrame(nil, 1, feedwire.OpSubscribe, make([]byte, 64<<10))[:100])
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
