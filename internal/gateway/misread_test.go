package gateway_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// To a gateway of an earlier release, a newer store's reports have a flag that it does not know.
func TestReportsGoRoundAGatewayThatCannotReadThem(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	cluster := replicatest.Start(t, 1)
	server, _ := start(t, cluster, listener.Addr().String())
	var misread atomic.Bool
	relay := func(from net.Conn) {
		defer from.Close()
		to, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Address())
		if err != nil {
			return
		}
		defer to.Close()
		go func() { _, _ = io.Copy(from, to) }()
		_, _ = io.CopyN(to, from, int64(len(wire.Protocol)))
		_ = wire.NewFrameReader(from).Each(func(f wire.Frame) error {
			if f.Op == wire.OpReport {
				f.Body[0] |= 1 << 6
				misread.Store(true)
			}
			_, err := to.Write(wire.AppendFrame(nil, f.ID, f.Op, f.Body))
			return err
		})
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go relay(conn)
		}
	}()

	c, deadline := cluster.Client(), time.Now().Add(patience)
	for bytes := uint64(1); !misread.Load(); bytes++ {
		require.Positive(t, time.Until(deadline))
		resize(t, c, bytes)
	}
}
