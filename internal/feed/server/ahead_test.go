package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/server"
)

func TestAHeldSubscriberGetsKeysThatAreFreeAgain(t *testing.T) {
	t.Parallel()
	for name, hold := range map[string]func(*store) (free func()){
		"a write aborts": func(s *store) func() {
			require.NoError(s.t, s.feed.Begin(1, key(5000)))
			return func() { s.feed.Abort(1, key(5000)) }
		},
		"a store returns": func(s *store) func() {
			s.disconnect()
			return s.restart
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			s := f.serveWith(server.Config{Cluster: f.client, Limits: tiny})
			f.awaitShards(1)
			commit := f.stores[0].open(5, 1)
			withheld := f.stores[1].put(5000, 1)
			free := hold(f.stores[1])
			early := f.stores[0].put(0, 1)
			f.await("dropping the log", func() bool { return f.stores[0].put(6, 1000) > 0 && s.status().GetLogAfter() > uint64(early) })

			held := f.anywhere(region.Range{}, f.start)
			// A live change shows that history has been read, without the withheld key.
			var live region.Timestamp
			require.NoError(t, held.readAt(s, func() bool {
				if live == 0 && held.newest[string(key(0))] == early {
					live = f.stores[0].put(1, 1)
				}
				if live != 0 && held.newest[string(key(1))] == live && free != nil {
					free()
					free = nil
				}
				return held.newest[string(key(5000))] == withheld
			}))
			require.Nil(t, free)
			require.Less(t, held.resolved, withheld)

			held.expectAt(s, commit())
		})
	}
}

func TestAHeldSubscriberGetsHistoryAtAGapInTheMapWhileAnotherStoreIsDown(t *testing.T) {
	t.Parallel()
	f, _, old := beforeAReset(t)
	f.stores[0].open(1, 1)
	f.stores[1].disconnect()
	f.reset()
	f.follow(client.SubscribeOptions{Range: left}).expect(old)
}
