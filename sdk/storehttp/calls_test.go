package storehttp

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type pipes struct {
	net.Listener
	dialed chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	if c, open := <-p.dialed; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error { close(p.dialed); return nil }

func post(t *testing.T, body io.Reader, handler http.Handler) (string, error) {
	listener, server := pipes{dialed: make(chan net.Conn)}, &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost", body)
	require.NoError(t, err)
	answer, err := Call(&http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener.dialed <- far
		return near, nil
	}}}, request)
	time.Sleep(time.Hour)
	return string(answer), err
}

func TestACallMayTakeAnyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, w := io.Pipe()
		go func() {
			defer w.Close()
			for range 20 {
				time.Sleep(silence - time.Second)
				_, _ = w.Write([]byte("x"))
			}
		}()
		answer, err := post(t, body, Answer(func(r *http.Request) ([]byte, error) {
			all, err := io.ReadAll(r.Body)
			time.Sleep(10 * time.Minute)
			return all, errors.Join(err, r.Context().Err())
		}))
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("x", 20), answer)
	})
}

func TestACallerGivesUpOnSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unfinished, _ := io.Pipe()
		for _, body := range []io.Reader{nil, strings.NewReader("x"), strings.NewReader(strings.Repeat("x", 1<<20)), unfinished} {
			_, err := post(t, body, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(2 * silence) }))
			require.ErrorIs(t, err, errSilent)
		}
	})
}

func TestAHandlerGivesUpOnSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unfinished, _ := io.Pipe()
		_, err := post(t, unfinished, Answer(func(r *http.Request) ([]byte, error) { return io.ReadAll(r.Body) }))
		require.ErrorContains(t, err, os.ErrDeadlineExceeded.Error())
	})
}
