package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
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

// Each connection to the balancer reaches the next member, of which only the first leads.
func TestALongSplitIsSavedThoughNewConnectionsGoAstray(t *testing.T) {
	balancer, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	var members atomic.Uint64
	balancer.Handle(wire.Protocol, func(_ context.Context, conn net.Conn) {
		member, reader := members.Add(1), wire.NewFrameReader(conn)
		for frames, err := reader.Next(); err == nil; frames, err = reader.Next() {
			for _, frame := range frames {
				answer, _ := proto.Marshal(&quarryv1.StatusResponse{ClusterId: 7, Id: member})
				if frame.Op == wire.OpReport && member > 1 {
					frame.Op, answer = wire.OpRefused, wire.RefusalBody(refusal.Unavailable.Because("member 1 leads"))
				}
				_, _ = conn.Write(wire.AppendFrame(nil, frame.ID, frame.Op, answer))
			}
		}
	})
	server, err := Listen(Config{Endpoints: []string{balancer.Address()}, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { balancer.Serve(t.Context()) })
	running.Go(func() { _ = server.Run(t.Context()) })
	require.Eventually(t, func() bool { return server.Stats().Replicas == 1 }, time.Minute, time.Millisecond)

	var split wire.ReportEncoder
	for id := uint64(1); !isLong(len(split.Buf)); id++ {
		keys := region.Range{Start: fmt.Appendf(nil, "%09d", id), End: fmt.Appendf(nil, "%09d", id+1)}
		split.Add(&region.Report{Seen: 1, Region: region.Region{ID: id, Range: keys, Epoch: region.Epoch{Version: 2}, Leader: 1, Peers: []uint64{1}}}, id > 1)
	}
	store := framed.Dial(t.Context(), framed.Target{ID: 1, ClusterID: 7, Gateway: server.Address()}, framed.Options{})
	_, err = store.CallWithin(t.Context(), wire.OpReport, split.Buf)
	require.ErrorIs(t, err, refusal.Unavailable)
	_, err = store.CallWithin(t.Context(), wire.OpReport, split.Buf)
	require.NoError(t, err)
}
