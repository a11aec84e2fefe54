package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/timeouts"
	"quarry.example/quarry/server/internal/serving/port"
)

const (
	patience   = time.Minute
	testStores = 12
)

// world is stores that all have the same stream, kept whole, and servers that follow every one.
type world struct {
	*testing.T
	servers []*server

	mu      sync.Mutex
	batches []storewire.Batch
	end     uint64
	commits int64
	// connections counts the open follows at stores, and dials all that there have been.
	connections, dials atomic.Int64
}

type server struct {
	*Mesh
	world *world
	stop  func()
	// cut makes the stores silent for this server, dead makes them refuse it, and frozen stops its relay's writes.
	cut, dead, frozen atomic.Bool
	// slow makes its relay write 50 KB a second.
	slow atomic.Bool
	// shutOut makes the stores refuse its scans, while their streams go on.
	shutOut atomic.Bool
	// way, unless it is nil, is its link from the first store.
	way atomic.Pointer[narrow]
	// answered counts the bytes that it has read of answers. With breaks, the next of those ends half way.
	answered atomic.Int64
	breaks   atomic.Bool
	// reading, while locked, stalls deliveries to this server.
	reading sync.RWMutex
	// busyUntil stalls them until a time, in Unix nanoseconds, as a lock cannot on a simulated clock.
	busyUntil atomic.Int64
	// commits counts those that came in order and without a gap.
	commits atomic.Int64
	// witnessed counts the bytes of events that its relay has shown it.
	witnessed atomic.Int64
	ended     chan error
}

// newWorld's servers hedge as usual, but give up no link for its silence, which a stall of the machine causes too.
func newWorld(t *testing.T, servers int) *world {
	w := &world{T: t}
	var addresses []string
	for range servers {
		w.servers = append(w.servers, w.serve(1))
		addresses = append(addresses, w.servers[len(w.servers)-1].config.Address)
	}
	for _, s := range w.servers {
		s.SetServers(addresses)
	}
	for _, s := range w.servers {
		w.await(func() bool { return len(s.members.Load().links) == servers })
	}
	return w
}

func (w *world) await(holds func() bool) {
	w.Helper()
	require.Eventually(w, holds, patience, time.Millisecond)
}

func (w *world) serve(cluster uint64) *server {
	listening, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(w, err)
	s := &server{world: w, ended: make(chan error, testStores)}
	patient := timeouts.Default
	patient.Failure = patience
	s.Mesh = New(Config{
		Stores: direct{s}, Address: listening.Address(), ClusterID: func() uint64 { return cluster }, Timeouts: patient, Logger: slog.New(slog.DiscardHandler),
	})
	listening.Handle(Protocol, func(ctx context.Context, conn net.Conn) {
		s.Serve(ctx, freezable{conn, ctx.Done(), &s.frozen, &s.slow})
	})
	listening.GRPC.Allow(quarryv1.FeedRelayService_RelayScan_FullMethodName, port.Allowance{RequestBytes: region.MaxMessageBytes, OwnAccount: true})
	quarryv1.RegisterFeedRelayServiceServer(listening.GRPC, s.Mesh)
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	running.Go(func() { listening.Serve(ctx) })
	s.stop = func() {
		cancel()
		running.Wait()
		s.Wait()
	}
	w.Cleanup(s.stop)
	return s
}

type freezable struct {
	net.Conn
	done         <-chan struct{}
	frozen, slow *atomic.Bool
}

func (c freezable) Write(p []byte) (int, error) {
	for c.frozen.Load() {
		select {
		case <-c.done:
			return 0, net.ErrClosed
		case <-time.After(time.Millisecond):
		}
	}
	sent := 0
	for ; c.slow.Load() && len(p)-sent > 500; sent += 500 {
		time.Sleep(10 * time.Millisecond)
		if _, err := c.Conn.Write(p[sent : sent+500]); err != nil {
			return sent, err
		}
	}
	n, err := c.Conn.Write(p[sent:])
	return sent + n, err
}

type direct struct{ *server }

