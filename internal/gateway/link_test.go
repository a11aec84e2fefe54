package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// mostRequests is how many writes, or lookups, a link may have unanswered.
const mostRequests = 16 << 10

// answers collects the outcomes of requests.
type answers chan error

func (a answers) Reply(_ framedserver.Ticket, _ []byte, err error) { a <- err }

func (answers) Flush() {}

// silentLink returns a link to a replica that never answers.
func silentLink(t *testing.T) (*link, net.Listener) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = silent.Close() })
	return dialLink(t.Context(), silent.Addr().String(), Config{}), silent
}

// forward sends a request of about this length, on a new client connection of the store's.
func forward(ctx context.Context, l *link, op wire.Op, store uint64, length int, to framedserver.Replier) {
	c := &session{server: &Server{replicas: newReplicas(context.Background(), Config{})}, conn: new(framedserver.Conn), link: l}
	c.conn.Caller, c.conn.Intake = security.Unchecked(), framedserver.NewIntake(poll.Main)
	var encoder wire.ReportEncoder
	encoder.Add(&region.Report{Seen: 1, Region: region.Region{Leader: store, Range: region.Range{Start: make([]byte, length)}}}, false)
	c.forward(ctx, wire.Frame{Op: op, Body: encoder.Buf}, to, framedserver.Ticket{})
}

func TestALinkRefusesItsHeaviestUsersFirstAndAnswersAllWhenItFails(t *testing.T) {
	l, _ := silentLink(t)
	to, accepted := make(answers, 2*mostRequests), 0
	fill := func(op wire.Op, length int, store func() uint64) (count int) {
		for forward(t.Context(), l, op, store(), length, to); len(to) == 0; count++ {
			forward(t.Context(), l, op, store(), length, to)
		}
		require.ErrorIs(t, <-to, refusal.Overloaded)
		accepted += count
		return count
	}
	require.InDelta(t, framedserver.StoreBytes>>17, fill(wire.OpReport, 128<<10, func() uint64 { return 1 }), 1)
	require.Equal(t, mostRequests, fill(wire.OpLookup, 1, func() uint64 { return 0 }))
	for store := uint64(200); l.shared <= linkBytes/2; store++ {
		fill(wire.OpReport, 128<<10, func() uint64 { return store })
	}
	require.InDelta(t, lightBytes/requestBytes, fill(wire.OpReport, 1, func() uint64 { return 2 }), 2)
	next := uint64(1000)
	require.Greater(t, fill(wire.OpReport, 1, func() uint64 { next++; return next }), 7000)
	require.LessOrEqual(t, accepted, 2*mostRequests)

	l.conn.Fail(refusal.Unavailable.Because("gone"))
	for range accepted {
		require.ErrorIs(t, <-to, refusal.Unavailable)
	}
	require.Zero(t, l.shared+l.lookups+l.lookupBytes)
	require.Empty(t, l.stores)
}

func TestTheLongestMessageHasItsOwnConnectionAndRoom(t *testing.T) {
	l, replica := silentLink(t)
	to := make(answers, 2)
	shared, err := replica.Accept()
	require.NoError(t, err)
	defer shared.Close()
	go forward(t.Context(), l, wire.OpReport, 1, wire.MaxBatchBytes-100, to)
	own, err := replica.Accept()
	require.NoError(t, err)

	forward(t.Context(), l, wire.OpReport, 2, 64<<10, to)
	require.Empty(t, to)
	forward(t.Context(), l, wire.OpReport, 1, 10, to)
	require.ErrorIs(t, <-to, refusal.Overloaded)
	require.NoError(t, own.Close())
	require.ErrorIs(t, <-to, refusal.Unavailable)
}

// gatedStore's answers are written only once its gate is closed.
type gatedStore struct {
	answers
	writing, gate chan struct{}
}

func (g gatedStore) Flush() {
	g.writing <- struct{}{}
	<-g.gate
}

