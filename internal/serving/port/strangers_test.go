package port_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/serving/port"
)

// serveWeb has room in its lobby for lobbyBytes. Its answers to /watch do not end, and repeat each hint.
func serveWeb(t *testing.T, lobbyBytes int, hints <-chan string) (address string, reader, stranger *tls.Config) {
	signer := newAuthority(t)
	server, err := port.ListenWeb("127.0.0.1:0", issue(t, signer, security.Identity{Role: security.Replica}, "127.0.0.1"))
	require.NoError(t, err)
	server.Lobby = &accept.Lobby{Bytes: lobbyBytes}
	handler := security.GuardHTTP(security.OpRead, "", new(tls.Config), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/watch" {
			_ = http.NewResponseController(w).Flush()
			_, _ = io.WriteString(w, <-hints)
		}
	}))
	inBackground(t, func(ctx context.Context) { server.Serve(ctx, handler, slog.Default()) })
	reader = issue(t, signer, security.Identity{Role: security.Reader})
	return server.Address(), reader, &tls.Config{RootCAs: reader.RootCAs}
}

func send(t *testing.T, address string, config *tls.Config, request string) *tls.Conn {
	conn, err := tls.Dial("tcp", address, config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	_, _ = io.WriteString(conn, request) // The server may refuse it halfway.
	return conn
}

func answer(t *testing.T, conn net.Conn) (status int, body io.Reader) {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // The connection is closed.
	require.NoError(t, err)
	return response.StatusCode, response.Body
}

func TestAHeaderIsLimitedByItsCallersRole(t *testing.T) {
	t.Parallel()
	address, reader, stranger := serveWeb(t, accept.DefaultLobbyBytes, nil)
	for _, test := range []struct {
		caller      *tls.Config
		url, header string
		want        int
	}{
		{stranger, "", "Cookie: " + strings.Repeat("x", 8<<10) + "\r\n", http.StatusForbidden},
		{stranger, "", "Content-Length: 10\r\n", http.StatusForbidden},
		{stranger, "", strings.Repeat("a:\r\n", 6<<10), http.StatusRequestHeaderFieldsTooLarge},
		{reader, strings.Repeat("%2F", 44<<10), strings.Repeat("a:\r\n", 100), http.StatusOK},
		{reader, strings.Repeat("%2F", 88<<10), "", http.StatusRequestHeaderFieldsTooLarge},
		{reader, "", strings.Repeat("a:\r\n", 300), http.StatusRequestHeaderFieldsTooLarge},
	} {
		status, _ := answer(t, send(t, address, test.caller, "POST /?"+test.url+" HTTP/1.1\r\nHost: quarry\r\n"+test.header+"\r\n"))
		require.Equal(t, test.want, status, "a URL of %d bytes, and a header of %d", len(test.url), len(test.header))
	}
}

func TestUnfinishedHeadersGiveWayToOthers(t *testing.T) {
	t.Parallel()
	hints := make(chan string, 1)
	defer close(hints)
	address, reader, stranger := serveWeb(t, 1<<20, hints)
	_, watch := answer(t, send(t, address, reader, "GET /watch HTTP/1.1\r\nHost: quarry\r\n\r\n"))
	// It has no time limit but the two minutes for which a connection may be idle.
	idle := send(t, address, reader, "GET / HTTP/1.1\r\nHost: quarry\r\n\r\n")
	answer(t, idle)
	for range 64 {
		send(t, address, stranger, "GET / HTTP/1.1\r\n")
	}
	_, err := idle.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)

	status, _ := answer(t, send(t, address, reader, "GET / HTTP/1.1\r\nHost: quarry\r\n\r\n"))
	require.Equal(t, http.StatusOK, status)
	hints <- "still open"
	rest, err := io.ReadAll(watch)
	require.NoError(t, err)
	require.Equal(t, "still open", string(rest))
}

func TestOnlyACallerWithARoleMaySendMuch(t *testing.T) {
	t.Parallel()
	signer := newAuthority(t)
	server, err := port.Listen("127.0.0.1:0", issue(t, signer, security.Identity{Role: security.Replica}, "127.0.0.1"))
	require.NoError(t, err)
	const much = 128 << 10
	server.Handle("TAKE", func(_ context.Context, conn net.Conn) {
		if _, err := io.CopyN(io.Discard, conn, much); err == nil {
			_, _ = conn.Write([]byte{1})
		}
	})
	inBackground(t, server.Serve)
	taken := func(config *tls.Config) bool {
		conn, err := dial.Framed(t.Context(), server.Address(), config, security.Replica, "TAKE")
		if err != nil {
			return false
		}
		defer conn.Close()
		_, _ = conn.Write(make([]byte, much)) // The read fails too.
		_, err = conn.Read(make([]byte, 1))
		return err == nil
	}
	reader := issue(t, signer, security.Identity{Role: security.Reader})
	require.True(t, taken(reader))
	require.False(t, taken(issue(t, signer, security.Identity{Role: "owner"})))
	chain := &reader.Certificates[0].Certificate
	*chain = slices.Repeat(*chain, much/len((*chain)[0]))
	require.False(t, taken(reader), "a handshake that is too long")
}
