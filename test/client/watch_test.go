package client_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

var errCaughtUp = errors.New("caught up")

// Every region changes once, so that no later change can make up for one that was lost.
func TestManyWatchesAndRouteCachesMissNoChange(t *testing.T) {
	const regions, perEntry, watches, caches = 6000, 150, 24, 4
	s := newStore(t, 1)
	pieces := tiles(regions)
	start := s.announce(pieces...)[0].Position
	var routes []*client.RouteCache
	for range caches {
		routes = append(routes, s.NewRouteCache(t.Context(), regions))
	}
	var last atomic.Uint64
	var running sync.WaitGroup
	told := make([]map[uint64]uint64, watches)
	for i := range told {
		told[i] = map[uint64]uint64{}
		running.Go(func() {
			err := s.cluster.Client().WatchMap(t.Context(), client.MapWatch{After: start}, func(update client.MapUpdate) error {
				for _, r := range update.Regions {
					told[i][r.ID] = r.Leader
				}
				if end := last.Load(); end > 0 && update.Position >= end {
					return errCaughtUp
				}
				return nil
			})
			if !errors.Is(err, errCaughtUp) {
				t.Error(err)
			}
		})
	}
	want, position := map[uint64]uint64{}, start
	for first := 0; first < regions; first += perEntry {
		moved := pieces[first : first+perEntry]
		var filling sync.WaitGroup
		for i := range moved {
			moved[i].Leader, moved[i].Term, want[moved[i].ID] = 2, 2, 2
			// These lookups race with the change.
			filling.Go(func() { _, _ = routes[i%caches].Locate(t.Context(), moved[i].Range.Start) })
		}
		position = s.announce(moved...)[0].Position
		filling.Wait()
	}
	last.Store(position)
	running.Wait()
	for i := range told {
		require.True(t, maps.Equal(want, told[i]), "watch %d was told of %d of %d changes", i, len(told[i]), regions)
	}
	for i := range pieces {
		awaitLeader(t, routes[i%perEntry%caches], pieces[i].Range.Start, 2)
	}
}

func awaitLeader(t *testing.T, cache *client.RouteCache, key []byte, leader uint64) {
	t.Helper()
	leads := func() bool {
		r, err := cache.Locate(t.Context(), key)
		return err == nil && r.Leader == leader
	}
	if !leads() {
		require.Eventually(t, leads, 30*time.Second, time.Millisecond, "the route to %q stays stale", key)
	}
}

func TestRouteCacheCatchesUpWithWhatItMissedWhileItsReplicaWasDown(t *testing.T) {
	s := newStore(t, 3)
	pieces := tiles(2)
	s.save(pieces...)
	cache := s.cluster.Client(0).NewRouteCache(t.Context(), 10)
	// A watch begins with Clear, and may then report a change that a lookup has already seen. Only once it
	// has dropped two routes in turn is the first, cached again, sure to stay.
	awaitCached := func(key []byte) {
		require.Eventually(t, func() bool {
			first, _ := cache.Locate(t.Context(), key)
			again, _ := cache.Locate(t.Context(), key)
			return first != nil && first == again
		}, time.Minute, time.Millisecond)
	}
	for i := range pieces {
		awaitCached(pieces[i].Range.Start)
		pieces[i].Leader, pieces[i].Term = 2, 2
		s.save(pieces[i])
		awaitLeader(t, cache, pieces[i].Range.Start, 2)
	}
	awaitCached(nil)

	s.cluster.Stop(0)
	pieces[0].Leader, pieces[0].Term = 1, 3
	require.NoError(t, s.RegisterStore(t.Context(), client.Store{ID: 2, Address: "moved:1"}))
	s.save(pieces[0])
	s.cluster.Restart(0)
	awaitLeader(t, cache, nil, 1)
	address, err := cache.Address(t.Context(), 2)
	require.NoError(t, err)
	require.Equal(t, "moved:1", address)
}

