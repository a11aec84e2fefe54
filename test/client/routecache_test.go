package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
)

func TestALoadedRangeAndItsStoresAreGivenWhileTheClusterIsDown(t *testing.T) {
	s := newStore(t, 1)
	s.save(tiles(9000)...)
	require.NoError(t, s.RegisterStore(t.Context(), client.Store{ID: 2, Address: "store2:1", Labels: map[string]string{"zone": "b"}}))
	cache := s.NewRouteCache(t.Context(), 9000)
	require.NoError(t, cache.Load(t.Context(), keys(key(100), key(8900))))
	s.cluster.Stop(0)
	for i := 100; i < 8900; i++ {
		r, err := cache.Locate(t.Context(), []byte(key(i)))
		require.NoError(t, err)
		require.EqualValues(t, i+1, r.ID)
	}
	peer, err := cache.Store(t.Context(), 2)
	require.NoError(t, err)
	require.Equal(t, "b", peer.Labels["zone"])
}

func TestCallersThatMissOneKeyShareALookup(t *testing.T) {
	s := newStore(t, 1)
	s.save(tiles(2)...)
	cache := s.NewRouteCache(t.Context(), 2)
	require.NoError(t, cache.Load(t.Context(), keys("", key(1))))
	var callers errgroup.Group
	start := make(chan struct{})
	for range 1000 {
		callers.Go(func() error {
			<-start
			_, err := cache.Locate(t.Context(), []byte(key(1)))
			return err
		})
	}
	close(start)
	require.NoError(t, callers.Wait())
	status, err := s.Status(t.Context(), s.cluster.Endpoints[0])
	require.NoError(t, err)
	require.InDelta(t, 2, status.GetLookups(), 1, "one lookup, and perhaps its retries")
}
