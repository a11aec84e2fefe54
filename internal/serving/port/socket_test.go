package port

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/poll"
)

func socketPair(t *testing.T) (*Socket, net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	return &Socket{Socket: poll.Socket{TCPConn: accepted}}, client
}

// TLS reads a backlog in pieces that are no longer than its records.
func TestABacklogIsReadWithoutPausesHoweverSmallTheReads(t *testing.T) {
	const reads, readBytes = 50, 512
	socket, client := socketPair(t)
	socket.pacer.Store(newReadPacer())
	_, err := client.Write(make([]byte, reads*readBytes+1))
	require.NoError(t, err)
	for range reads {
		_, err := io.ReadFull(socket, make([]byte, readBytes))
		require.NoError(t, err)
	}
	require.Zero(t, socket.readAt)
	_, err = socket.Read(make([]byte, readBytes))
	require.NoError(t, err)
	require.NotZero(t, socket.readAt)
}