func TestWatchGetsThroughWhenOneResponseTakesOverASecond(t *testing.T) {
	s := newStore(t, 1)
	pieces := tiles(20)
	for i := 1; i < len(pieces); i++ {
		boundary := append([]byte(key(i)), make([]byte, region.MaxKeyBytes/2)...)
		pieces[i-1].Range.End, pieces[i].Range.Start = boundary, boundary
	}
	s.save(pieces...)
	far, err := client.New(client.Config{Endpoints: []string{slowLink(t, s.cluster.Endpoints[0], 200<<10)}, OnlyEndpoints: true})
	require.NoError(t, err)
	defer far.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	regions := 0
	require.ErrorIs(t, far.WatchMap(ctx, client.MapWatch{}, func(update client.MapUpdate) error {
		if update.Clear {
			regions = 0
		}
		regions += len(update.Regions)
		if update.Position > 0 {
			return errCaughtUp
		}
		return nil
	}), errCaughtUp)
	require.Equal(t, len(pieces), regions)
}

// Nothing asks for the survivor's own keys, whose answer would displace the stale route too.
func TestARouteCacheDropsARegionThatWasMergedAway(t *testing.T) {
	s := newStore(t, 1)
	s.save(piece(1, "", "m", 1, 0), piece(2, "m", "", 1, 0))
	cache := s.NewRouteCache(t.Context(), 10)
	awaitCached := func(id, term uint64) {
		require.Eventually(t, func() bool {
			first, _ := cache.Locate(t.Context(), nil)
			again, _ := cache.Locate(t.Context(), nil)
			return first != nil && first == again && first.ID == id && first.Term == term
		}, 30*time.Second, time.Millisecond)
	}
	// A watch begins with Clear, which would drop the route too.
	for term := uint64(2); term <= 4; term++ {
		moved := piece(1, "", "m", 1, 0)
		moved.Leader, moved.Term = 1+(term+1)%2, term
		s.save(moved)
		awaitCached(1, term)
	}
	s.save(piece(2, "", "", 2, 0))
	awaitCached(2, 1)
}

func TestAWatcherThatIsFarBehindSeesNoHalfOfASplit(t *testing.T) {
	const regions, perEntry = region.MaxBatch, 256
	s := newStore(t, 1)
	parents, ends := tiles(regions), map[string]string{}
	var start, last uint64
	for some := range slices.Chunk(parents, perEntry) {
		start = s.announce(some...)[0].Position
	}
	for _, parent := range parents {
		ends[string(parent.Range.Start)] = string(parent.Range.End)
	}
	// Each region is split twice, so that its present state is no use without the pieces of both splits.
	for version, suffix := range []string{"y", "x"} {
		for some := range slices.Chunk(parents, perEntry) {
			var pieces []region.Report
			for i := range some {
				left, at := &some[i], key(int(some[i].ID)-1)+suffix
				right := piece(left.ID+uint64(regions*(version+1)), at, string(left.Range.End), uint64(version+2), 1)
				left.Range.End, left.Epoch = []byte(at), right.Epoch
				pieces = append(pieces, *left, right)
			}
			for pair := range slices.Chunk(pieces, 2) {
				require.NoError(t, s.reporter.Announce(pair, 0))
			}
			for range pieces {
				answer := <-s.answers
				require.NoError(t, answer.Err)
				last = max(last, answer.Position)
			}
		}
	}
	require.ErrorIs(t, s.WatchMap(t.Context(), client.MapWatch{After: start}, func(update client.MapUpdate) error {
		require.False(t, update.Clear)
		for _, r := range update.Regions {
			ends[string(r.Range.Start)] = string(r.Range.End)
		}
		for next := ends[""]; next != ""; next = ends[next] {
			if _, found := ends[next]; !found {
				t.Fatalf("at position %d the copy has no region for %q", update.Position, next)
			}
		}
		if update.Position >= last {
			return errCaughtUp
		}
		return nil
	}), errCaughtUp)
	require.Len(t, ends, 3*regions)
}
