package hostcall

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/sim/reuse"
)

// maxOpenCalls is far more than a host makes at once. A connection that has more is closed.
const maxOpenCalls = 1 << 14

// Server answers the calls of one service.
type Server struct {
	service  any
	handlers map[string]grpc.MethodHandler
}

// RegisterService is called once, before Serve.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	s.service, s.handlers = service, map[string]grpc.MethodHandler{}
	for _, method := range description.Methods {
		s.handlers["/"+description.ServiceName+"/"+method.MethodName] = method.Handler
	}
}

// Serve is a port's handler for Protocol. It returns once the connection and all its calls have ended.
func (s *Server) Serve(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	calls := reuse.NewGroup(ctx)
	var open atomic.Int32
	_ = readFrames(ctx, conn, func() {}, func(request wire.Frame) {
		if open.Add(1) > maxOpenCalls {
			cancel()
			return
		}
		calls.Go(func() {
			defer open.Add(-1)
			_ = s.answer(ctx, conn, request) // The caller sees the same failure.
		})
	})
	cancel()
	calls.Wait()
}

func (s *Server) answer(ctx context.Context, conn net.Conn, request wire.Frame) error {
	op := wire.OpDone
	body, err := s.handle(ctx, request.Body)
	if err != nil {
		op, body = wire.OpRefused, wire.RefusalBody(err)
	}
	if _, err := conn.Write(wire.AppendFrame(nil, request.ID, op, body)); err != nil {
		return err
	}
	// The call stays open while its answer takes memory.
	return poll.SocketOf(conn).Drained(ctx)
}

func (s *Server) handle(ctx context.Context, body []byte) ([]byte, error) {
	fields := wire.Decode(body)
	method, message := string(fields.Bytes()), fields.Bytes()
	handler := s.handlers[method]
	if handler == nil || fields.Err() != nil {
		return nil, refusal.Invalid.Because("the call of %.64q is malformed, or not a store host's", method)
	}
	if err := security.PeerOf(ctx).May(method); err != nil {
		return nil, err
	}
	decode := func(request any) error {
		return refusal.Invalid.If(proto.Unmarshal(message, request.(proto.Message)))
	}
	response, err := handler(s.service, ctx, decode, nil)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(response.(proto.Message))
}
