package relay

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/wire"
)

// narrow is a link from the first store, which the streams that take it share.
type narrow struct {
	*rate.Limiter
	frozen  atomic.Bool
	carried atomic.Int64
}

const packetBytes, narrowRate = 4 << 10, 256 << 10

func newNarrow(servers ...*server) *narrow {
	n := &narrow{Limiter: rate.NewLimiter(narrowRate, packetBytes)}
	for _, s := range servers {
		s.way.Store(n)
	}
	return n
}

func (n *narrow) carry(ctx context.Context, bytes int, received *atomic.Uint64) error {
	for ; bytes > 0; bytes -= packetBytes {
		for n.frozen.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		packet := min(bytes, packetBytes)
		if err := n.WaitN(ctx, packet); err != nil {
			return err
		}
		n.carried.Add(int64(packet))
		received.Add(uint64(packet))
	}
	return nil
}

func settledWorld(t *testing.T) *world {
	w := pipedWorld(t, 4)
	w.follow()
	w.expect(w.servers...)
	w.awaitOneStreamEach()
	return w
}

// behind returns how many writes the server that lacks most is short of.
func (w *world) behind() (writes int64) {
	for _, s := range w.servers {
		writes = max(writes, testStores*w.commits-s.commits.Load()/2)
	}
	return writes
}

func TestARelayWhoseWayToAStoreIsSlowIsLeftUntilItRecovers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := settledWorld(t)
		var relay *server
		for _, s := range w.servers {
			if s.members.Load().ranked(0)[0].address == s.config.Address {
				relay = s
			}
		}
		newNarrow(relay).SetLimit(3 * packetBytes)
		for tenths := range 100 {
			w.write(packetBytes)
			if time.Sleep(time.Second / 10); tenths > 10 {
				require.Zero(t, w.behind(), "after %d tenths of a second", tenths)
			}
		}
		relay.way.Store(nil)
		w.await(func() bool {
			return relay.Status().RelayedStores == relay.firstChoices() && w.connections.Load() == testStores
		})
	})
}

func TestABurstCrossesAStoresNarrowLinkAboutOnce(t *testing.T) {
	for name, hiccup := range map[string]time.Duration{"at a steady pace": 0, "with a hiccup": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const seconds = 6
				w := settledWorld(t)
				link := newNarrow(w.servers...)
				for range seconds {
					w.write(narrowRate / 2)
				}
				time.Sleep(time.Second / 4)
				link.frozen.Store(true)
				time.Sleep(hiccup)
				link.frozen.Store(false)
				w.expect(w.servers...)
				require.Less(t, link.carried.Load(), int64(seconds*narrowRate*5/4))
				w.awaitOneStreamEach()
			})
		})
	}
}

func TestServersThatAreBehindShareACatchUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const behind = narrowRate / 4
		w := pipedWorld(t, 4)
		w.servers[0].follow()
		w.write(behind / 2)
		w.expect(w.servers[0])
		link := newNarrow(w.servers...)
		for _, s := range w.servers[1:] {
			s.follow()
		}
		w.expect(w.servers...)
		require.Less(t, link.carried.Load(), int64(behind*5/4))
	})
}

// wantedBack is a store with long batches, whose memory is wanted for another after a second.
type wantedBack struct {
	Stores
	streams atomic.Int64
}

func (s *wantedBack) Stream(ctx context.Context, _ uint64, at storewire.Cursor, _ *atomic.Uint64, deliver func(context.Context, *storewire.Batch, bool) error) (err error) {
	s.streams.Add(1)
	defer s.streams.Add(-1)
	lent, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for events := make([]byte, queueBytes/4); err == nil; at.Position++ {
		err = deliver(lent, &storewire.Batch{Run: 1, From: at.Position, To: at.Position + 1, Events: events}, false)
	}
	return err
}

func TestAStalledServerKeepsNoLongBatchFromOthersAndMissesNone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := new(wantedBack)
		m := New(Config{Stores: store})
		f := &follower{peer: m.newPeer(), dropped: make(chan error, 1)}
		go func() { _ = m.hub.follow(t.Context(), 1, f) }()
		var batch storewire.Batch
		for range 2 {
			time.Sleep(2 * time.Second)
			require.Zero(t, store.streams.Load())
			queued := f.peer.out.take()
			require.NotEmpty(t, queued)
			for _, frame := range queued {
				reached := batch.To
				require.NoError(t, batch.Decode(frame[wire.HeaderBytes:]))
				require.Equal(t, reached, batch.From)
			}
		}
	})
}

func TestWritesAreWitnessedOnceAndOnTimeThoughAServerIsBehind(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const writes, valueBytes = 40, 64 << 10
		w := settledWorld(t)
		witnessed := func() (bytes int64) {
			for _, s := range w.servers {
				bytes += s.witnessed.Load()
			}
			return bytes
		}
		dials := w.dials.Load()
		w.servers[0].busyUntil.Store(time.Now().Add(2 * time.Second).UnixNano())
		for range writes {
			w.write(valueBytes)
			time.Sleep(time.Second / writes)
		}
		require.InEpsilon(t, testStores*writes*2*valueBytes, witnessed(), 0.01)
		w.expect(w.servers...)
		require.Greater(t, w.dials.Load(), dials, "it must have caught up on streams of its own")
		require.InEpsilon(t, testStores*writes*2*valueBytes, witnessed(), 0.01)
	})
}
