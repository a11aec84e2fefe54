package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestRemovedStoresAreListedOnlyOnceThereAreRollCalls(t *testing.T) {
	t.Parallel()
	l := newLogAt(t, Version4)
	require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 100, Address: "s:1"}}))
	l.serve(30 * time.Second)
	require.NoError(t, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 100}))
	for _, l.version = range []Version{Version4, Version5} {
		l.serve(time.Second)
		stores, _ := l.ListStores(0, true, 1000)
		require.Equal(t, l.version == Version5, slices.ContainsFunc(stores, (*quarryv1.Store).GetRemoved))
	}
}

func TestAWatchHearsOfARemovalAtVersion4(t *testing.T) {
	t.Parallel()
	l := newLogAt(t, Version4)
	require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 100, Address: "s:1"}}))
	l.serve(30 * time.Second)
	require.NoError(t, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 100}))
	changed, _ := l.Stores(99, 1, 1000)
	require.Len(t, changed, 1)
	require.True(t, changed[0].GetRemoved())
}
