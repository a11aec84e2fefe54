package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestResetRangeLetsTheOwnersBackIn(t *testing.T) {
	s := newStore(t, 3)
	owners, cache := tiles(2500), s.NewRouteCache(t.Context(), 100)
	routed := func(id uint64) {
		require.Eventually(t, func() bool {
			found, err := cache.Locate(t.Context(), []byte(key(7)))
			return err == nil && found.ID == id
		}, 10*time.Second, 5*time.Millisecond)
	}
	s.save(owners...)
	routed(owners[7].ID)
	require.ErrorIs(t, s.announce(piece(1<<20, "", "", 1<<64-1, 1))[0].Err, client.ErrInvalid)
	s.save(piece(1<<20, "", "", 1000, 1))
	require.ErrorIs(t, s.heartbeatAgain(owners[7]), client.ErrOutdated)
	routed(1 << 20)

	reset, regions, err := s.ResetRange(t.Context(), keys("a", "b"))
	require.NoError(t, err)
	require.True(t, reset.Equal(region.Range{}))
	require.EqualValues(t, 1, regions)
	require.NoError(t, s.heartbeatAgain(owners[7]))
	routed(owners[7].ID)

	owners[7].Counter++
	s.save(owners...)
	reset, regions, err = s.ResetRange(t.Context(), keys(key(10), key(2400)))
	require.NoError(t, err)
	require.Equal(t, keys(key(10), key(2400)), reset)
	require.EqualValues(t, 2390, regions)
	size, err := s.Size(t.Context(), region.Range{})
	require.NoError(t, err)
	require.EqualValues(t, 110, size.Regions)

	_, _, err = s.ResetRange(t.Context(), keys("b", "a"))
	require.ErrorIs(t, err, client.ErrInvalid)
}

func (s *store) heartbeatAgain(r region.Report) error {
	r.Counter++
	return s.heartbeat(r).Err
}
