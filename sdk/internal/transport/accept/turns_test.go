package accept

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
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
	go l.Serve(t.Context())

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
