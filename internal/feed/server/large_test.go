package server_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

func TestStreamsThatPauseInLongValuesOutlastTheLog(t *testing.T) {
	w := newWorld(t)
	streams, last := w.pauseInLongValues()
	for f, stream := range streams {
		require.NoError(t, f.readFrom(stream, func() bool { return f.resolved >= last }))
		f.expect(last)
	}
}

func TestAStreamThatExpiresInALongValueEndsAlone(t *testing.T) {
	w := newWorld(t)
	streams, last := w.pauseInLongValues()
	w.mu.Lock()
	w.discarded = last
	w.mu.Unlock()
	for f, stream := range streams {
		err := f.readFrom(stream, func() bool { return f.resolved >= last })
		require.Contains(t, []codes.Code{codes.OutOfRange, codes.Internal}, status.Code(err), err)
	}
}

// pauseInLongValues returns streams of one connection, once the log has dropped the values that they stopped in.
func (w *world) pauseInLongValues() (map[*follower]quarryv1.FeedService_SubscribeClient, region.Timestamp) {
	t := w.t
	w.memoryBytes = 512 << 20
	s := w.serve(changelog.Limits{MemoryBytes: 32 << 20, DiskBytes: 1})
	s.captureThrough(w.write(1, 1, 1))
	conn, err := dial.GRPC(s.address, nil, security.Feed, grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })

	// The server can keep only two of the values for them. In history, each comes after another change.
	streams := map[*follower]quarryv1.FeedService_SubscribeClient{}
	for i := range 4 {
		f := w.anywhere(keys(2*i, 2*i+2), w.last())
		w.begin(key(2*i+1), 8<<20)()
		s.awaitResolved(w.last())
		streams[f], err = quarryv1.NewFeedServiceClient(conn).Subscribe(w.ctx, &quarryv1.SubscribeRequest{Range: wire.RangeToProto(f.keys), After: uint64(f.after)}, grpc.WaitForReady(true))
		require.NoError(t, err)
		w.await("the stream to stall", func() bool {
			lag, err := s.Lag(w.ctx, &quarryv1.LagRequest{Range: wire.RangeToProto(f.keys)})
			return err == nil && len(lag.GetSubscribers()) == 1 && lag.GetSubscribers()[0].GetState() == "not reading fast enough"
		})
		w.begin(key(2*i), 10)()
	}
	last := w.last()
	for s.status().GetLogAfter() < uint64(last) {
		w.begin(key(100), 8<<20)()
	}
	runtime.GC()
	return streams, last
}
