package replica

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

type outcomes chan error

func (o outcomes) Answered(_ *framed.Conn, _ []byte, err error) { o <- err }

func TestAConnectionHasOnlyAFewCallsOpen(t *testing.T) {
	s, err := Open(Config{Dir: t.TempDir() + "/data", Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	released := make(chan struct{})
	s.framed[wire.OpReportStore].call = func(ctx context.Context, _ []byte) (proto.Message, error) {
		select {
		case <-released:
		case <-ctx.Done():
		}
		return new(quarryv1.ReportStoreResponse), nil
	}
	stopped := make(chan error)
	go func() { stopped <- s.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })

	const sent = 4 * mostCalls
	conn, answers := framed.Dial(t.Context(), framed.Target{Address: s.Address()}, framed.Options{}), make(outcomes, sent)
	for range sent {
		conn.Send(wire.OpReportStore, nil, answers)
	}
	for range sent - mostCalls {
		require.ErrorIs(t, <-answers, refusal.Overloaded)
	}
	close(released)
	for range mostCalls {
		require.NoError(t, <-answers)
	}
	conn.Send(wire.OpReportStore, nil, answers)
	require.NoError(t, <-answers)
}
