package client_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
)

// serveUntilForgotten answers a request for timestamps only once a ping has followed it, and then nothing more.
func serveUntilForgotten(conn net.Conn) {
	defer conn.Close()
	status, _ := proto.Marshal(&quarryv1.StatusResponse{Id: 1, Leader: 1, ClusterId: 1, Serving: true})
	_, _ = io.ReadFull(conn, make([]byte, len(wire.Protocol))) // The next read fails too.
	var late []byte
	reader := wire.NewFrameReader(conn)
	for frame, err := reader.One(); err == nil; frame, err = reader.One() {
		switch {
		case frame.Op == wire.OpTimestamps:
			late = wire.AppendFrame(nil, frame.ID, wire.OpDone, wire.AppendUints(nil, 6))
		case frame.Op != wire.OpStatus || len(frame.Body) > 0:
		case late == nil:
			_, _ = conn.Write(wire.AppendFrame(nil, frame.ID, wire.OpDone, status))
		default:
			time.Sleep(300 * time.Millisecond) // The first question is only a nudge.
			_, _ = conn.Write(late)
			_, _ = io.Copy(io.Discard, conn)
		}
	}
}

func TestAConnectionThatGoesSilentBetweenAnAnswerAndThatOfAPingIsProbed(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	held := make(heldRequests, 10)
	var connections atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if connections.Add(1) == 1 {
				go serveUntilForgotten(conn)
			} else {
				go held.serve(conn)
			}
		}
	}()
	c, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, Timeout: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Timestamp(t.Context())
	require.NoError(t, err)
	go func() { _, _ = c.Timestamp(t.Context()) }()
	<-held
	require.GreaterOrEqual(t, connections.Load(), int64(3), "it waited for the connection to time out, and sent no probe")
}
