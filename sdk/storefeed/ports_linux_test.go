package storefeed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPortIsFreeOnceItsServerHasBeenWaitedFor(t *testing.T) {
	// No other test has this host, and no outgoing connection this port.
	address := fmt.Sprintf("127.251.%d.%d:7600", rand.N(250), 1+rand.N(250))
	for range 200 {
		ctx, stop := context.WithCancel(t.Context())
		server := NewServer(1)
		_, err := server.Listen(ctx, ListenConfig{Address: address})
		stop()
		require.NoError(t, err)
		server.Wait()
	}
}
