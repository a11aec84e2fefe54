package keeper

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// joined returns a proxy, and the two ends of a connection through it.
func joined(t *testing.T) (p *Proxy, client, server net.Conn) {
	p = new(Proxy)
	p.weather.Store(&weather{changed: make(chan struct{})})
	client, from := net.Pipe()
	to, server := net.Pipe()
	go func() {
		defer from.Close()
		defer to.Close()
		p.join(t.Context(), from, to)
	}()
	return p, client, server
}

// crossing sends some messages one after another, and returns how long they took to arrive.
func crossing(t *testing.T, from, to net.Conn, messages ...string) time.Duration {
	began := time.Now()
	go func() {
		for _, message := range messages {
			_, _ = from.Write([]byte(message))
		}
	}()
	for _, message := range messages {
		got := make([]byte, len(message))
		_, err := io.ReadFull(to, got)
		require.NoError(t, err)
		require.Equal(t, message, string(got))
	}
	return time.Since(began)
}

func TestDelaysOverlapAndLossesStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, client, server := joined(t)
		require.Zero(t, crossing(t, client, server, "a"))
		p.SetWays(Way{Delay: time.Second}, Way{Loss: 1, Stall: time.Minute})
		require.Equal(t, time.Second, crossing(t, client, server, "b", "c", "d"))
		require.Equal(t, time.Minute, crossing(t, server, client, "e"))
		p.SetWays(Way{}, Way{})
		require.Zero(t, crossing(t, client, server, "f"))
	})
}

func TestWhatWasSentBeforeACloseArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, client, server := joined(t)
		p.SetWays(Way{Delay: time.Second}, Way{})
		_, _ = client.Write([]byte("last words"))
		client.Close()
		got, err := io.ReadAll(server)
		require.NoError(t, err)
		require.Equal(t, "last words", string(got))
	})
}

func TestACutHoldsOneWayAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, client, server := joined(t)
		p.SetWays(Way{Cut: true}, Way{})
		time.AfterFunc(time.Hour, func() { p.SetWays(Way{}, Way{}) })
		require.Zero(t, crossing(t, server, client, "a"))
		require.Equal(t, time.Hour, crossing(t, client, server, "b", "c"))
	})
}
