package port_test

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/tlsfolder"
)

const patience = 30 * time.Second

// holder is a TLS folder that is being followed.
type holder struct {
	dir    string
	config *tls.Config
}

// signingFolder is an authority and its folder.
type signingFolder struct {
	*authority.Authority
	dir string
}

func newSigner(t *testing.T) signingFolder {
	dir := t.TempDir()
	opened, _, err := authority.Open(dir)
	require.NoError(t, err)
	return signingFolder{opened, dir}
}

func (s signingFolder) issue(t *testing.T, dir string, role security.Role) {
	require.NoError(t, s.Issue(dir, security.Identity{Role: role, Stores: security.AllStores}, []string{"127.0.0.1"}, time.Hour))
}

func (s signingFolder) newHolder(t *testing.T, role security.Role) holder {
	dir := t.TempDir()
	s.issue(t, dir, role)
	config, err := tlsfolder.Follow(t.Context(), dir, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return holder{dir, config}
}

func (h holder) trust(t *testing.T, signers ...signingFolder) {
	var all []byte
	for _, s := range signers {
		one, err := os.ReadFile(filepath.Join(s.dir, tlsfolder.AuthorityFile))
		require.NoError(t, err)
		all = append(all, one...)
	}
	require.NoError(t, os.WriteFile(filepath.Join(h.dir, tlsfolder.AuthorityFile), all, 0o600))
	security.Current(h.config) // This reads the folder at once.
}

// A link opens a server. Each call of connect then makes a connection, and returns what waits for its end.
type link func(t *testing.T, server *tls.Config) (connect func(client *tls.Config) (wait func()))

func inBackground(t *testing.T, serve func(context.Context)) {
	var serving sync.WaitGroup
	serving.Go(func() { serve(t.Context()) })
	t.Cleanup(serving.Wait)
}

// dialFramed returns once the server has sent a byte.
func dialFramed(t *testing.T, address string, client *tls.Config, protocol string, first []byte) (wait func()) {
	conn, err := dial.Framed(t.Context(), address, client, security.Store, protocol)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write(first)
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, poll.SocketOf(conn).Adopt(poll.Main, func(int) {}))
	return func() { _, _ = io.Copy(io.Discard, conn) }
}

func framedLink(t *testing.T, config *tls.Config) func(*tls.Config) func() {
	server, err := port.Listen("127.0.0.1:0", config)
	require.NoError(t, err)
	server.Handle("ECHO", func(_ context.Context, conn net.Conn) { _, _ = io.Copy(conn, conn) })
	inBackground(t, server.Serve)
	return func(client *tls.Config) func() { return dialFramed(t, server.Address(), client, "ECHO", []byte{1}) }
}

func grpcLink(t *testing.T, config *tls.Config) func(*tls.Config) func() {
	server, err := port.Listen("127.0.0.1:0", config)
	require.NoError(t, err)
	inBackground(t, server.Serve)
	return func(client *tls.Config) func() {
		conn, err := dial.GRPC(server.Address(), client, security.Store)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		watch, err := healthpb.NewHealthClient(conn).Watch(t.Context(), &healthpb.HealthCheckRequest{})
		require.NoError(t, err)
		_, err = watch.Recv()
		require.NoError(t, err)
		return func() { _, _ = watch.Recv() }
	}
}

func httpLink(t *testing.T, config *tls.Config) func(*tls.Config) func() {
	server, err := port.ListenWeb("127.0.0.1:0", config)
	require.NoError(t, err)
	endless := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	inBackground(t, func(ctx context.Context) { server.Serve(ctx, endless, slog.Default()) })
	return func(client *tls.Config) func() {
		return dialFramed(t, server.Address(), client, "GET ", []byte("/ HTTP/1.1\r\nHost: quarry\r\n\r\n"))
	}
}

func sharedPortLink(t *testing.T, config *tls.Config) func(*tls.Config) func() {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	server := storefeed.NewServer(1)
	server.Add(storefeed.New(1, nil))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if _, err := io.ReadFull(conn, make([]byte, len(storefeed.Protocol))); err == nil {
				_, _ = conn.Write([]byte{1})
				go server.ServeConn(t.Context(), conn)
			}
		}
	}()
	return func(client *tls.Config) func() {
		return dialFramed(t, listener.Addr().String(), client, storefeed.Protocol, storewire.AppendHello(nil, 1, 1))
	}
}

// One end moves to a new authority, and the other is left behind, trusting both.
func TestADroppedAuthorityClosesEveryKindOfConnection(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]link{"framed": framedLink, "gRPC": grpcLink, "HTTP": httpLink, "a shared port": sharedPortLink} {
		for _, mover := range []security.Role{security.Store, security.Feed} {
			t.Run(name+", dropped by the "+string(mover), func(t *testing.T) {
				t.Parallel()
				old, next := newSigner(t), newSigner(t)
				ends := map[security.Role]holder{security.Store: old.newHolder(t, security.Store), security.Feed: old.newHolder(t, security.Feed)}
				connect := open(t, ends[security.Store].config)
				wait, ended := connect(ends[security.Feed].config), make(chan struct{})
				go func() { wait(); close(ended) }()

				for _, end := range ends {
					end.trust(t, old, next)
				}
				next.issue(t, ends[mover].dir, mover)
				connect(ends[security.Feed].config)
				select {
				case <-ended:
					t.Fatal("a renewal closed the connection")
				default:
				}

				ends[mover].trust(t, next)
				select {
				case <-ended:
				case <-time.After(patience):
					t.Fatal("the connection outlasts its authority")
				}
			})
		}
	}
}

func TestAProcessReachesItselfAfterARenewalWithAnotherName(t *testing.T) {
	t.Parallel()
	signer, dir, feed := newAuthority(t), t.TempDir(), security.Identity{Role: security.Feed}
	require.NoError(t, signer.Issue(dir, feed, []string{"old.example", "kept.example"}, time.Hour))
	config, err := tlsfolder.Follow(t.Context(), dir, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	server, err := port.Listen("127.0.0.1:0", config)
	require.NoError(t, err)
	inBackground(t, server.Serve)
	self, err := dial.GRPC(server.Address(), config, security.Itself(feed.Role))
	require.NoError(t, err)
	defer self.Close()

	require.NoError(t, signer.Issue(dir, feed, []string{"new.example", "kept.example"}, time.Hour))
	_, err = healthpb.NewHealthClient(self).Check(t.Context(), &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
}