func (d direct) Stream(ctx context.Context, store uint64, from storewire.Cursor, received *atomic.Uint64, deliver func(context.Context, *storewire.Batch, bool) error) error {
	w := d.world
	w.dials.Add(1)
	w.connections.Add(1)
	defer w.connections.Add(-1)
	for at := from; ctx.Err() == nil; {
		if d.dead.Load() {
			return refusal.Unavailable.Because("connection refused")
		}
		batch := w.after(&at)
		if way := d.way.Load(); way != nil && store == 0 {
			if err := way.carry(ctx, len(batch.Events), received); err != nil {
				return err
			}
		}
		if !d.cut.Load() {
			last := len(w.after(&storewire.Cursor{Run: batch.Run, Position: batch.To}).Events) == 0
			if err := deliver(ctx, &batch, last); err != nil {
				return err
			}
			at.Position = batch.To
		}
		if len(batch.Events) == 0 || d.cut.Load() {
			time.Sleep(5 * time.Millisecond)
		}
	}
	return ctx.Err()
}

func (d direct) Scan(ctx context.Context, _ uint64, request []byte, receive storewire.Receive) ([]byte, error) {
	if d.cut.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if d.shutOut.Load() {
		return nil, refusal.Unavailable.Because("connection refused")
	}
	if len(request) == 0 {
		return nil, refusal.Expired.Because("discarded")
	}
	if d.breaks.Swap(false) {
		if _, err := receive(ctx, len(request), bytes.NewReader(request[:len(request)/2])); ctx.Err() != nil {
			return nil, err
		}
	}
	return receive(ctx, len(request), io.TeeReader(bytes.NewReader(request), d))
}

func (d direct) Write(p []byte) (int, error) {
	d.answered.Add(int64(len(p)))
	return len(p), nil
}

func (d direct) TryScan(ctx context.Context, store uint64, request []byte, receive storewire.Receive) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Default.Hedge)
	defer cancel()
	return d.Scan(ctx, store, request, receive)
}

func (w *world) after(at *storewire.Cursor) storewire.Batch {
	w.mu.Lock()
	defer w.mu.Unlock()
	if at.Run == 0 {
		*at = storewire.Cursor{Run: 7, Position: w.end}
	}
	for _, batch := range w.batches {
		if batch.From == at.Position {
			return batch
		}
	}
	return storewire.Batch{Run: 7, From: w.end, To: w.end}
}

// write commits to the keys "a" and "b" at every store.
func (w *world) write(valueBytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.commits++
	var events []byte
	for _, key := range []string{"a", "b"} {
		change := region.Change{Key: []byte(key), Value: make([]byte, valueBytes), Timestamp: region.Timestamp(w.commits)}
		events = storewire.AppendEvent(events, w.end+uint64(len(events)), &storewire.Event{Kind: storewire.Commit, Change: change})
	}
	w.batches = append(w.batches, storewire.Batch{Run: 7, From: w.end, To: w.end + uint64(len(events)), Events: events})
	w.end += uint64(len(events))
}

// follow follows every store from its beginning.
func (s *server) follow() {
	var following sync.WaitGroup
	s.world.Cleanup(following.Wait)
	for store := range uint64(testStores) {
		at := storewire.Cursor{Run: 7}
		following.Go(func() {
			s.ended <- s.Follow(s.world.Context(), store, at, func(batch *storewire.Batch) error {
				time.Sleep(time.Until(time.Unix(0, s.busyUntil.Load())))
				s.reading.RLock()
				defer s.reading.RUnlock()
				if batch.From > at.Position {
					return fmt.Errorf("a gap from %d to %d", at.Position, batch.From)
				}
				var event storewire.Event
				for events := batch.Events; batch.To > at.Position && len(events) > 0; s.commits.Add(1) {
					events = events[event.Read(events):]
				}
				at.Position = max(at.Position, batch.To)
				return nil
			})
		})
	}
}

func (w *world) follow() {
	for _, s := range w.servers {
		s.follow()
	}
}

// expect writes, and waits until the servers have had every commit.
func (w *world) expect(servers ...*server) {
	w.Helper()
	w.write(10)
	for _, s := range servers {
		w.await(func() bool { return s.commits.Load() == 2*testStores*w.commits || len(s.ended) > 0 })
		if len(s.ended) > 0 {
			w.Fatal(<-s.ended)
		}
	}
}

