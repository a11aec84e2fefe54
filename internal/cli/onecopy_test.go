package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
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
