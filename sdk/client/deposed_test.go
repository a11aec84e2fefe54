package client_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// succession is two replicas that answer no report. Member 1 leads until it gets one, and then member 2.
type succession struct {
	term    atomic.Uint64
	reports chan uint64
}

func (s *succession) serve(conn net.Conn, id uint64) {
	defer conn.Close()
	_, err := io.ReadFull(conn, make([]byte, len(wire.Protocol)))
	for reader := wire.NewFrameReader(conn); err == nil; {
		var frame wire.Frame
		switch frame, err = reader.One(); frame.Op {
		case wire.OpStatus:
			status, _ := proto.Marshal(&quarryv1.StatusResponse{Id: id, Leader: s.term.Load(), Term: s.term.Load(), ClusterId: 1, Serving: true})
			_, _ = conn.Write(wire.AppendFrame(nil, frame.ID, wire.OpDone, status))
		case wire.OpReport:
			s.term.Store(2)
			s.reports <- id
		default:
		}
	}
}

func TestALongSplitDoesNotWaitOutItsTimeAtADeposedLeader(t *testing.T) {
	t.Parallel()
	s := &succession{reports: make(chan uint64, 100)}
	s.term.Store(1)
	var endpoints []string
	for id := uint64(1); id <= 2; id++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		endpoints = append(endpoints, listener.Addr().String())
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go s.serve(conn, id)
			}
		}()
	}
	c, err := client.New(client.Config{Endpoints: endpoints, Timeout: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	key := func(i int) []byte { return append(fmt.Appendf(nil, "%04d", i), bytes.Repeat([]byte{'k'}, 8000)...) }
	pieces := make([]region.Report, 900)
	for i := range pieces {
		pieces[i].Region = region.Region{ID: uint64(i + 1), Range: region.Range{Start: key(i), End: key(i + 1)}, Epoch: region.Epoch{Version: 2}, Leader: 1, Peers: []uint64{1}}
	}
	require.NoError(t, c.NewReporter(client.ReporterConfig{}).Announce(pieces, 0))
	require.EqualValues(t, 1, <-s.reports)
	select {
	case id := <-s.reports:
		require.EqualValues(t, 2, id)
	case <-time.After(10 * time.Second):
		require.Fail(t, "it stayed for most of the 14 s that it is given to arrive")
	}
}
