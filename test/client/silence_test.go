package client_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/region"
)

// forgetfulProxy stands for a firewall. Once forget is called, the connections made so far stay open and carry nothing.
func forgetfulProxy(t *testing.T, replica string) (address string, forget func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var era atomic.Int64
	carry := func(from, to net.Conn, born int64) {
		defer to.Close()
		buf := make([]byte, 1<<16)
		for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
			if era.Load() == born {
				_, _ = to.Write(buf[:n]) // The next read fails too.
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", replica); err == nil {
				go carry(near, far, era.Load())
				go carry(far, near, era.Load())
			}
		}
	}()
	return listener.Addr().String(), func() { era.Add(1) }
}

// kindsOfCall travel on the shared connection, on one apart, and over gRPC.
var kindsOfCall = map[string]func(context.Context, *client.Client) error{
	"lookup":    func(ctx context.Context, c *client.Client) error { _, err := c.Locate(ctx, nil); return err },
	"timestamp": func(ctx context.Context, c *client.Client) error { _, err := c.Timestamp(ctx); return err },
	"scan": func(ctx context.Context, c *client.Client) error {
		_, err := c.ScanPage(ctx, region.Range{}, region.Filter{}, 0)
		return err
	},
	"gRPC": func(ctx context.Context, c *client.Client) error { _, err := c.Stores(ctx); return err },
}

func clientAt(t *testing.T, address string, timeout time.Duration) *client.Client {
	c, err := client.New(client.Config{Endpoints: []string{address}, OnlyEndpoints: true, Timeout: timeout})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

const usualTimeout = 10 * time.Second

// requireAnswerInTime is for a client with the usualTimeout. If the process stood still for some of that, the call gets the rest.
func requireAnswerInTime(t *testing.T, c *client.Client, call func(context.Context, *client.Client) error) {
	t.Helper()
	for ran := stopwatch(t.Context()); ; {
		began := time.Now()
		err := call(t.Context(), c)
		require.Less(t, ran(), usualTimeout, err)
		if err == nil {
			return
		}
		require.GreaterOrEqual(t, time.Since(began), usualTimeout, err)
	}
}

func TestACallOutlivesAConnectionThatCarriesNothing(t *testing.T) {
	s := newStore(t, 1)
	s.save(tiles(4)...)
	for name, call := range kindsOfCall {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address, forget := forgetfulProxy(t, s.cluster.Endpoints[0])
			c := clientAt(t, address, usualTimeout)
			for range 2 { // Giving up one connection must not lengthen the wait for the next.
				requireAnswerInTime(t, c, call)
				forget()
				requireAnswerInTime(t, c, call)
			}
		})
	}
}

func TestASilentConnectionIsReplacedOnceANewOneIsAnswered(t *testing.T) {
	s := newStore(t, 1)
	for name, call := range kindsOfCall {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address, forget := forgetfulProxy(t, s.cluster.Endpoints[0])
			c := clientAt(t, address, time.Minute)
			require.NoError(t, call(t.Context(), c))
			forget()
			ran := stopwatch(t.Context())
			require.NoError(t, call(t.Context(), c))
			require.Less(t, ran(), framed.DeadAfter, "silence alone ends a connection by then")
		})
	}
}

// ailingProxy carries a client's first connection, hangs up on the next two, leaves the fourth silent, and carries the rest.
// With handshake, the fourth goes silent after the replica's first words.
func ailingProxy(t *testing.T, replica string, handshake bool) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for count := 1; ; count++ {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { _ = near.Close() })
			if count == 2 || count == 3 {
				_ = near.Close()
			} else if far, err := net.Dial("tcp", replica); err == nil {
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				if count != 4 {
					go func() { _, _ = io.Copy(near, far) }()
				} else if handshake {
					settings := make([]byte, 1<<10)
					n, _ := far.Read(settings)
					_, _ = near.Write(settings[:n])
				}
			}
		}
	}()
	return listener.Addr().String()
}

func TestFailuresOtherThanSilenceDoNotLengthenTheWaitOnASilentConnection(t *testing.T) {
	s := newStore(t, 1)
	for _, name := range []string{"scan", "gRPC"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireAnswerInTime(t, clientAt(t, ailingProxy(t, s.cluster.Endpoints[0], name == "gRPC"), usualTimeout), kindsOfCall[name])
		})
	}
}
