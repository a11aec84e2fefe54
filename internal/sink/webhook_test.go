package sink

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// pipes is a listener in memory. Its connections take pace over each byte, and the first few are dead.
type pipes struct {
	accepted     chan net.Conn
	pace         time.Duration
	dialed, dead atomic.Int32
}

type pipe struct {
	net.Conn
	of     *pipes
	number int32
}

func (p *pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.accepted; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) Close() error { close(p.accepted); return nil }
func (*pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p pipe) Read(into []byte) (int, error) {
	n, err := p.Conn.Read(into)
	for err == nil && p.number <= p.of.dead.Load() {
		n, err = p.Conn.Read(into)
	}
	time.Sleep(time.Duration(n) * p.of.pace)
	return n, err
}

// serve returns a webhook whose connections are pipes, and a context that ends after an hour of the bubble's time.
func (p *pipes) serve(t *testing.T, http2 bool, handler http.HandlerFunc) (context.Context, Destination) {
	var protocols http.Protocols
	protocols.SetHTTP1(!http2)
	protocols.SetUnencryptedHTTP2(http2)
	p.accepted = make(chan net.Conn)
	server := &http.Server{Handler: handler, Protocols: &protocols}
	go func() { _ = server.Serve(p) }()
	config := Config{URL: "http://127.0.0.1:1/", Header: http.Header{"Host": {"hooks.example"}}, MaxBytes: 1_000_000, Logger: slog.New(slog.DiscardHandler)}
	to, _, err := config.Destination()
	require.NoError(t, err)
	usual := http.DefaultTransport
	http.DefaultTransport = &http.Transport{Protocols: &protocols, DialContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		p.accepted <- pipe{far, p, p.dialed.Add(1)}
		return near, nil
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	t.Cleanup(func() {
		cancel()
		to.Close()
		_ = server.Close()
		http.DefaultTransport = usual
	})
	require.NoError(t, to.Open(ctx, 1, func() error { return nil }))
	return ctx, to
}

func TestAWebhookLeavesASilentConnection(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var link pipes
			ctx, to := link.serve(t, http2, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(r.Body) })
			require.NoError(t, to.Mark(ctx, 1))
			link.dead.Store(link.dialed.Load())
			began := time.Now()
			require.NoError(t, to.Mark(ctx, 2))
			require.Less(t, time.Since(began), 2*silence)
		})
	}
}

func TestAWebhookGetsNoMoreAtOnceThanItCanAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var taken, abandoned atomic.Int64
		ctx, to := new(pipes).serve(t, false, func(_ http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			lines := int64(bytes.Count(body, []byte("\n")))
			select {
			case <-time.After(time.Duration(lines) * 5 * time.Millisecond):
				taken.Add(lines)
			case <-r.Context().Done():
				abandoned.Add(1)
			}
		})
		changes := make([]region.Change, 30_000)
		for i := range changes {
			changes[i] = region.Change{Key: fmt.Append(nil, i), Timestamp: 1}
		}
		require.NoError(t, to.Write(ctx, changes))
		require.EqualValues(t, len(changes), taken.Load())
		require.EqualValues(t, 2, abandoned.Load())
	})
}

func TestAWebhookIsWaitedForWhileItTakesALongChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := pipes{pace: 100 * time.Microsecond}
		ctx, to := link.serve(t, false, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(r.Body) })
		require.NoError(t, to.Write(ctx, []region.Change{{Value: make([]byte, 1<<20)}}))
		require.EqualValues(t, 1, link.dialed.Load())
	})
}

func TestAWebhookCanRefuseASinkThatWasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		highest := map[string]string{}
		ctx, whole := new(pipes).serve(t, false, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.ReadAll(r.Body)
			mu.Lock()
			defer mu.Unlock()
			part, sequence := r.Header.Get("Quarry-Subscription-Id")+r.Header.Get("Quarry-Part"), r.Header.Get("Quarry-Sequence")
			if highest[part] = max(highest[part], sequence); sequence < highest[part] || r.Host != "hooks.example" {
				w.WriteHeader(http.StatusConflict)
			}
		})
		open := func(part int, run region.Timestamp) Destination {
			to, _ := whole.ForPart(part)
			t.Cleanup(to.Close)
			require.NoError(t, to.Open(ctx, run, func() error { return nil }))
			return to
		}
		changes := []region.Change{{Key: []byte("k")}}
		old, other := open(0, 9), open(1, 8)
		for range 12 {
			require.NoError(t, old.Write(ctx, changes))
		}
		require.NoError(t, open(0, 10).Mark(ctx, 1))
		require.ErrorContains(t, old.Write(ctx, changes), "409")
		require.NoError(t, other.Write(ctx, changes))
	})
}
