package client

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
)

// leaderOnFrames answers the status and stores' reports on themselves. It signals when a connection opens as gRPC's do.
func leaderOnFrames(t *testing.T, newestVersion uint32) (address string, grpcDialled <-chan struct{}) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	status, _ := proto.Marshal(&quarryv1.StatusResponse{Id: 1, Leader: 1, ClusterId: 1, Serving: true, NewestVersion: newestVersion})
	response, _ := proto.MarshalOptions{}.MarshalAppend(wire.AppendUints(nil, 300), &quarryv1.ReportStoreResponse{Draining: true})
	answers, dialled := map[wire.Op][]byte{wire.OpStatus: status, wire.OpReportStore: response}, make(chan struct{}, 1)
	serve := func(conn net.Conn) {
		defer conn.Close()
		opening := make([]byte, len(wire.Protocol))
		if _, err := io.ReadFull(conn, opening); err == nil && string(opening) != wire.Protocol {
			select {
			case dialled <- struct{}{}:
			default:
			}
			return
		}
		_ = wire.NewFrameReader(conn).Each(func(frame wire.Frame) error {
			_, err := conn.Write(wire.AppendFrame(nil, frame.ID, wire.OpDone, answers[frame.Op]))
			return err
		})
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return listener.Addr().String(), dialled
}

func TestAStoreReportsOnItselfOverItsLinkUnlessTheLeaderIsTooOld(t *testing.T) {
	report := func(ctx context.Context, address string) (*Client, *quarryv1.ReportStoreResponse, error) {
		c, err := New(Config{Endpoints: []string{address}, Timeout: time.Minute})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		response, err := c.reportStore(ctx, &quarryv1.ReportStoreRequest{Store: 1})
		return c, response, err
	}
	address, grpcDialled := leaderOnFrames(t, wire.ReportStoreVersion)
	c, response, err := report(t.Context(), address)
	require.NoError(t, err)
	require.True(t, response.GetDraining())
	require.EqualValues(t, 300, c.writes.next().After)
	require.Empty(t, grpcDialled)

	address, grpcDialled = leaderOnFrames(t, wire.ReportStoreVersion-1)
	ctx, stop := context.WithCancel(t.Context())
	go func() { <-grpcDialled; stop() }()
	_, _, err = report(ctx, address)
	require.ErrorIs(t, err, context.Canceled)
}
