package port

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/serving/budget"
)

// grpcConnectionBytes is about what gRPC adds to the memory of an idle connection.
const grpcConnectionBytes = 24 << 10

// Setting up a gRPC connection is paid for from the budget, since thousands at once would take every
// core. Past its patience it goes ahead, as the client may be a store.
const setUpCost, longestSetUpPatience = 300 * time.Microsecond, 3 * time.Second

// setUpPatience differs for each connection, or a crowd that came together would also go ahead together.
func setUpPatience() time.Duration { return longestSetUpPatience - rand.N(longestSetUpPatience*2/3) }

func guardUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := security.PeerOf(ctx).May(info.FullMethod); err != nil {
		return nil, security.LogIfDenied(ctx, info.FullMethod, err)
	}
	return handle(ctx, request)
}

// serveGRPC lends conn to the gRPC server, until that closes it or the port stops.
func (s *Server) serveGRPC(ctx context.Context, conn net.Conn, to *handoff, pacer *readPacer) {
	ctx, closed := context.WithCancel(ctx)
	defer closed()
	client := budget.ClientOf(ctx)
	if client != nil {
		_ = client.Do(ctx, &budget.Job{Outside: setUpCost}, time.Now().Add(setUpPatience()))
		client.Grow(grpcConnectionBytes)
	}
	to.lend(ctx, &lentConn{
		Conn: conn, head: []byte(grpcPreface), caller: security.PeerOf(ctx), account: accept.AccountOf(ctx), client: client,
		closed: closed, pacer: pacer, calls: s.calls.Join(conn.RemoteAddr(), closed), pacing: semaphore.NewWeighted(1),
	})
}

// lentConn is a connection as gRPC sees it.
type lentConn struct {
	net.Conn
	// head is what was read to choose the protocol, and is read again.
	head    []byte
	caller  security.Identity
	account *accept.Account
	client  *budget.Client
	closed  func()
	out     pingDelayer
	pacer   *readPacer
	calls   *budget.Holder
	// pacing is held by the call that awaits its turn in the budget.
	pacing *semaphore.Weighted
	// passed says that a call has had no turn there.
	passed atomic.Bool
}

// ClientOf returns the budget account of a gRPC call's connection, if the port's Join gave it one.
func ClientOf(ctx context.Context) *budget.Client { return connOf(ctx).client }

// RemoteOf returns the host and port at the far end of a gRPC call's connection.
func RemoteOf(ctx context.Context) string { return connOf(ctx).RemoteAddr().String() }

func (r *lentConn) Close() error {
	defer r.closed()
	return r.Conn.Close()
}

func (r *lentConn) Read(p []byte) (int, error) {
	if len(r.head) > 0 {
		n := copy(p, r.head)
		r.head = r.head[n:]
		return n, nil
	}
	return r.Conn.Read(p)
}

// handshakeDone tells gRPC whom the port found to be calling.
type handshakeDone struct{}

func (handshakeDone) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	lent, ok := conn.(*lentConn)
	if !ok {
		return nil, nil, errors.New("the connection did not come through the port")
	}
	return conn, lent.caller, nil
}

func (handshakeDone) ClientHandshake(context.Context, string, net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}

func (handshakeDone) Info() credentials.ProtocolInfo            { return credentials.ProtocolInfo{} }
func (h handshakeDone) Clone() credentials.TransportCredentials { return h }
func (handshakeDone) OverrideServerName(string) error           { return nil }
