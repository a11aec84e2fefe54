package consensus

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus/core"
)

// untimed is a socket whose writes outlast any stall of the machine.
type untimed struct{ *poll.Socket }

func (untimed) SetWriteDeadline(time.Time) error { return nil }

func TestAPeerThatStopsReadingHoldsUpNoSenderAndGetsAllThatWasKeptInOrder(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	defer far.Close()

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	l, peer := &link{wake: wake.NewSignal()}, newPeerConn(ctx, untimed{&poll.Socket{TCPConn: near.(*net.TCPConn)}})
	running.Go(func() { _ = l.stream(ctx, peer, func(*peerConn) error { <-ctx.Done(); return ctx.Err() }) })
	entries := []*pb.Entry{{Data: make([]byte, directBytes/2)}}
	send := func(index uint64) bool {
		defer l.flush()
		return l.enqueue(core.Message{Raft: &pb.Message{Index: &index, Entries: entries}})
	}
	for !send(0) {
		time.Sleep(time.Millisecond)
	}
	kept := []uint64{0}
	const offered = 16 * maxQueuedBytes / (directBytes / 2)
	for index := uint64(1); index < offered; index++ {
		if send(index) {
			kept = append(kept, index)
		}
	}
	require.Less(t, len(kept), offered/2)

	reader := wire.NewFrameReader(far)
	for _, index := range kept {
		frame, err := reader.One()
		require.NoError(t, err)
		m, err := decodeMessage(frame)
		require.NoError(t, err)
		require.Equal(t, index, m.Raft.GetIndex())
	}
}