// firstChoices counts the stores whose relay is s while all is well.
func (s *server) firstChoices() (count int) {
	for store := range uint64(testStores) {
		if s.members.Load().ranked(store)[0].address == s.config.Address {
			count++
		}
	}
	return count
}

func (w *world) awaitOneStreamEach() {
	w.Helper()
	w.await(func() bool { return w.connections.Load() == testStores })
}

func TestEachStoreSendsOnceAndEachServerGetsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.write(10)
	w.servers[0].Want(3, []region.Range{{Start: []byte("b"), End: []byte("c")}})
	w.follow()
	w.expect(w.servers[1:]...)
	w.await(func() bool { return w.servers[0].commits.Load() == 2*testStores })
	w.awaitOneStreamEach()
	w.expect(w.servers[1:]...)
	w.await(func() bool { return w.servers[0].commits.Load() == 3*testStores })
}

func TestAFailedRelayCostsNoEventAndGetsItsStoresBack(t *testing.T) {
	for name, trouble := range map[string]func(*server) *atomic.Bool{
		"cut off from the stores": func(s *server) *atomic.Bool { return &s.cut },
		"refused by them":         func(s *server) *atomic.Bool { return &s.dead },
		"frozen":                  func(s *server) *atomic.Bool { return &s.frozen },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3)
			w.follow()
			w.expect(w.servers...)
			w.awaitOneStreamEach()
			for _, s := range w.servers {
				relayed := s.firstChoices()
				trouble(s).Store(true)
				w.expect(w.servers...)
				for store := range uint64(testStores) {
					answer, err := s.Scan(t.Context(), store, []byte("x"), storewire.ReceiveAll)
					require.NoError(t, err)
					require.Equal(t, "x", string(answer))
				}
				trouble(s).Store(false)
				w.await(func() bool { return s.Status().RelayedStores == relayed && w.connections.Load() == testStores })
				w.expect(w.servers...)
			}
			w.servers[0].stop()
			w.expect(w.servers[1:]...)
			w.awaitOneStreamEach()
		})
	}
}

func TestAScanGoesThroughAnyServerThatCanDialItsStore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.follow()
	w.expect(w.servers...)
	w.servers[0].shutOut.Store(true)
	w.servers[1].shutOut.Store(true)
	for _, s := range w.servers {
		for store := range uint64(testStores) {
			w.await(func() bool {
				answer, err := s.Scan(t.Context(), store, []byte("x"), storewire.ReceiveAll)
				return err == nil && string(answer) == "x"
			})
		}
	}
}

func TestScansGoStraightAgainOnceTheirStoreAnswersThatWay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	s := w.servers[0]
	links := s.members.Load().links
	s.setPath(1, links[slices.IndexFunc(links, func(l *link) bool { return l.scans != nil })], false)
	s.shutOut.Store(true)
	_, err := s.Scan(t.Context(), 1, []byte("x"), storewire.ReceiveAll)
	require.NoError(t, err)
	require.Never(t, func() bool { return !s.detours() }, 2*timeouts.Default.Detour, time.Millisecond)
	s.shutOut.Store(false)
	w.await(func() bool { return s.detourUntil.Load() == 0 })
}

// relayedScan returns a long answer, a relay, and a scan for the one through the other.
func relayedScan(t *testing.T) ([]byte, *server, func(storewire.Receive) ([]byte, error)) {
	w, long := newWorld(t, 2), make([]byte, 32*storewire.PartBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(long)
	links := w.servers[0].members.Load().links
	via := links[slices.IndexFunc(links, func(l *link) bool { return l.scans != nil })]
	return long, w.servers[1], func(receive storewire.Receive) ([]byte, error) {
		return w.servers[0].scanThrough(t.Context(), via, 1, long, receive)
	}
}

func TestARelayedAnswerLeavesItsStoreOnlyAsItIsRead(t *testing.T) {
	t.Parallel()
	long, relay, scan := relayedScan(t)
	answer, err := scan(func(ctx context.Context, length int, body io.Reader) ([]byte, error) {
		time.Sleep(100 * time.Millisecond)
		require.Less(t, relay.answered.Load(), int64(len(long)/4))
		return storewire.ReceiveAll(ctx, length, body)
	})
	require.NoError(t, err)
	require.True(t, bytes.Equal(long, answer))
}

func TestARelayedAnswerThatBreaksOffIsJoinedToNoOther(t *testing.T) {
	t.Parallel()
	_, relay, scan := relayedScan(t)
	relay.breaks.Store(true)
	_, err := scan(storewire.ReceiveAll)
	require.ErrorIs(t, err, refusal.Unavailable)
}

func TestAServerWhoseLeaseHasLapsedRelaysNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.follow()
	w.expect(w.servers...)
	addresses := []string{w.servers[0].config.Address, w.servers[1].config.Address}
	for lapsed := range addresses {
		for _, s := range w.servers {
			s.SetServers(addresses, addresses[lapsed])
		}
		w.await(func() bool { return w.servers[lapsed].Status().RelayedStores == 0 })
		w.expect(w.servers...)
	}
}

