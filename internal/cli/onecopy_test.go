package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestARuleOfSeveralPeersIsRefusedWhereStoresKeepOneCopy(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	t.Setenv("QUARRY_ENDPOINTS", cluster.Endpoints[0])
	for id := range uint64(2) {
		_, err := cluster.Client().RegisterFolder(t.Context(), client.Store{ID: id + 1, Address: fmt.Sprint("127.0.0.1:", id+1)}, client.Folder{})
		require.NoError(t, err)
	}
	code, output := run(t, strings.Fields("rule set default --all --peers 2")...)
	require.Equal(t, exitFailure, code, output)
	require.Contains(t, output, "keep one copy")
	for _, flags := range []string{"--peers 1", "--peers 2 --allow-unmet"} {
		code, output = run(t, strings.Fields("rule set default --all "+flags)...)
		require.Zero(t, code, output)
	}
}

func TestAPeerIsNotAddedByHandWhereStoresKeepOneCopy(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	t.Setenv("QUARRY_ENDPOINTS", cluster.Endpoints[0])
	var c *client.Client
	for _, id := range []uint64{2, 1} {
		c = cluster.Client()
		_, err := c.RegisterFolder(t.Context(), client.Store{ID: id, Address: fmt.Sprint("127.0.0.1:", id)}, client.Folder{})
		require.NoError(t, err)
	}
	saved := make(chan error, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { saved <- answers[0].Err }})
	defer reporter.Close()
	whole := region.Region{ID: 5, Epoch: region.Epoch{Version: 1}, Term: 1, Leader: 1, Peers: []uint64{1}}
	require.NoError(t, reporter.Announce([]region.Report{{Region: whole, Counter: 1}}, 0))
	require.NoError(t, <-saved)

	code, output := run(t, "order", "add-peer", "5", "2")
	require.Equal(t, exitFailure, code, output)
	require.Contains(t, output, "keep one copy")
	require.Contains(t, output, "quarry order move 5 1 2")
	_, output = run(t, "order", "add-peer", "5", "1")
	require.Contains(t, output, "is a peer of region 5 already")
}
