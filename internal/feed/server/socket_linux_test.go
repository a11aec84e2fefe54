package server

import (
	"io"
	"math"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

	path, message := pathOf(conn).state, make([]byte, 100)
	for sent := range uint32(5) {
		require.Equal(t, sent, path().sent)
		_, err = conn.Write(message)
		require.NoError(t, err)
		_, err = io.ReadFull(subscriber, message)
		require.NoError(t, err)
	}
}

func TestAPathIsPacedUntilItsLimitIsLifted(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	socket, err := socketOf(conn)
	require.NoError(t, err)
	for pace, want := range map[float64]float64{leastShare: leastShare, 1e10: 1e10, 0: math.MaxUint64} {
		pathOf(conn).pace(pace)
		require.NoError(t, socket.Control(func(fd uintptr) {
			limit, err := unix.GetsockoptUint64(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
			require.NoError(t, err)
			require.InEpsilon(t, want, float64(limit), 0.01)
		}))
	}
}
