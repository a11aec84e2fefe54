package delivery

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPathCountsThePacketsSent(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	subscriber, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer subscriber.Close()
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	socket, err := socketOf(conn)
	require.NoError(t, err)

	path, message := pathOf(socket), make([]byte, 100)
	for sent := range uint32(5) {
		require.Equal(t, sent, path().sent)
		_, err = conn.Write(message)
		require.NoError(t, err)
		_, err = io.ReadFull(subscriber, message)
		require.NoError(t, err)
	}
}
