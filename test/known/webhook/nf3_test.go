//go:build known

package cases

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

// answerUpTo takes 20 ms over a request, and never answers one that is longer.
func answerUpTo(conn net.Conn, longest int64) {
	for from := bufio.NewReader(conn); ; {
		request, err := http.ReadRequest(from)
		if err != nil {
			return
		}
		if length, _ := io.Copy(io.Discard, request.Body); length <= longest {
			time.Sleep(20 * time.Millisecond)
			_, _ = io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
		}
	}
}

// keepsUp sends two backlogs, on a simulated clock. The first may go to finding a length that passes.
func keepsUp(t *testing.T, longest int64) {
	defer func(usual http.RoundTripper) { http.DefaultTransport = usual }(http.DefaultTransport)
	synctest.Test(t, func(t *testing.T) {
		http.DefaultTransport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go answerUpTo(far, longest)
			return near, nil
		}}
		to, _, err := sink.Config{URL: "http://127.0.0.1:1/", MaxBytes: 1_000_000, Logger: slog.New(slog.DiscardHandler)}.Destination()
		require.NoError(t, err)
		defer to.Close()
		require.NoError(t, to.Open(t.Context(), 1, func() error { return nil }))
		require.NoError(t, to.Write(t.Context(), make([]region.Change, 20_000)))
		began := time.Now()
		require.NoError(t, to.Write(t.Context(), make([]region.Change, 20_000)))
		require.Less(t, time.Since(began), time.Minute)
	})
}

func TestNF3_AWebhookThatIgnoresLongRequestsIsKeptAtWork(t *testing.T) { keepsUp(t, 2000) }
func TestNF3_Control(t *testing.T)                                     { keepsUp(t, 1_000_000) }
