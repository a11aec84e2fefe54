package worker

import (
	"io"
	"net"
	"net/rpc"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWorkerThatIsTurnedAwayBeforeAnyQuestionDialsAgain(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error, 1)
	go func() {
		served <- Serve(t.Context(), listener.Addr().String(), nil, &Load{base: base{config: Config{Index: 7}}})
		_ = listener.Close()
	}()
	accept := func() net.Conn {
		conn, err := listener.Accept()
		require.NoError(t, err)
		_, err = io.ReadFull(conn, make([]byte, len(Protocol)))
		require.NoError(t, err)
		return conn
	}
	require.NoError(t, accept().Close())

	coordinator := rpc.NewClient(accept())
	var who Identity
	require.NoError(t, coordinator.Call(Service+".Identify", None{}, &who))
	require.Equal(t, 7, who.Index)
	require.NoError(t, coordinator.Close())
	require.NoError(t, <-served)
}
