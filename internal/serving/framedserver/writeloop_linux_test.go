package framedserver

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/serving/port"
)

// pinged answers pings at once, and no report.
type pinged struct {
	holder
	conn   *Conn
	answer []byte
	// mostOwed is the most that it has found unwritten.
	mostOwed atomic.Int64
}

func (p *pinged) Handle(ctx context.Context, frame wire.Frame, ticket Ticket) error {
	if frame.Op == wire.OpStatus {
		p.mostOwed.Store(max(p.mostOwed.Load(), p.conn.owed.Load()))
		p.conn.Reply(ticket, p.answer, nil)
	}
	return p.holder.Handle(ctx, frame, ticket)
}

// gatedWrites writes only while its gate is open, which is when that channel is closed.
type gatedWrites struct {
	net.Conn
	gate chan struct{}
}

func (g gatedWrites) Write(p []byte) (int, error) {
	<-g.gate
	return g.Conn.Write(p)
}

// dialStore returns a connection that has carried a report, and the handler at its other end.
func dialStore(t *testing.T, intake *Intake, answerBytes int, gate chan struct{}) (*framed.Conn, *pinged) {
	server, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	handler := &pinged{holder: make(holder, 1<<12), answer: make([]byte, answerBytes)}
	server.Handle(wire.Protocol, func(ctx context.Context, accepted net.Conn) {
		if conn, err := NewConn(ctx, accepted, intake, poll.Background, func(int) {}); err == nil {
			conn.conn, handler.conn = gatedWrites{accepted, gate}, conn
			conn.Serve(ctx, handler)
		}
	})
	go server.Serve(t.Context())
	client := framed.Dial(t.Context(), framed.Target{Address: server.Address()}, framed.Options{})
	client.Send(wire.OpReport, nil, make(counter, 1))
	<-handler.holder
	return client, handler
}

func openGate() chan struct{} {
	gate := make(chan struct{})
	close(gate)
	return gate
}

// A connection gets no other turn until its last has ended, so a write in that turn would keep its next report unread.
func TestAStoresReportIsReadWhileTheAnswerToItsPingIsBeingWritten(t *testing.T) {
	gate, answers := make(chan struct{}), make(counter, 1)
	client, handler := dialStore(t, NewIntake(poll.Main), 0, gate)
	client.Send(wire.OpStatus, nil, answers)
	<-handler.holder
	require.Eventually(t, func() bool { return handler.conn.owed.Load() == 0 }, time.Minute, time.Millisecond, "the write begins")
	client.Send(wire.OpReport, nil, make(counter, 1))
	require.Eventually(t, func() bool { return len(handler.holder) == 1 }, time.Minute, time.Millisecond)
	close(gate)
	<-answers
}

func TestAStoreThatPingsWithoutPauseIsOwedLittleAndGetsEveryAnswer(t *testing.T) {
	const pings, answerBytes = 1000, 4 << 10
	answers := make(counter, pings)
	client, handler := dialStore(t, NewIntake(poll.Main), answerBytes, openGate())
	for range pings - 1 {
		_, err := client.Queue(wire.OpStatus, nil, answers)
		require.NoError(t, err)
	}
	client.Send(wire.OpStatus, nil, answers)
	for range pings {
		<-answers
	}
	require.LessOrEqual(t, handler.mostOwed.Load(), int64(asideBytes))
}

func TestWritersAreDividedEvenlyAmongTheLoops(t *testing.T) {
	second := poll.Main.Sibling()
	intake, writers := NewIntake(poll.Main, second), map[*poll.Loop]int{}
	for range 6 {
		_, handler := dialStore(t, intake, 0, openGate())
		writers[handler.conn.Loop()]++
	}
	require.Equal(t, []int{3, 3}, []int{writers[poll.Main], writers[second]})
}