// A link gets no other turn until its last has ended, so a write in that turn would keep its next answer unread.
func TestALinkIsReadWhileAStoresAnswerIsBeingWritten(t *testing.T) {
	for _, op := range []wire.Op{wire.OpReport, wire.OpStatus} {
		for _, outcome := range []wire.Op{wire.OpDone, wire.OpRefused} {
			l, listener := silentLink(t)
			replica, err := listener.Accept()
			require.NoError(t, err)
			_, err = io.ReadFull(replica, make([]byte, len(wire.Protocol)))
			require.NoError(t, err)
			requests := wire.NewFrameReader(replica)
			exchange := func(to framedserver.Replier) {
				forward(t.Context(), l, op, 1, 1, to)
				request, err := requests.One()
				for err == nil && request.Op != op {
					request, err = requests.One()
				}
				require.NoError(t, err)
				_, err = replica.Write(wire.AppendFrame(nil, request.ID, outcome, wire.RefusalBody(refusal.Unavailable.Because("not now"))))
				require.NoError(t, err)
			}
			slow, next := gatedStore{make(answers, 1), make(chan struct{}), make(chan struct{})}, make(answers, 1)
			exchange(slow)
			<-slow.writing
			exchange(next)
			require.Eventually(t, func() bool { return len(next) == 1 }, time.Minute, time.Millisecond)
			close(slow.gate)
			require.NoError(t, replica.Close())
		}
	}
}

func TestRequestsWaitForTheLastMessagesAnswerUnlessTheyFillOne(t *testing.T) {
	l, _ := silentLink(t)
	l.overdue = poll.Main.NewTimer(func() {})
	awaitMessages := func(count uint64) {
		require.Eventually(t, func() bool { return l.conn.Written() == count }, time.Minute, time.Millisecond)
	}
	awaitMessages(1) // The hello.
	forward(t.Context(), l, wire.OpReport, 1, 1, make(answers, 1))
	awaitMessages(2)
	for range fullMessage {
		l.write()
		require.EqualValues(t, 2, l.conn.Written())
		forward(t.Context(), l, wire.OpReport, 1, 1, make(answers, 1))
	}
	awaitMessages(3)
}

func TestAFewGatewaysHardlyWaitForAnswersAndManyDo(t *testing.T) {
	apart := func(count int) (addresses []string) {
		for i := range count {
			addresses = append(addresses, fmt.Sprintf("10.0.0.%d:7300", i))
		}
		return addresses
	}
	require.Equal(t, time.Millisecond, patienceOf("10.0.1.1:7100", apart(4)))
	require.Equal(t, slowAnswer, patienceOf("10.0.1.1:7100", apart(48)))
	require.Equal(t, slowAnswer, patienceOf("10.0.1.1:7100", nil))
	require.Equal(t, slowAnswer, patienceOf("10.0.1.1:7100", []string{"127.0.0.1:7300"}), "every client's machine may have one")
	require.Equal(t, patiencePerGateway, patienceOf("127.0.0.1:7100", []string{"127.0.0.1:7300"}))
}

func TestARequestFollowsAnUnansweredOneOnlyOnceTheLinksPatienceEnds(t *testing.T) {
	for patience, messages := range map[time.Duration]uint64{time.Microsecond: 3, time.Hour: 2} {
		l, _ := silentLink(t)
		l.patience.Store(int64(patience))
		require.Eventually(t, func() bool { return l.conn.Written() == 1 }, time.Minute, time.Millisecond) // The hello.
		for range 2 {
			forward(t.Context(), l, wire.OpReport, 1, 1, make(answers, 1))
			require.Eventually(t, func() bool { return l.conn.Written() > 1 }, time.Minute, time.Millisecond)
		}
		time.Sleep(2 * slowAnswer)
		require.Eventually(t, func() bool { return l.conn.Written() == messages }, time.Minute, time.Millisecond)
	}
}
