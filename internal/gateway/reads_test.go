package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/port"
)

// The replica answers with the address of the connection, but never finishes its answer to one lookup.
func TestAReportIsAnsweredInTheMiddleOfALookupsAnswer(t *testing.T) {
	short, endless := wire.AppendQuery(nil, region.Query{By: region.ByID, ID: 1}), wire.AppendQuery(nil, region.Query{By: region.ByID, ID: 2})
	replica, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	begun := make(chan net.Conn, 1)
	replica.Handle(wire.Protocol, func(_ context.Context, conn net.Conn) {
		reader := wire.NewFrameReader(conn)
		for frames, err := reader.Next(); err == nil; frames, err = reader.Next() {
			for _, frame := range frames {
				body := []byte(conn.RemoteAddr().String())
				if frame.Op == wire.OpGateway {
					body, _ = proto.Marshal(&quarryv1.StatusResponse{ClusterId: 7, Id: 1, Members: []*quarryv1.Member{{Id: 1, Address: replica.Address()}}})
				}
				answer := wire.AppendFrame(nil, frame.ID, wire.OpDone, body)
				if frame.Op == wire.OpLookup && string(frame.Body) == string(endless) {
					_, _ = conn.Write(answer[:len(answer)-1])
					begun <- conn
					_, _ = io.Copy(io.Discard, conn)
					return
				}
				_, _ = conn.Write(answer)
			}
		}
	})
	server, err := Listen(Config{Endpoints: []string{replica.Address()}, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { replica.Serve(t.Context()) })
	running.Go(func() { _ = server.Run(t.Context()) })
	require.Eventually(t, func() bool { return server.Stats().Replicas == 1 }, time.Minute, time.Millisecond)

	var batch wire.ReportEncoder
	batch.Add(&region.Report{Seen: 1, Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}, false)
	target := framed.Target{ID: 1, ClusterID: 7, Gateway: server.Address()}
	store, router := framed.Dial(t.Context(), target, framed.Options{}), framed.Dial(t.Context(), target, framed.Options{})
	way := func(from *framed.Conn, op wire.Op, body []byte) string {
		answer, err := from.CallWithin(t.Context(), op, body)
		require.NoError(t, err)
		return string(answer)
	}
	reports := way(store, wire.OpReport, batch.Buf)
	// The second round shows that a lost connection is replaced.
	for range 2 {
		for began := time.Now(); way(router, wire.OpLookup, short) == reports; time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(began), time.Minute, "lookups share the reports' connection")
		}
		require.Equal(t, way(router, wire.OpLookup, short), way(router, wire.OpStatus, nil))
		require.NotEqual(t, reports, way(store, wire.OpLookup, short))
		failed := make(chan error, 1)
		running.Go(func() {
			_, err := router.CallWithin(t.Context(), wire.OpLookup, endless)
			failed <- err
		})
		stuck := <-begun
		require.Equal(t, reports, way(store, wire.OpReport, batch.Buf))
		require.Equal(t, reports, way(store, wire.OpStatus, nil))
		require.NoError(t, stuck.Close())
		require.ErrorIs(t, <-failed, refusal.Unavailable)
	}
}
