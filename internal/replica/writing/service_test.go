package writing

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestAWriteToALeaderThatHasStoppedIsAnswered(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := New(state.New(slog.New(slog.DiscardHandler)))
	defer s.state.Map.Close()
	dial := func(context.Context, uint64, string) (net.Conn, error) {
		near, far := net.Pipe()
		go s.node.ServePeer(far, consensus.Caller{PassesFor: func(uint64, string) bool { return true }})
		return near, nil
	}
	node, err := consensus.Open(consensus.Config{Dir: t.TempDir(), Dial: dial, Logger: slog.New(slog.DiscardHandler), NewestVersion: int(state.Newest)}, s)
	require.NoError(t, err)
	s.Bind(node)
	running, stop := context.WithCancel(ctx)
	stopped := make(chan error)
	go func() { stopped <- node.Run(running) }()
	require.NoError(t, node.Init(ctx, []string{"alone:1"}))
	require.Eventually(t, func() bool { return node.Phase() == consensus.Serving }, time.Minute, time.Millisecond)
	stop()
	require.NoError(t, <-stopped)

	for _, payload := range [][]byte{nil, make([]byte, 2*shortCommandBytes)} {
		_, err = s.Write(ctx, state.RegisterStore, payload)
		require.ErrorContains(t, err, consensus.ErrStopped.Error())
		require.True(t, refusal.Retryable(err))
	}
}
