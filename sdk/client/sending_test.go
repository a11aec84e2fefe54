package client_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// heldRequest is a request that a replica answers only when the test says so.
type heldRequest struct {
	op      wire.Op
	reports int
	first   uint64
	conn    net.Conn
	id      uint32
}

func (r heldRequest) answer(t *testing.T) {
	body := wire.AppendUints(nil, 7)
	if r.op == wire.OpSize {
		body = wire.AppendSize(nil, region.Size{})
	}
	_, err := r.conn.Write(wire.AppendFrame(nil, r.id, wire.OpDone, body))
	require.NoError(t, err)
}

type heldRequests chan heldRequest

func (held heldRequests) serve(conn net.Conn) {
	defer conn.Close()
	status, _ := proto.Marshal(&quarryv1.StatusResponse{Id: 1, Leader: 1, ClusterId: 1, Serving: true})
	_, err := io.ReadFull(conn, make([]byte, len(wire.Protocol)))
	for reader := wire.NewFrameReader(conn); err == nil; {
		var frame wire.Frame
		frame, err = reader.One()
		var batch wire.ReportBatch
		switch frame.Op {
		case wire.OpStatus:
			if len(frame.Body) == 0 {
				_, _ = conn.Write(wire.AppendFrame(nil, frame.ID, wire.OpDone, status))
			}
		case wire.OpReport:
			_ = batch.Decode(frame.Body) // The count would be wrong.
			fallthrough
		case wire.OpSize, wire.OpTimestamps:
			request := heldRequest{op: frame.Op, reports: len(batch.Reports), conn: conn, id: frame.ID}
			if request.reports > 0 {
				request.first = batch.Reports[0].ID
			}
			held <- request
		default:
		}
	}
}

// requireNone allows a request that was wrongly sent some time to arrive, and less than would cause a ping.
func (held heldRequests) requireNone(t *testing.T) {
	time.Sleep(20 * time.Millisecond)
	require.Empty(t, held)
}

func startHoldingReplica(t *testing.T) (heldRequests, *client.Client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	held := make(heldRequests, 1000)
	go func() {
		// One at a time: a client leaves a connection that is slow if a second one is answered.
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			held.serve(conn)
		}
	}()
	c, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return held, c
}

func TestReportsThatFallDueWhileAMessageIsUnansweredShareTheNextUnlessTheyFillOne(t *testing.T) {
	held, c := startHoldingReplica(t)
	answered := make(chan struct{}, 10)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) { answered <- struct{}{} }})
	var id uint64
	report := func(count int) {
		for range count {
			id++
			require.NoError(t, reporter.Heartbeat(&region.Report{Region: region.Region{
				ID: id, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1},
			}}, id))
			reporter.Flush()
		}
	}
	report(1)
	(<-held).answer(t)
	<-answered // Until then one message tests the way.
	report(1)
	first := <-held
	require.Equal(t, 1, first.reports)
	report(wire.WholeBatchReports + 5)
	full := <-held
	require.Equal(t, wire.WholeBatchReports, full.reports)
	first.answer(t)
	held.requireNone(t)
	full.answer(t)
	last := <-held
	require.Equal(t, 5, last.reports)

	stamped := make(chan region.Timestamp)
	go func() {
		timestamp, _ := c.Timestamp(t.Context())
		stamped <- timestamp
	}()
	last.answer(t)
	asked := <-held
	require.Equal(t, wire.OpTimestamps, asked.op)
	require.Equal(t, last.conn, asked.conn, "a store has one connection")
	asked.answer(t)
	require.EqualValues(t, 7, <-stamped)
}

func TestPipelinedReadsWaitForTheLastMessageAndCallersThatWaitDoNot(t *testing.T) {
	held, c := startHoldingReplica(t)
	outcomes := askSizes(t, c, 1)
	(<-held).answer(t)
	require.NoError(t, <-outcomes)

	askSizes(t, c, 1)
	first := <-held
	askSizes(t, c, 10)
	held.requireNone(t)
	first.answer(t)
	for range 10 {
		<-held
	}
	go func() { _, _ = c.Size(t.Context(), region.Range{}) }()
	require.Equal(t, wire.OpSize, (<-held).op)
}

func TestMessagesLeaveInOrderWhoeverFlushes(t *testing.T) {
	const messages = 500
	held, c := startHoldingReplica(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	reporter := c.NewReporter(client.ReporterConfig{MaxPending: messages * wire.WholeBatchReports})
	for id := range uint64(messages * wire.WholeBatchReports) {
		require.NoError(t, reporter.Heartbeat(&region.Report{Region: region.Region{ID: id + 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}, 0))
	}
	for range 4 {
		go func() {
			for ctx.Err() == nil {
				reporter.Flush()
			}
		}()
	}
	for next := uint64(1); next <= messages*wire.WholeBatchReports; {
		request := <-held
		require.Equal(t, next, request.first)
		next += uint64(request.reports)
		request.answer(t)
	}
}

func TestBehindALateMessageOnlyAnAnnouncementIsSent(t *testing.T) {
	held, c := startHoldingReplica(t)
	answered := make(chan struct{}, 10)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) { answered <- struct{}{} }})
	report := func(id uint64) region.Report {
		return region.Report{Region: region.Region{ID: id, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}
	}
	began := time.Now()
	require.NoError(t, reporter.Heartbeat(new(report(1)), 0))
	(<-held).answer(t)
	<-answered
	quickest := time.Since(began)
	require.NoError(t, reporter.Heartbeat(new(report(2)), 0))
	<-held
	time.Sleep(quickest + 51*time.Millisecond)
	for id := range uint64(3 * wire.WholeBatchReports) {
		require.NoError(t, reporter.Heartbeat(new(report(10+id)), 0))
	}
	require.NoError(t, reporter.Announce([]region.Report{report(3)}, 0))
	next := <-held
	require.Equal(t, []any{1, uint64(3)}, []any{next.reports, next.first})
}

func TestAnAnnouncementWaitsForAHeartbeatThatItMustNotPass(t *testing.T) {
	heartbeat := region.Report{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}
	unmeasured, uncounted := heartbeat, heartbeat
	unmeasured.Counter, unmeasured.Unmeasured, uncounted.Bytes = 1, true, 200
	for name, announcement := range map[string]region.Report{"its size would be lost": unmeasured, "the last to arrive is saved": uncounted} {
		t.Run(name, func(t *testing.T) {
			held, c := startHoldingReplica(t)
			answered := make(chan struct{}, 10)
			reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) { answered <- struct{}{} }})
			require.NoError(t, reporter.Heartbeat(&heartbeat, 0))
			(<-held).answer(t)
			<-answered // Until then one message tests the way.
			require.NoError(t, reporter.Heartbeat(&heartbeat, 0))
			first := <-held
			require.NoError(t, reporter.Announce([]region.Report{announcement}, 0))
			held.requireNone(t)
			first.answer(t)
			require.Equal(t, 1, (<-held).reports)
		})
	}
}
