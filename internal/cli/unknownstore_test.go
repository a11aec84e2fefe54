package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestAListingForAnUnknownStoreFails(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	t.Setenv("QUARRY_ENDPOINTS", cluster.Endpoints[0])
	require.NoError(t, cluster.Client().RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	for _, command := range []string{"scan", "largest", "hot"} {
		code, output := run(t, command, "--store=2")
		require.Equal(t, exitFailure, code, command)
		require.Contains(t, output, "no store 2")
		code, output = run(t, command, "--store=1")
		require.Zero(t, code, output)
	}
}
