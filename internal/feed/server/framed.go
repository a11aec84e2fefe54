package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// refusalTimeout is how long a client has to take the refusal that ends its connection.
	refusalTimeout = 10 * time.Second
	// unsentBytes is the most that waits in a socket, ahead of every subscription on it.
	unsentBytes = 256 << 10
	// earlierProtocol had a connection for each subscription.
	earlierProtocol = "QFS1"
)

// serveFramed serves one connection of feedwire.Protocol.
func (s *Server) serveFramed(ctx context.Context, conn net.Conn) {
	refuse(conn, s.runFramed(ctx, conn))
}

func refuseEarlierProtocol(_ context.Context, conn net.Conn) {
	refuse(conn, refusal.Invalid.Because("this program's Quarry client is older than the feed server: rebuild it with a current one"))
}

// refuse ends a connection. It reads on until the client hangs up, because closing a socket that has
// unread bytes resets it, and the refusal could be lost.
func refuse(conn net.Conn, err error) {
	_ = conn.SetDeadline(time.Now().Add(refusalTimeout))
	if _, err := conn.Write(wire.AppendRefusal(nil, 0, err)); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}

func (s *Server) runFramed(ctx context.Context, conn net.Conn) error {
	if err := security.PeerOf(ctx).May(security.OpSubscribe); err != nil {
		return err
	}
	remove, err := s.addSender(connectionBytes)
	if err != nil {
		return err
	}
	defer remove()
	m := newMux(s, conn)
	if socket, err := socketOf(conn); err == nil {
		limitUnsent(socket)
		m.pace.path = pathOf(socket)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var reading sync.WaitGroup
	reading.Go(func() { cancel(m.readRequests(ctx, conn)) })
	cancel(m.run(ctx))
	_ = conn.SetReadDeadline(time.Now())
	reading.Wait()
	m.close()
	return context.Cause(ctx)
}

// request is something that a client has asked of one subscription. With no field but id, it is to end.
type request struct {
	id       uint32
	admitted *subscription
	refused  error
	credit   int64
}

// readRequests admits subscribers here, so that a crowd of new ones takes no time from the rounds.
func (m *mux) readRequests(ctx context.Context, conn net.Conn) error {
	reader := wire.NewFrameReader(conn)
	for {
		frames, err := reader.Next()
		if err != nil {
			return err
		}
		for _, frame := range frames {
			r, err := m.decode(ctx, frame)
			if err != nil {
				return refusal.Invalid.If(err)
			}
			select {
			case m.requests <- r:
			case <-ctx.Done():
				r.discard(m.server)
				return nil
			}
		}
	}
}

func (r request) discard(s *Server) {
	if r.admitted != nil {
		s.dismiss(r.admitted.subscriber)
	}
}

func (m *mux) decode(ctx context.Context, frame wire.Frame) (r request, err error) {
	r.id = frame.ID
	switch frame.Op {
	case feedwire.OpCancel:
	case feedwire.OpCredit:
		r.credit, err = feedwire.ReadCredit(frame.Body)
	case feedwire.OpSubscribe:
		var asked quarryv1.SubscribeRequest
		if err := proto.Unmarshal(frame.Body, &asked); err != nil {
			return r, err
		}
		sub := &subscription{id: frame.ID, credit: feedwire.InitialCredit}
		if sub.subscriber, r.refused = m.server.admit(ctx, &asked, &m.sender, func() { m.wakeSubscription(sub) }); r.refused == nil {
			r.admitted = sub
		}
	default:
		err = wire.ErrMalformed
	}
	return r, err
}

func socketOf(conn net.Conn) (syscall.RawConn, error) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if tcp, ok := conn.(syscall.Conn); ok {
		return tcp.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// limitUnsent keeps a backlog in the shared log, rather than in megabytes of socket buffer. What is in
// flight is not limited.
func limitUnsent(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}
