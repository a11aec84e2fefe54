package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestChangesOfDifferentLabelsKeepEachOther(t *testing.T) {
	t.Parallel()
	c := replicatest.Start(t, 1).Client()
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1", Labels: map[string]string{"kept": "x", "dropped": "x"}}))
	want := map[string]string{"kept": "x"}
	var tools errgroup.Group
	for i := range 12 {
		name := fmt.Sprint("label", i)
		want[name] = "y"
		tools.Go(func() error { return c.ChangeStoreLabels(t.Context(), 1, map[string]string{name: "y", "dropped": ""}) })
	}
	require.NoError(t, tools.Wait())
	stores, err := c.Stores(t.Context())
	require.NoError(t, err)
	require.Equal(t, want, stores[0].Labels)
}

func TestOrdersWithLongKeysAreEachAnswered(t *testing.T) {
	t.Parallel()
	orders := make([]client.Order, 1024)
	for i := range orders {
		orders[i] = client.Order{Region: region.Region{ID: uint64(i + 1)}, Steps: []client.Step{{Kind: client.Split, Keys: [][]byte{make([]byte, 2<<10)}}}}
	}
	added, err := replicatest.Start(t, 1).Client().AddOrders(t.Context(), orders)
	require.NoError(t, err)
	require.Len(t, added, len(orders))
	for i, answer := range added {
		require.ErrorContains(t, answer.Err, fmt.Sprint("there is no region ", i+1))
	}
}
