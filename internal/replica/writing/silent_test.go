package writing

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// narrowStream carries so many bytes at 16 KiB a second, and is then silent until it is cut.
type narrowStream struct {
	grpc.ServerTransportStream
	bytes int
	cut   chan struct{}
}

func (*narrowStream) ReadMessageHeader([]byte) error { return io.EOF }

func (s *narrowStream) Read(length int) (mem.BufferSlice, error) {
	if s.bytes -= length; s.bytes < 0 {
		<-s.cut
		return nil, io.EOF
	}
	time.Sleep(framed.SendingTime(length << framed.NarrowestLink))
	return mem.BufferSlice{make(mem.SliceBuffer, length)}, nil
}

type narrowCall struct {
	grpc.ServerStream
	over *narrowStream
}

func (c narrowCall) Context() context.Context {
	return grpc.NewContextWithServerTransportStream(context.Background(), c.over)
}

func TestAStreamKeepsItsHostsRoomUntilItFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intake, link, began := framedserver.NewIntake(poll.Main), &narrowStream{bytes: 1 << 20, cut: make(chan struct{})}, time.Now()
		r := &reportStream{stream: narrowCall{over: link}}
		r.sender.Sender = &framedserver.Sender{From: "a:1", Intake: intake, HangUp: func() { close(link.cut) }}
		go func() { _ = r.receive(t.Context(), framedserver.Ticket{}, 5<<20, 0) }()
		synctest.Wait()
		release, err := (&framedserver.Sender{From: "a:2", Intake: intake}).Admit(t.Context(), 5<<20)
		require.NoError(t, err)
		release()
		require.Equal(t, 64*time.Second+framed.DeadAfter, time.Since(began))
	})
}
