package delivery

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connected(t *testing.T) (conn, subscriber net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	subscriber, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = subscriber.Close() })
	conn, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn, subscriber
}

func TestPathCountsThePacketsSent(t *testing.T) {
	conn, subscriber := connected(t)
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

// What was in flight is never acknowledged, and the socket goes on giving its last round trip.
func TestAWindowDoesNotWaitForAConnectionThatWasReset(t *testing.T) {
	conn, subscriber := connected(t)
	w := windowOn(conn)
	require.NoError(t, subscriber.Close())
	for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
		_, err = conn.Write(make([]byte, 2*leastWindow))
	}
	path := w.path()
	path.queued, path.packet = time.Second, 1500
	require.Positive(t, w.room(path))
}

func TestAWindowLeavesItToTheSocketToWaitForAReader(t *testing.T) {
	conn, _ := connected(t)
	w := windowOn(conn)
	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	for err := error(nil); err == nil; {
		_, err = conn.Write(make([]byte, framedBytes))
	}
	require.Eventually(t, func() bool { return w.path().unacked == 0 }, time.Minute, time.Millisecond)
}
