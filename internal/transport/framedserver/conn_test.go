package framedserver

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/transport/port"
)

// holder answers nothing by itself.
type holder chan Ticket

func (holder) AwaitRoom(context.Context, wire.Op, int) (func(), error) { return func() {}, nil }

func (h holder) Handle(_ context.Context, _ wire.Frame, ticket Ticket) error {
	h <- ticket
	return nil
}

type counter chan struct{}

func (c counter) Answered(*framed.Conn, []byte, error) { c <- struct{}{} }

func TestAConnectionIsReadOnlyAsFarAsItsCreditAndLosesNothing(t *testing.T) {
	const requests = 3000
	for op, length := range map[wire.Op]int{wire.OpLookup: 100, wire.OpReport: 2000, wire.OpScan: 2 * BriefBytes} {
		server, err := port.Listen("127.0.0.1:0", nil)
		require.NoError(t, err)
		held, conns := make(holder, requests), make(chan *Conn, 1)
		server.Handle(wire.Protocol, func(ctx context.Context, accepted net.Conn) {
			if conn, err := NewConn(ctx, accepted, NewIntake(), poll.Background, func(int) {}); err == nil {
				conns <- conn
				conn.Serve(ctx, held)
			}
		})
		go server.Serve(t.Context())
		client, answers := framed.Dial(t.Context(), framed.Target{Address: server.Address()}, framed.Options{}), make(counter, requests)
		for range requests {
			client.Send(op, make([]byte, length), answers)
		}

		conn, first := <-conns, <-held
		fit := int(clientCredit[first.kind]/int64(first.weight)) + 1
		require.Eventually(t, func() bool { return 1+len(held) >= fit }, time.Minute, time.Millisecond)
		time.Sleep(20 * time.Millisecond)
		require.Equal(t, fit, 1+len(held))
		for i, ticket := 1, first; i <= requests; i++ {
			require.EqualValues(t, i, ticket.ID)
			conn.Reply(ticket, nil, nil)
			conn.Flush()
			<-answers
			if i < requests {
				ticket = <-held
			}
		}
	}
}
