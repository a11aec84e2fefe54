package guide

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
)

func TestAnyRoleMayAskAndOnlyAReplicaIsBelieved(t *testing.T) {
	own, err := security.NewLimits([]byte("tenant/"))
	require.NoError(t, err)
	for _, caller := range []security.Identity{{}, {Role: security.Reader, Limits: own}, {Role: security.Store}, {Role: security.Replica}} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				Serve(security.WithPeer(t.Context(), far, caller), far, func(told Replicas) []string { return append(told.Addresses, "known:1") })
			}()
			_ = send(near, Replicas{Addresses: []string{"told:1", "no port"}})
			known, _ := receive(near)
			require.Equal(t, map[security.Role][]string{
				security.Reader: {"known:1"}, security.Store: {"known:1"}, security.Replica: {"told:1", "known:1"},
			}[caller.Role], known.Addresses)
		})
	}
}
