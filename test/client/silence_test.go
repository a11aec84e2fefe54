package client_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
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

func TestACallOutlivesAConnectionThatCarriesNothing(t *testing.T) {
	s := newStore(t, 1)
	s.save(tiles(4)...)
	calls := map[string]func(*client.Client) error{
		"lookup":    func(c *client.Client) error { _, err := c.Locate(t.Context(), nil); return err },
		"timestamp": func(c *client.Client) error { _, err := c.Timestamp(t.Context()); return err },
		"scan": func(c *client.Client) error {
			_, err := c.ScanPage(t.Context(), region.Range{}, region.Filter{}, 0)
			return err
		},
		"gRPC": func(c *client.Client) error { _, err := c.Stores(t.Context()); return err },
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address, forget := forgetfulProxy(t, s.cluster.Endpoints[0])
			c, err := client.New(client.Config{Endpoints: []string{address}, OnlyEndpoints: true, Timeout: 10 * time.Second})
			require.NoError(t, err)
			defer c.Close()
			for range 2 { // Giving up one connection must not lengthen the wait for the next.
				require.NoError(t, call(c))
				forget()
				require.NoError(t, call(c))
			}
		})
	}
}