func (s *server) followers() (all []*follower) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	for _, src := range s.hub.sources {
		src.mu.Lock()
		for _, stream := range src.streams {
			all = append(all, stream.followers...)
		}
		src.mu.Unlock()
	}
	return all
}

func TestAStalledServerDelaysNoOtherAndMissesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.follow()
	w.expect(w.servers...)
	stalled := w.servers[0]
	var followers []*follower
	for _, s := range w.servers {
		followers = append(followers, s.followers()...)
	}
	stalled.reading.Lock()
	// Each relay has about three times its queue for the stalled server.
	for range 40 {
		w.write(128 << 10)
		w.expect(w.servers[1:]...)
	}
	for _, f := range followers {
		f.peer.out.mu.Lock()
		queued := 0
		for _, chunk := range f.peer.out.chunks {
			queued += len(chunk)
		}
		f.peer.out.mu.Unlock()
		require.Less(t, queued, queueBytes/3+300<<10)
	}
	stalled.reading.Unlock()
	w.expect(w.servers...)
	w.awaitOneStreamEach()
}

func TestAScanNeverOvertakesTheFilterBeforeIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	s := w.servers[0]
	s.follow()
	w.expect(s)
	followed := s.followers()[0]
	w.await(func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.pathLocked(1).via != nil
	})
	for version := uint64(1); version < 50; version++ {
		s.Want(version, []region.Range{{Start: []byte("b")}})
		_, err := s.Scan(t.Context(), 1, []byte("x"), storewire.ReceiveAll)
		require.NoError(t, err)
		require.Equal(t, version, followed.peer.filter.Load().version)
	}
}

func TestAFollowEndsOnlyWhenEveryRelayHasLostTheStore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.follow()
	w.servers[0].dead.Store(true)
	w.servers[1].dead.Store(true)
	w.expect(w.servers...)
	_, err := w.servers[0].Scan(t.Context(), 1, nil, storewire.ReceiveAll)
	require.ErrorIs(t, err, refusal.Expired)
	w.servers[2].dead.Store(true)
	for range testStores {
		require.ErrorContains(t, <-w.servers[0].ended, "connection refused")
	}
}

func TestTheCallersRefusalEndsAFollow(t *testing.T) {
	t.Parallel()
	w, refused := newWorld(t, 1), errors.New("malformed")
	require.ErrorIs(t, w.servers[0].Follow(t.Context(), 1, storewire.Cursor{}, func(*storewire.Batch) error { return refused }), refused)
	w.await(func() bool { return w.connections.Load() == 0 })
}

func TestAnotherClustersServerIsNoRelay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	err := w.servers[0].connectRemote(t.Context(), newLink(w.serve(2).config.Address))
	require.ErrorIs(t, err, refusal.WrongCluster)
}

func TestAServerIsQuietOnlyForAsLongAsItHasBeen(t *testing.T) {
	w := newWorld(t, 2)
	hearer, frozen := w.servers[0], w.servers[1]
	frozen.frozen.Store(true)
	w.await(func() bool { return hearer.Quiet(frozen.config.Address, 2*timeouts.Default.Hedge) })
	require.False(t, hearer.Quiet(frozen.config.Address, time.Hour))
	frozen.frozen.Store(false)
	w.await(func() bool { return !hearer.Quiet(frozen.config.Address, 0) })
}
