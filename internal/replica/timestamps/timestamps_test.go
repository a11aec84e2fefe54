package timestamps_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/timestamps"
	"quarry.example/quarry/server/internal/replica/writing"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

type replica struct {
	*timestamps.Service
	node   *consensus.Node
	state  *state.Machine
	writes *writing.Service
	// beforeHearing, if set, can hold up each message from the others.
	beforeHearing atomic.Pointer[func()]
}

// ear is a connection to a replica.
type ear struct {
	net.Conn
	of *replica
}

func (e ear) Read(p []byte) (int, error) {
	n, err := e.Conn.Read(p)
	if hold := e.of.beforeHearing.Load(); hold != nil {
		(*hold)()
	}
	return n, err
}

// afar returns the other end of a connection whose messages arrive so much later.
func afar(conn net.Conn, delay time.Duration) net.Conn {
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(conn, near); _ = conn.Close() }()
	go func() {
		defer near.Close()
		turn := make(chan struct{})
		close(turn)
		for {
			message, mine, next := make([]byte, 4096), turn, make(chan struct{})
			n, err := conn.Read(message)
			if turn = next; err != nil {
				return
			}
			time.AfterFunc(delay, func() { <-mine; _, _ = near.Write(message[:n]); close(next) })
		}
	}()
	return far
}

// start returns three replicas, the leader first.
func start(t *testing.T, delay time.Duration) []*replica {
	addresses, replicas := []string{"a:1", "b:1", "c:1"}, []*replica{{}, {}, {}}
	dial := func(_ context.Context, _ uint64, address string) (net.Conn, error) {
		near, far := net.Pipe()
		to := replicas[slices.Index(addresses, address)]
		if delay > 0 {
			far = afar(far, delay)
		}
		go to.node.ServePeer(ear{far, to}, consensus.Caller{PassesFor: func(uint64, string) bool { return true }})
		return near, nil
	}
	logger := slog.New(slog.DiscardHandler)
	for _, r := range replicas {
		r.state = state.New(logger)
		writes := writing.New(r.state)
		node, err := consensus.Open(consensus.Config{Dir: t.TempDir(), Dial: dial, Logger: logger, NewestVersion: int(state.Newest)}, writes)
		require.NoError(t, err)
		writes.Bind(node)
		r.node, r.writes, r.Service = node, writes, timestamps.New(node, r.state, writes)
		var running sync.WaitGroup
		running.Go(func() { assert.NoError(t, node.Run(t.Context())) })
		t.Cleanup(func() { running.Wait(); r.state.Map.Close() })
	}
	require.NoError(t, replicas[0].node.Init(t.Context(), addresses))
	time.Sleep(5 * time.Second)
	leader, _, _ := replicas[0].node.Leader()
	replicas[0], replicas[leader-1] = replicas[leader-1], replicas[0]
	_, err := replicas[0].Allocate(t.Context(), 1) // The first entry puts the newest version in force.
	require.NoError(t, err)
	return replicas
}

// frame is the sender of one.
type frame struct {
	first uint64
	done  chan error
}

func (f *frame) Reply(_ framedserver.Ticket, body []byte, err error) {
	d := wire.Decode(body)
	f.first = d.Uint()
	f.done <- err
}

func (*frame) Flush() {}

func eachTransport(t *testing.T, test func(t *testing.T, replicas []*replica, ask func(*replica) (uint64, error))) {
	for name, ask := range map[string]func(*replica) (uint64, error){
		"calls": func(r *replica) (uint64, error) { return r.Allocate(context.Background(), 1) },
		"frames": func(r *replica) (uint64, error) {
			f := &frame{done: make(chan error, 1)}
			err := r.Start(poll.Main, wire.AppendUints(nil, 1), f, framedserver.Ticket{})
			if err == nil {
				err = <-f.done
			}
			return f.first, err
		},
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, start(t, 0), ask) }) })
	}
}

// No time passes before the old leader is asked, as if its clock had been frozen with it.
func TestAThawedLeaderHandsOutNoOlderTimestamp(t *testing.T) {
	eachTransport(t, func(t *testing.T, replicas []*replica, ask func(*replica) (uint64, error)) {
		old, next := replicas[0], replicas[1]
		before, err := ask(old)
		require.NoError(t, err)
		synctest.Wait()
		term, thaw := old.node.Status().Term, time.Now().Add(state.WindowLength/4)
		old.beforeHearing.Store(new(func() {
			if next.node.Status().Term > term {
				time.Sleep(time.Until(thaw))
			}
		}))
		go func() { _ = old.node.TransferLeadership(t.Context(), next.node.Status().ID) }()
		synctest.Wait()
		after, err := ask(next)
		require.NoError(t, err)
		require.Greater(t, after, before)

		_, _, leads := old.node.Leader()
		require.True(t, leads, "as far as it knows")
		require.NotZero(t, old.state.WindowLeft(wire.AppendUints(nil, 1), old.node.Stamp()))
		stale, err := ask(old)
		assert.ErrorIs(t, err, refusal.Unavailable, "it handed out %d after %d", stale, after)
		time.Sleep(time.Second)
	})
}

func TestTimestampsFollowTheClockAndFewNeedTheLog(t *testing.T) {
	eachTransport(t, func(t *testing.T, replicas []*replica, ask func(*replica) (uint64, error)) {
		const calls = 1000
		leader, last := replicas[0], uint64(0)
		position := leader.state.Map.Position()
		for range calls {
			ts, err := ask(leader)
			require.NoError(t, err)
			require.Greater(t, ts, last)
			require.WithinDuration(t, time.Now(), region.Timestamp(ts).Time(), 2*time.Millisecond)
			last = ts
			time.Sleep(time.Second / calls / 2)
		}
		require.Less(t, leader.state.Map.Position()-position, uint64(calls/20))
	})
}

// The replicas' monotonic clocks begin in the middle of a millisecond of the wall clock.
func TestAfterAWindowIsClosedTimestampsLeadByNoMoreThanItsLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(500 * time.Microsecond)
		leader := start(t, 0)[0]
		for range 50 {
			time.Sleep(state.WindowLength + 130*time.Microsecond)
			_, err := leader.Allocate(t.Context(), 1)
			require.NoError(t, err)
			ts, err := leader.writes.Allocate(t.Context(), state.AllocateTimestamps, 1)
			require.NoError(t, err)
			require.InDelta(t, state.WindowLength-time.Millisecond/2, time.Until(region.Timestamp(ts).Time()), float64(time.Millisecond/2))
		}
	})
}

func TestOnASlowNetworkACallWaitsForOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 6 * time.Millisecond
		leader := start(t, roundTrip/2)[0]
		_, err := leader.node.Barrier(t.Context())
		require.NoError(t, err)
		for range 30 {
			var pair sync.WaitGroup
			for range 2 {
				pair.Go(func() {
					began := time.Now()
					_, err := leader.Allocate(t.Context(), 1)
					assert.NoError(t, err)
					assert.LessOrEqual(t, time.Since(began), roundTrip+time.Millisecond)
				})
				time.Sleep(300 * time.Microsecond)
			}
			pair.Wait()
		}
	})
}
