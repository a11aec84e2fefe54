package delivery

import (
	"cmp"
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
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/feed/session"
)

const (
	// refusalTimeout is how long a client has to take the refusal that ends its connection.
	refusalTimeout = 10 * time.Second
	// shortRequestBytes is the longest request that connectionBytes has room for.
	shortRequestBytes = 8 << 10
)

var errNoDescriptor = refusal.Overloaded.Because("this feed server has no file descriptor for another subscriber: raise its limit on open files")

// ServeFramed serves one connection of feedwire.Protocol. After the refusal that ends it, it reads on until
// the client hangs up, because closing a socket that has unread bytes resets it, and the refusal could be lost.
func (s *Service) ServeFramed(ctx context.Context, conn net.Conn) {
	err := security.LogIfDenied(ctx, security.OpSubscribe, s.runFramed(ctx, conn))
	_ = conn.SetDeadline(time.Now().Add(refusalTimeout))
	if _, err := conn.Write(wire.AppendRefusal(nil, 0, err)); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}

func (s *Service) runFramed(ctx context.Context, conn net.Conn) error {
	if err := security.PeerOf(ctx).May(security.OpSubscribe); err != nil {
		return err
	}
	if !accept.AccountOf(ctx).TryAdmit() {
		return errNoDescriptor
	}
	caller := security.PeerOf(ctx)
	remove, err := s.addSender(s.sessions.Memory.Of(caller.Claimant()), connectionBytes)
	if err != nil {
		return err
	}
	m := newMux(s, conn)
	m.release = sync.OnceFunc(remove)
	defer m.release()
	m.Limits, m.Claimant = caller.Limits, caller.Claimant()
	m.call = security.AttemptOf(ctx, security.OpSubscribe)
	m.window = windowOn(conn)
	m.pace.path = m.window.path
	ctx, cancel := context.WithCancelCause(ctx)
	m.reading.Go(func() { cancel(m.readRequests(ctx, conn)) })
	cancel(m.run(ctx))
	_ = conn.SetReadDeadline(time.Now())
	m.reading.Wait()
	m.close()
	return context.Cause(ctx)
}

// request is something that a client has asked of one subscription. With no field but id, it is to end.
type request struct {
	id     uint32
	credit int64
	// opened is a new subscription. Another request follows, with its verdict.
	opened *subscription
	verdict
}

// verdict is how a subscription's admission ended.
type verdict struct {
	on       *subscription
	admitted reader
	refused  error
	claimant fairshare.Claimant
}

// readRequests admits subscribers, so that a crowd of new ones takes no time from the rounds. It waits
// for nothing else, or the others on the connection would run out of credit.
func (m *mux) readRequests(ctx context.Context, conn net.Conn) error {
	for reader := wire.NewFrameReader(conn); ; {
		if err := m.readRequest(ctx, conn, reader); err != nil {
			return err
		}
	}
}

func (m *mux) readRequest(ctx context.Context, conn net.Conn, reader *wire.FrameReader) error {
	op, length, err := reader.Peek()
	if err != nil {
		return err
	}
	if length > shortRequestBytes {
		// It is held as it came, and then as it was decoded.
		memory, charge := m.server.sessions.Memory.Of(m.Claimant), 2*int64(length)
		if op != feedwire.OpSubscribe {
			return refusal.Invalid.If(wire.ErrMalformed)
		}
		if !memory.TryAcquire(charge) {
			return m.refuseUnread(ctx, reader)
		}
		defer memory.Release(charge)
		defer reader.Shrink()
		defer time.AfterFunc(framed.Patience(length), func() { _ = conn.Close() }).Stop()
	}
	frame, err := reader.One()
	if err != nil {
		return err
	}
	r := request{id: frame.ID}
	switch frame.Op {
	case feedwire.OpSubscribe:
		return refusal.Invalid.If(m.open(ctx, frame))
	case feedwire.OpCancel:
	case feedwire.OpCredit:
		r.credit, err = feedwire.ReadCredit(frame.Body)
	default:
		err = wire.ErrMalformed
	}
	if err == nil {
		m.submit(ctx, r)
	}
	return cmp.Or(refusal.Invalid.If(err), ctx.Err())
}

// refuseUnread refuses the next subscription, whose request there is no memory to receive.
func (m *mux) refuseUnread(ctx context.Context, reader *wire.FrameReader) error {
	id, err := reader.Skip()
	if err == nil {
		sub := &subscription{id: id}
		m.submit(ctx, request{id: id, opened: sub})
		m.submit(ctx, request{id: id, verdict: verdict{on: sub, refused: session.ErrFull}})
	}
	return err
}

func (m *mux) submit(ctx context.Context, r request) {
	select {
	case m.requests <- r:
	case <-ctx.Done():
		r.discard()
	}
}

func (v verdict) discard() {
	if v.admitted != nil {
		v.admitted.Dismiss()
	}
}

func (m *mux) open(ctx context.Context, frame wire.Frame) error {
	asked, sub := new(quarryv1.SubscribeRequest), &subscription{id: frame.ID}
	if err := proto.Unmarshal(frame.Body, asked); err != nil {
		return err
	}
	sub.least, sub.returnsCredit = int64(feedwire.CreditFor(asked.GetCredit())), asked.GetTakesCreditBack()
	sub.credit = sub.least
	m.submit(ctx, request{id: sub.id, opened: sub})
	admit := func() {
		admitted, err := m.server.admit(ctx, asked, &m.Sender, func() { m.wakeSubscription(sub) })
		m.submit(ctx, request{id: sub.id, verdict: verdict{sub, admitted, err, fairshare.Claimant(asked.GetClaimant())}})
	}
	switch memory, charge := m.server.sessions.Memory.Of(m.Claimant), int64(streamBytes+len(frame.Body)); {
	case m.server.reached(asked):
		admit()
	case memory.TryAcquire(charge):
		m.reading.Go(func() {
			defer memory.Release(charge)
			admit()
		})
	default:
		m.submit(ctx, request{id: sub.id, verdict: verdict{on: sub, refused: session.ErrFull}})
	}
	return nil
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
