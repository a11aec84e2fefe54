package tlsfolder_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/storehttp"
)

// pipes is a listener whose connections are made by dial.
type pipes struct {
	net.Listener
	dialed chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.dialed; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error { close(p.dialed); return nil }

func (p pipes) dial(config *tls.Config) net.Conn {
	near, far := net.Pipe()
	p.dialed <- far
	return tls.Client(near, config)
}

func TestAStoreServesABusyCallerThatRenewedInTime(t *testing.T) {
	for _, protocol := range []string{"http/1.1", "h2"} {
		synctest.Test(t, func(t *testing.T) {
			f, listener := follow(t), pipes{dialed: make(chan net.Conn)}
			f.renew(func(c *x509.Certificate) { c.NotAfter = time.Now().Add(time.Minute) })
			accepting := f.config.Clone()
			accepting.NextProtos = []string{protocol}
			server := &http.Server{Handler: storehttp.Guard(accepting, "a.example", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))}
			go func() { _ = server.Serve(tls.NewListener(listener, accepting)) }()
			defer server.Close()
			caller := &http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
				newest := security.Current(f.config).Clone()
				newest.ServerName, newest.NextProtos = "a.example", accepting.NextProtos
				return listener.dial(newest), nil
			}}}
			defer caller.CloseIdleConnections()

			statuses := map[int]int{}
			for second := range 120 {
				if second == 30 {
					f.renew(func(*x509.Certificate) {})
				}
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://a.example/", nil)
				require.NoError(t, err)
				answer, err := caller.Do(request)
				require.NoError(t, err)
				require.Equal(t, protocol == "h2", answer.ProtoMajor == 2)
				_, err = io.Copy(io.Discard, answer.Body)
				require.NoError(t, err)
				require.NoError(t, answer.Body.Close())
				statuses[answer.StatusCode]++
				time.Sleep(time.Second)
			}
			require.Equal(t, map[int]int{http.StatusOK: 119, http.StatusForbidden: 1}, statuses, "%s: one refusal ends the old connection", protocol)
		})
	}
}

func TestAKeptClientReusesItsConnectionToTheRightStore(t *testing.T) {
	f := follow(t)
	f.config.ServerName = "a.example"
	var accepted atomic.Int64
	server := httptest.NewUnstartedServer(storehttp.Guard(f.config, "", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	server.Listener = tls.NewListener(server.Listener, f.config)
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { accepted.Add(1); return ctx }
	server.Start()
	defer server.Close()
	post := func(caller *http.Client) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+server.Listener.Addr().String(), nil)
		require.NoError(t, err)
		_, err = storehttp.Call(caller, request)
		return err
	}
	kept := storehttp.KeptClient(t.Context(), f.config, 7)
	for range 20 {
		require.NoError(t, post(kept))
	}
	require.Less(t, accepted.Load(), int64(10))
	require.ErrorContains(t, post(storehttp.KeptClient(t.Context(), f.config, 8)), "store")
}

func TestACallerThatHangsUpIsNotDenied(t *testing.T) {
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	answer := httptest.NewRecorder()
	storehttp.Guard(nil, "", http.NotFoundHandler()).ServeHTTP(answer, httptest.NewRequestWithContext(gone, http.MethodPost, "http://127.0.0.1/", nil))
	require.Equal(t, http.StatusServiceUnavailable, answer.Code)
}
