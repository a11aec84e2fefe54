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
	"quarry.example/quarry/server/internal/serving/port"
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

// serveTo returns both ends of a connection whose requests are held.
func serveTo(t *testing.T, held holder) (*framed.Conn, <-chan *Conn) {
	server, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	conns := make(chan *Conn, 1)
	server.Handle(wire.Protocol, func(ctx context.Context, accepted net.Conn) {
		if conn, err := NewConn(ctx, accepted, NewIntake(poll.Main), poll.Background, func(int) {}); err == nil {
			conns <- conn
			conn.Serve(ctx, held)
		}
	})
	go server.Serve(t.Context())
	return framed.Dial(t.Context(), framed.Target{Address: server.Address()}, framed.Options{}), conns
}

func TestAConnectionIsReadOnlyAsFarAsItsCreditAndLosesNothing(t *testing.T) {
	const requests = 3000
	for op, length := range map[wire.Op]int{wire.OpLookup: 100, wire.OpReport: 2000, wire.OpScan: 2 * BriefBytes} {
		held, answers := make(holder, requests), make(counter, requests)
		client, conns := serveTo(t, held)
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

func TestALongReportLeavesAllocationsAndPingsToBeRead(t *testing.T) {
	held := make(holder, 4)
	client, _ := serveTo(t, held)
	client.Send(wire.OpReport, make([]byte, 2*StoreBytes), make(counter, 1))
	for _, op := range []wire.Op{wire.OpTimestamps, wire.OpIDs, wire.OpStatus} {
		client.Send(op, nil, make(counter, 1))
	}
	require.Eventually(t, func() bool { return len(held) == cap(held) }, 20*time.Second, time.Millisecond)
}
