package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// requestTimeout is how long a framed subscriber has to send its request, or to take a refusal.
const requestTimeout = 10 * time.Second

// Subscribe implements quarryv1.FeedServiceServer.
func (s *Server) Subscribe(request *quarryv1.SubscribeRequest, stream quarryv1.FeedService_SubscribeServer) error {
	ctx, address := stream.Context(), ""
	if caller, ok := peer.FromContext(ctx); ok {
		address = caller.Addr.String()
	}
	sub, err := s.admit(ctx, request, address, func(frame []byte, resolved region.Timestamp) error {
		// The changes are already protobuf, and unknown fields are marshalled as they are.
		response := &quarryv1.SubscribeResponse{Resolved: uint64(resolved)}
		response.ProtoReflect().SetUnknown(bytes.Clone(frame[feedwire.HeaderBytes:]))
		return stream.Send(response)
	})
	if err != nil {
		return err
	}
	defer s.dismiss(sub)
	if err := stream.Send(&quarryv1.SubscribeResponse{After: uint64(sub.floor)}); err != nil {
		return err
	}
	return refusal.From(sub.serve(ctx))
}

// serveFramed serves one connection of feedwire.Protocol.
func (s *Server) serveFramed(ctx context.Context, conn net.Conn) {
	err := s.subscribeFramed(ctx, conn)
	// After a failed write this one fails too, so a refusal never follows half a frame.
	_ = conn.SetWriteDeadline(time.Now().Add(requestTimeout))
	_, _ = conn.Write(wire.AppendRefusal(nil, 0, err))
}

func (s *Server) subscribeFramed(ctx context.Context, conn net.Conn) error {
	_ = conn.SetReadDeadline(time.Now().Add(requestTimeout))
	frames, err := wire.NewFrameReader(conn).Next()
	if err != nil {
		return err
	}
	if err := security.PeerOf(ctx).May(security.OpSubscribe); err != nil {
		return err
	}
	var request quarryv1.SubscribeRequest
	if frames[0].Op != feedwire.OpSubscribe || proto.Unmarshal(frames[0].Body, &request) != nil {
		return refusal.Invalid.If(wire.ErrMalformed)
	}
	sub, err := s.admit(ctx, &request, conn.RemoteAddr().String(), func(frame []byte, resolved region.Timestamp) error {
		feedwire.PutHeader(frame, resolved)
		_, err := conn.Write(frame)
		return err
	})
	if err != nil {
		return err
	}
	defer s.dismiss(sub)
	if socket, err := socketOf(conn); err == nil {
		limitUnsent(socket)
		sub.pace.path = pathOf(socket)
	}
	return sub.serve(ctx)
}

func socketOf(conn net.Conn) (syscall.RawConn, error) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		return tcp.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// limitUnsent keeps a slow subscriber's backlog in the shared log, rather than in megabytes of
// socket buffer of its own. What is in flight is not limited.
func limitUnsent(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*flushBytes)
	})
}
