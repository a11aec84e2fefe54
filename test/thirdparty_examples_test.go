//go:build thirdparty

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

const typescript = "../examples/typescript/dist/"

func TestThirdPartyRouterNamesOnlyTheLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1})
	announce(t, c.Client, regionOf(1, "", "", 1, 1))
	c.registered(client.Store{ID: 7, Address: "127.0.0.1:7"})
	require.Eventually(t, func() bool { return c.Client.GiveUpStore(t.Context(), 1) == nil }, 2*patience, patience/100)
	printed, err := command(t, "", "node", typescript+"router.js", c.Replicas[0].Addr, "hello").CombinedOutput()
	require.Error(t, err, "%s", printed)
	require.Contains(t, string(printed), "store 1, has been removed")
}

func TestThirdPartySubscriberKeepsToItsCluster(t *testing.T) {
	t.Parallel()
	ours, theirs := startWithOutsideStore(t, localcluster.Config{Replicas: 1}), startWithOutsideStore(t, localcluster.Config{Replicas: 1})
	until := follow(t, command(t, "", "node", typescript+"subscriber.js", ours.Replicas[0].Addr))
	until("resolved")
	for _, feed := range ours.feeds {
		feed.Kill()
	}
	stranger := command(t, "", "quarry", "feed", "--endpoints", theirs.Replicas[0].Addr, "--listen", ours.feeds[0].Addr, "--http=", "--data", t.TempDir())
	require.NoError(t, stranger.Start())
	until("[failed_precondition]")
}
