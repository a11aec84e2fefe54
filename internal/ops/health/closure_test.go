package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestAnOldFolderIsOfferedWhereItCanBeAccepted(t *testing.T) {
	advice := func(c client.Closure) string {
		c.Named, c.Awaited = 2, []uint64{1}
		return ClosureAdvice(&c, nil)
	}
	require.Contains(t, advice(client.Closure{Claims: true}), "--accept-old-folders")
	require.NotContains(t, advice(client.Closure{Claims: true, AcceptOldFolders: true}), "--accept-old-folders")
	require.NotContains(t, advice(client.Closure{}), "--accept-old-folders")
}

func TestAClusterWithoutStoresIsNotAskedToNameThem(t *testing.T) {
	require.NotContains(t, ClosureAdvice(new(client.Closure), nil), "--stores")
	require.Contains(t, ClosureAdvice(new(client.Closure), []client.Store{{ID: 4}}), "--stores 4")
}
