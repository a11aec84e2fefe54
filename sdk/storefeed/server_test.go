package storefeed

import (
	"cmp"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

func TestACallerThatIsDeniedHasNothingLongRead(t *testing.T) {
	hello := wire.AppendFrame(nil, 0, storewire.OpHello, wire.AppendUints(nil, 1, 1))
	long := wire.AppendFrame(nil, 0, storewire.OpHello, make([]byte, 15<<20))
	for _, sent := range [][]byte{long, append(hello, long...)} {
		near, far := net.Pipe()
		go NewServer(1).serve(t.Context(), far, refusal.Denied.Because("not a feed server"))
		taken := make(chan int)
		go func() {
			n, _ := near.Write(sent)
			taken <- n
		}()
		_, err := wire.NewFrameReader(near).One()
		require.NoError(t, errors.Join(err, near.Close()))
		require.Less(t, <-taken, 1<<20)
	}
}

func TestStrangersLeaveANodeItsDescriptors(t *testing.T) {
	defer func(usual *accept.Lobby) { lobby = usual }(lobby)
	require.Positive(t, lobby.Descriptors)
	lobby = &accept.Lobby{Bytes: lobby.Bytes, Descriptors: 16}
	address, err := NewServer(1).Listen(t.Context(), ListenConfig{Address: "127.0.0.1:0"})
	require.NoError(t, err)
	var first net.Conn
	for range 20 {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		first = cmp.Or(first, conn)
	}
	require.NoError(t, first.SetReadDeadline(time.Now().Add(helloTimeout/2)))
	_, err = first.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
