package storehttp

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallsToAFrozenStoreKeepFewDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kept, frozen := KeptClient(t.Context(), nil, 7), make(chan struct{})
		defer close(frozen)
		var dials atomic.Int64
		kept.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			<-frozen
			return nil, net.ErrClosed
		}
		var calls sync.WaitGroup
		for range 4 * mostConnections {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost", http.NoBody)
				_, _ = Call(kept, request)
			})
		}
		calls.Wait()
		require.EqualValues(t, mostConnections, dials.Load())
	})
}
