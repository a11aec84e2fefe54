package relay

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/feed/beat"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// pipedWorld is newWorld for a simulated clock, which stands still while a socket is read.
func pipedWorld(t *testing.T, servers int) *world {
	w := pausedWorld(t, servers)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, s := range w.servers {
		running.Go(func() { s.Clock.Run(t.Context()) })
	}
	return w
}

// pausedWorld's servers count no time unless their clocks are ticked.
func pausedWorld(t *testing.T, servers int) *world {
	w := &world{T: t}
	for i := range servers {
		s := &server{world: w, ended: make(chan error, testStores)}
		s.Mesh = New(Config{Stores: direct{s}, Address: fmt.Sprint("server", i), ClusterID: func() uint64 { return 1 }})
		s.config.Witness = func(events []byte) { s.witnessed.Add(int64(len(events))) }
		w.servers = append(w.servers, s)
		t.Cleanup(s.Wait)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, s := range w.servers {
		for _, relay := range w.servers {
			l := newLink(relay.config.Address)
			if relay == s {
				running.Go(func() { _ = s.connectLocal(t.Context(), l) })
				continue
			}
			l.scans = quarryv1.NewFeedRelayServiceClient(nil)
			near, far := net.Pipe()
			running.Go(func() { relay.servePeer(t.Context(), freezable{far, t.Context().Done(), &relay.frozen, &relay.slow}) })
			running.Go(func() { _ = l.run(t.Context(), s.Mesh, near) })
		}
		w.await(func() bool { return len(s.members.Load().links) == servers })
	}
	return w
}

func TestAFrozenRelayIsGivenUpAtBothEndsOfItsLinks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := pipedWorld(t, 2)
		here, relay, failure := w.servers[0], w.servers[1], timeouts.Default.Failure
		near, far := net.Pipe()
		defer near.Close()
		go here.servePeer(t.Context(), far)
		relay.frozen.Store(true)
		time.Sleep(failure - 2*pingEvery)
		require.Len(t, here.members.Load().links, 2)
		require.EqualValues(t, 3, here.peers.Load())
		time.Sleep(3 * pingEvery)
		require.Len(t, here.members.Load().links, 1, "the relay that says nothing")
		require.EqualValues(t, 2, here.peers.Load(), "the peer that says nothing")
	})
}

func TestABacklogOfItsOwnMakesAServerTryNoOtherRelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := pipedWorld(t, 3)
		w.follow()
		w.expect(w.servers...)
		w.awaitOneStreamEach()
		before, backlog := w.dials.Load(), 3*timeouts.Default.Hedge
		w.servers[0].busyUntil.Store(time.Now().Add(backlog).UnixNano())
		time.Sleep(backlog)
		w.expect(w.servers...)
		require.Equal(t, before, w.dials.Load())
	})
}

func TestALinkIsPassedOverForItsStallsButNotForTheReadersOwnPauses(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := pausedWorld(t, 2)
			here, relay := w.servers[0], w.servers[1]
			// The relay is heard for 300 ms, and then not for as long.
			for beats := range 400 {
				silent := beats/20%2 == 1
				if relay.frozen.Store(silent); !silent || !paused {
					here.Clock.Tick()
				}
				time.Sleep(beat.Every)
			}
			require.Equal(t, !paused, here.PassesOver(relay.config.Address))
		})
	}
}

func TestAChangeIsRelayedWithoutWaitingForTheBeat(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := pipedWorld(t, 2)
		w.follow()
		w.expect(w.servers...)
		for range 30 {
			time.Sleep(time.Millisecond)
			began := time.Now()
			w.expect(w.servers...)
			// The stores look for changes every 5 ms, and the test for their arrival every 1.
			require.LessOrEqual(t, time.Since(began), 6*time.Millisecond+2*leastPause)
		}
	})
}
