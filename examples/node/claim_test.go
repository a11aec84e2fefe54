package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/storenode"
)

func TestAFolderIsAStoresOnceThatHasUsedIt(t *testing.T) {
	e, err := openEngine(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, e.close()) }()
	require.NoError(t, e.claim(2))
	require.NoError(t, e.claim(3), "the start as store 2 was refused")
	require.NoError(t, e.SaveBounds(storenode.Bounds{Timestamp: 1}))
	require.NoError(t, e.claim(3))
	require.ErrorContains(t, e.claim(2), "that of store 3")
}
