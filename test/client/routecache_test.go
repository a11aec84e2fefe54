package client_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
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

type countingWriter struct {
	io.Writer
	bytes *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.bytes.Add(int64(len(p)))
	return w.Writer.Write(p)
}

// countingLink forwards connections to address, and adds the bytes that come back to received.
func countingLink(t *testing.T, address string, received *atomic.Int64) string {
	listener := listen(t)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			go func() { _, _ = io.Copy(countingWriter{near, received}, far); near.Close() }()
		}
	}()
	return listener.Addr().String()
}

func TestAskingForAStoreThatIsGoneDoesNotFetchThemAll(t *testing.T) {
	const stores, labelBytes, calls, missing = 200, 60, 100, 50
	s := newStore(t, 1)
	for id := uint64(4); id <= stores; id++ {
		labels := map[string]string{"zone": strings.Repeat("z", labelBytes)}
		if id != missing {
			require.NoError(t, s.RegisterStore(t.Context(), client.Store{ID: id, Address: fmt.Sprintf("store%d:1", id), Labels: labels}))
		}
	}
	var received atomic.Int64
	counted, err := client.New(client.Config{Endpoints: []string{countingLink(t, s.cluster.Endpoints[0], &received)}, OnlyEndpoints: true})
	require.NoError(t, err)
	defer counted.Close()
	cache := counted.NewRouteCache(t.Context(), 10)
	for range calls {
		_, err := cache.Address(t.Context(), missing)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	require.Less(t, received.Load(), int64(calls*stores*labelBytes/5))
	for _, id := range []uint64{0, stores + 1} {
		_, err := cache.Address(t.Context(), id)
		require.ErrorIs(t, err, client.ErrNotFound)
	}

	require.NoError(t, s.RegisterStore(t.Context(), client.Store{ID: missing, Address: "late:1"}))
	address, err := cache.Address(t.Context(), missing)
	require.NoError(t, err)
	require.Equal(t, "late:1", address)
}
