package server_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/server"
)

func TestALargeOpenTransactionWithholdsNoLaterKey(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	s := f.serveWith(server.Config{Cluster: f.client, Limits: tiny})
	f.awaitShards(1)
	for i := range 4200 {
		require.NoError(t, f.stores[0].feed.Begin(1, fmt.Appendf(key(2000), "/%04d", i)))
	}
	after, before := f.stores[0].put(3000, 1), f.stores[0].put(0, 1)
	f.await("dropping the log", func() bool { return f.stores[0].put(6, 1000) > 0 && s.status().GetLogAfter() > uint64(before) })

	// A live change shows that history has been read.
	held, live := f.anywhere(region.Range{}, f.start), region.Timestamp(0)
	require.NoError(t, held.readAt(s, func() bool {
		if live == 0 && held.newest[string(key(0))] == before {
			live = f.stores[0].put(1, 1)
		}
		return live != 0 && held.newest[string(key(1))] == live
	}))
	require.Equal(t, after, held.newest[string(key(3000))])
}
