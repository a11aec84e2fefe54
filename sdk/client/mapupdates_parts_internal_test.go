package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThePartsOfAStateAreMergedWhileApplyIsBusy(t *testing.T) {
	noWaiting, cancel := context.WithCancel(t.Context())
	cancel()
	q := newMapUpdates(7)
	for id := range uint64(3) {
		require.NoError(t, q.put(noWaiting, MapUpdate{Position: 7, Removed: []uint64{id}}))
	}
	require.Equal(t, []uint64{0, 1, 2}, (<-q.waiting).Removed)
}
