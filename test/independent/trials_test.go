package independent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

// TestTrials holds a client to "it returns to each gateway that passes a trial, for which no request waits".
// It asks one replica for lookups, so that no call waits for an election or a disk. It runs alone, since the
// floods of other tests can keep this process's goroutines waiting for longer than it allows a call.
func TestTrials(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.awaitListing(c.members(), c.gateways, true)
	for _, g := range c.gateways {
		c.network.sever(route{anyClient, g.id})
	}
	lone, err := client.New(client.Config{Endpoints: addressesOf(c.members())})
	require.NoError(t, err)
	defer lone.Close()
	lookUp := func() time.Duration {
		from := now()
		require.NoError(t, errorOf(lone.Locate(c.ctx, []byte("key"))))
		return now() - from
	}

	first, slowest := lookUp(), time.Duration(0)
	for until := now() + 6*time.Second; now() < until && rest(c.ctx, pace()); {
		slowest = max(slowest, lookUp())
	}
	require.Less(t, slowest, time.Second, "a later call waited for a silent gateway")

	c.network.heal()
	healed := now()
	c.await("the client returns to the gateways", func() bool {
		// The gateways' metrics may count the trials too, which are far fewer.
		const calls = 50
		before := c.forwarded()
		for range calls {
			lookUp()
		}
		return c.forwarded()-before >= calls
	})
	t.Logf("the first call took %v, and the slowest later one %v; back on a gateway %v after the cut ended", first, slowest, now()-healed)
}
