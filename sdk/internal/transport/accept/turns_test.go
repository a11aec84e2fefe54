package accept

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHandshakesComputeInTurnsAndOneThatWaitsHasNone(t *testing.T) {
	var computing, computed, crowded atomic.Int64
	l, err := Listen("127.0.0.1:0", &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if computing.Add(1) > mostTurns {
			crowded.Add(1)
		}
		time.Sleep(5 * time.Millisecond)
		computing.Add(-1)
		computed.Add(1)
		return nil, errors.New("that is far enough")
	}})
	require.NoError(t, err)
	// Turns are the process's, so all must be given back before the next test.
	var serving sync.WaitGroup
	serving.Go(func() { l.Serve(t.Context()) })
	t.Cleanup(serving.Wait)

	callers := 16 * mostTurns
	for range callers {
		stalled, err := new(net.Dialer).DialContext(t.Context(), "tcp", l.Address())
		require.NoError(t, err)
		t.Cleanup(func() { _ = stalled.Close() })
		const handshakeRecord = 22
		_, err = stalled.Write([]byte{handshakeRecord})
		require.NoError(t, err)
	}
	var calling sync.WaitGroup
	for range callers {
		calling.Go(func() {
			_, err := new(tls.Dialer).DialContext(t.Context(), "tcp", l.Address())
			assert.Error(t, err)
		})
	}
	calling.Wait()
	require.Equal(t, callers, computed.Load())
	require.Zero(t, crowded.Load())
}

func TestABegunHandshakeGoesFirstAndThenTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := make([]turn, mostTurns)
		for i := range busy {
			require.NoError(t, busy[i].take(t.Context()))
			defer busy[i].give()
		}
		var order []int
		for i, own := range []turn{{}, {}, {taken: 1}, {}, {taken: usualTurns}} {
			go func() {
				defer own.give()
				assert.NoError(t, own.take(t.Context()))
				order = append(order, i)
			}()
			synctest.Wait()
		}
		busy[0].give()
		synctest.Wait()
		require.Equal(t, []int{2, 3, 1, 0, 4}, order)
	})
}

func TestNoHandshakeIsComputedForACallerThatHasLeft(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says so")
	}
	l, err := Listen("127.0.0.1:0", &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		t.Error("the handshake began")
		return nil, errors.New("that is far enough")
	}})
	require.NoError(t, err)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", l.Address())
	require.NoError(t, err)
	require.NoError(t, conn.SetReadDeadline(time.Now()))
	require.Error(t, tls.Client(conn, &tls.Config{ServerName: "any"}).HandshakeContext(t.Context()))
	require.NoError(t, conn.Close())
	serving, stop := context.WithCancel(t.Context())
	defer stop()
	l.Join = func(ctx context.Context) (context.Context, func()) { return ctx, stop }
	l.Serve(serving)
}
