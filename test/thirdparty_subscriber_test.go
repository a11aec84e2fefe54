//go:build thirdparty

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestThirdPartySubscriberOutlastsItsReplica(t *testing.T) {
	t.Parallel()
	c := startWithOutsideStore(t, localcluster.Config{Replicas: 3})
	until := follow(t, command(t, "", "node", typescript+"subscriber.js", c.Replicas[1].Addr))
	until("resolved")
	c.Replicas[1].Kill()
	for _, feed := range c.feeds {
		feed.Kill()
		require.NoError(t, feed.Start())
	}
	c.put("later", "value")
	until(`"later"`)
}

func TestThirdPartySubscriberEndsOnceItsReplicaIsInAnotherCluster(t *testing.T) {
	t.Parallel()
	c := startWithOutsideStore(t, localcluster.Config{Replicas: 1})
	address := c.Replicas[0].Addr
	subscriber := command(t, "", "node", typescript+"subscriber.js", address)
	until := follow(t, subscriber)
	until("resolved")
	for _, process := range c.Processes() {
		process.Kill()
	}
	require.NoError(t, command(t, "", "quarry", "meta", "--listen", address, "--http=", "--data", t.TempDir()).Start())
	succeeds(t, "init", address, "--timeout="+patience.String())
	until("as after a restore")
	require.Error(t, subscriber.Wait())
}
