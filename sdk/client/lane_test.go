package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// laggingReplica answers probes, but refuses every size query until it has caught up.
type laggingReplica struct {
	caughtUp        atomic.Bool
	probes, refused atomic.Int64
	// mute makes it leave queries unanswered, and count them in ignored. Each answer otherwise takes delay.
	mute           atomic.Bool
	ignored, delay atomic.Int64
}

func (r *laggingReplica) serve(conn net.Conn) {
	defer conn.Close()
	status, _ := proto.Marshal(&quarryv1.StatusResponse{Id: 1, Leader: 1, ClusterId: 1, Serving: true})
	_, err := io.ReadFull(conn, make([]byte, len(wire.Protocol)))
	for reader := wire.NewFrameReader(conn); err == nil; {
		var frames []wire.Frame
		var out []byte
		frames, err = reader.Next()
		for _, frame := range frames {
			switch {
			case frame.Op == wire.OpHello:
			case frame.Op == wire.OpStatus:
				r.probes.Add(1)
				out = wire.AppendFrame(out, frame.ID, wire.OpDone, status)
			case r.mute.Load():
				r.ignored.Add(1)
			case r.caughtUp.Load():
				time.Sleep(time.Duration(r.delay.Load()))
				out = wire.AppendFrame(out, frame.ID, wire.OpDone, wire.AppendSize(nil, region.Size{}))
			default:
				r.refused.Add(1)
				out = wire.AppendRefusal(out, frame.ID, refusal.Overloaded.Because("behind"))
			}
		}
		_, _ = conn.Write(out) // The next read fails too.
	}
}

func startLaggingReplica(t *testing.T, timeout time.Duration) (*laggingReplica, *client.Client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	replica := new(laggingReplica)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go replica.serve(conn)
		}
	}()
	c, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, Timeout: timeout})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return replica, c
}

func askSizes(t *testing.T, c *client.Client, calls int) <-chan error {
	outcomes := make(chan error, calls)
	for range calls {
		c.SizeFunc(t.Context(), region.Range{}, func(_ region.Size, err error) { outcomes <- err })
	}
	return outcomes
}

func TestWaitingCallsAreNotAllRetriedWhileRetriesFail(t *testing.T) {
	const calls, rounds = 2000, 20
	replica, c := startLaggingReplica(t, time.Minute)
	outcomes := askSizes(t, c, calls)
	require.Eventually(t, func() bool { return replica.probes.Load() >= rounds }, time.Minute, time.Millisecond)
	replica.caughtUp.Store(true)
	for range calls {
		require.NoError(t, <-outcomes)
	}
	require.Less(t, replica.refused.Load(), int64(2*calls))
}

func TestWaitingCallsFailAtTheirDeadlineThoughTheyAreNotRetried(t *testing.T) {
	const calls = 10_000
	_, c := startLaggingReplica(t, time.Second)
	outcomes := askSizes(t, c, calls)
	for range calls {
		require.ErrorIs(t, <-outcomes, client.ErrOverloaded)
	}
}

func TestUnansweredCallsEndInTimeAndMostAreNeverSent(t *testing.T) {
	const calls = 10_000
	replica, c := startLaggingReplica(t, 300*time.Millisecond)
	replica.mute.Store(true)
	outcomes := askSizes(t, c, calls)
	for range calls {
		require.ErrorIs(t, <-outcomes, context.DeadlineExceeded)
	}
	require.LessOrEqual(t, replica.ignored.Load(), int64(wire.ReadWindow/wire.ReadWeight(0)))
}

func TestCancellingEndsACallThatHasBeenSent(t *testing.T) {
	replica, c := startLaggingReplica(t, time.Hour)
	replica.mute.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	outcome := make(chan error, 1)
	c.SizeFunc(ctx, region.Range{}, func(_ region.Size, err error) { outcome <- err })
	require.Eventually(t, func() bool { return replica.ignored.Load() > 0 }, time.Minute, time.Millisecond)
	cancel()
	require.ErrorIs(t, <-outcome, context.Canceled)
	require.EqualValues(t, 1, replica.ignored.Load())
}

func TestAClientThatAsksTooFastRefusesItsOwnExcess(t *testing.T) {
	const calls = 60_000
	replica, c := startLaggingReplica(t, time.Hour)
	replica.caughtUp.Store(true)
	replica.delay.Store(int64(50 * time.Microsecond))
	outcomes, answered := askSizes(t, c, calls), 0
	for range calls {
		if err := <-outcomes; !errors.Is(err, client.ErrOverloaded) {
			require.NoError(t, err)
			answered++
		}
	}
	require.Positive(t, answered)
	require.Less(t, answered, calls)
	require.NoError(t, <-askSizes(t, c, 1))
}
