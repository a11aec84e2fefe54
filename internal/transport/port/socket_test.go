package port

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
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
	return &Socket{TCPConn: accepted}, client
}

func TestWritesToAClientThatDoesNotReadAreKeptInOrder(t *testing.T) {
	socket, client := socketPair(t)
	var owed atomic.Int64
	socket.NeverWait(func(bytes int) { owed.Add(int64(bytes)) })
	random := rand.NewChaCha8([32]byte{})
	var want bytes.Buffer
	for piece := make([]byte, 70_001); owed.Load() < 4<<20; {
		_, _ = random.Read(piece)
		_, err := io.MultiWriter(socket, &want).Write(piece)
		require.NoError(t, err)
	}
	got := make([]byte, want.Len())
	_, err := io.ReadFull(client, got)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want.Bytes(), got))
	require.NoError(t, socket.Drained(t.Context()))
	require.Zero(t, owed.Load())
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
