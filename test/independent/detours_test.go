package independent

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/cli"
)

// TestDetours holds a client to "with none that works, it goes straight to the replicas", within a
// call's default time. It makes one call at a time, as a quiet store does. A busy client finds
// several bad gateways at once, which hides how long that takes.
func TestDetours(t *testing.T) {
	t.Parallel()
	requireAnswer := func(c *cluster) {
		lone, err := client.New(client.Config{Endpoints: addressesOf(c.members())})
		require.NoError(c.t, err)
		defer lone.Close()
		from := now()
		err = errorOf(lone.Timestamp(c.ctx))
		c.t.Logf("the call took %v", now()-from)
		require.NoError(c.t, err)
	}
	t.Run("a firewall drops all that clients send to gateways", func(t *testing.T) {
		c := startCluster(t, 3, 8)
		c.awaitListing(c.members(), c.gateways, true)
		for _, g := range c.gateways {
			c.network.sever(route{anyClient, g.id})
		}
		requireAnswer(c)
	})
	t.Run("a gateway advertises a follower's address", func(t *testing.T) {
		c := startCluster(t, 3, 0)
		m, gateway := c.settle(), newCrowd(c.ctx, t)
		gateway.Go(func() {
			cli.Run(gateway.ctx, []string{"gateway", "--listen=127.0.0.1:0", "--advertise", m[1].address, "--endpoints", m[0].address}, io.Discard, io.Discard)
		})
		// Refusing to start or to list it would also keep the promise, so a listing cannot be awaited.
		for until := now() + 2*time.Second; now() < until && len(c.status(m[0]).GetGateways()) == 0; {
			rest(c.ctx, pace())
		}
		requireAnswer(c)
	})
}
