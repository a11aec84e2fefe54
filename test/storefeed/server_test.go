package storefeed_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/tlsfolder"
)

// wrapped hides a connection's type, as a port multiplexer does.
type wrapped struct{ net.Conn }

// transparent is a wrapper that keeps a TLS connection's methods.
type transparent struct{ *tls.Conn }

// sharedPort is a node's own listener, which reads the protocol and hands over each connection.
func sharedPort(t *testing.T, config *tls.Config, serve func(context.Context, net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if config != nil {
				conn = tls.Server(conn, config)
			}
			if _, err := io.ReadFull(conn, make([]byte, len(storefeed.Protocol))); err == nil {
				go serve(t.Context(), conn)
			}
		}
	}()
	return listener.Addr().String()
}

// admitted asks a server with no stores for one. Only a caller who may capture learns that it is missing.
func admitted(t *testing.T, address string, config *tls.Config) bool {
	conn, err := dial.Framed(t.Context(), address, config, security.StoreID(7), storefeed.Protocol)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(storewire.AppendHello(nil, 1, 7))
	require.NoError(t, err)
	frames, err := wire.NewFrameReader(conn).Next()
	require.NoError(t, err)
	reason := refusal.From(frames[0].Err()).Reason
	require.Contains(t, []refusal.Reason{refusal.Denied, refusal.NotFound}, reason)
	return reason == refusal.NotFound
}

func TestOnlyAFeedServerIsServedOverTLS(t *testing.T) {
	signer, _, err := authority.Open(t.TempDir())
	require.NoError(t, err)
	issue := func(role security.Role) *tls.Config {
		dir := t.TempDir()
		require.NoError(t, signer.Issue(dir, security.Identity{Role: role, Stores: security.AllStores}, []string{"127.0.0.1"}, time.Hour))
		config, err := tlsfolder.Load(dir)
		require.NoError(t, err)
		return config
	}
	server, store, feed, reader := storefeed.NewServer(1), issue(security.Store), issue(security.Feed), issue(security.Reader)
	own, err := server.Listen(t.Context(), storefeed.ListenConfig{Address: "127.0.0.1:0", TLS: store})
	require.NoError(t, err)

	for name, address := range map[string]string{
		"its own port":     own,
		"a TLS connection": sharedPort(t, store, server.ServeConn),
		"a wrapper that shows TLS": sharedPort(t, store, func(ctx context.Context, conn net.Conn) {
			server.ServeConn(ctx, transparent{conn.(*tls.Conn)})
		}),
		"ServeTLS": sharedPort(t, store, func(ctx context.Context, conn net.Conn) {
			server.ServeTLS(ctx, wrapped{conn}, conn.(*tls.Conn).ConnectionState())
		}),
	} {
		require.True(t, admitted(t, address, feed), name)
		require.False(t, admitted(t, address, reader), name)
	}

	hidden := sharedPort(t, store, func(ctx context.Context, conn net.Conn) { server.ServeConn(ctx, wrapped{conn}) })
	require.False(t, admitted(t, hidden, reader), "a wrapper that hides TLS")

	lax := store.Clone()
	lax.ClientAuth = tls.RequestClientCert
	require.False(t, admitted(t, sharedPort(t, lax, server.ServeConn), feed), "a certificate that nobody verified")
}

func TestPlainTCPIsServedOnLoopbackOrByChoice(t *testing.T) {
	server := storefeed.NewServer(1)
	wrapping := func(serve func(context.Context, net.Conn)) string {
		return sharedPort(t, nil, func(ctx context.Context, conn net.Conn) { serve(ctx, wrapped{conn}) })
	}
	require.True(t, admitted(t, sharedPort(t, nil, server.ServeConn), nil))
	require.False(t, admitted(t, wrapping(server.ServeConn), nil))
	require.True(t, admitted(t, wrapping(server.ServeInsecure), nil))
}
