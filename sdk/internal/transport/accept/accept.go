// Package accept is the listening end of a TCP port: it makes the TLS handshake, establishes who is
// calling, and reads the four bytes with which every connection names its protocol. Until then,
// and for good if the caller has no role, a Lobby bounds the connection.
//
// It knows no protocol itself, so a storage node can listen without a gRPC server.
package accept

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/security"
)

const (
	// helloTimeout is how long a new connection has to finish TLS and name its protocol.
	helloTimeout = 10 * time.Second
	// gatePatience is how long it waits for the process to learn of revocations. After that its calls are told why they must
	// wait, and it is closed once a new one would get in.
	gatePatience = 500 * time.Millisecond
	// acceptPause is the wait after a failed accept, which usually means no file descriptors.
	acceptPause = 50 * time.Millisecond
)

// Handler serves a connection whose protocol has been read, and must return once it is closed.
// security.PeerOf(ctx) is the caller, whose rights the handler must check.
type Handler func(ctx context.Context, conn net.Conn)

// Listener is one listening port.
type Listener struct {
	// Join, if set before Serve, is called with each connection in turn as it is accepted. The
	// connection is closed when the context that it returns ends, and leave is called afterwards.
	Join func(context.Context) (_ context.Context, leave func())
	// Identified, if set before Serve, is given that context and the caller, once the handshake has shown who that is.
	Identified func(context.Context, security.Identity)
	// KeepBack, if set before Serve, has callers admitted only while the lobby has descriptors for them, and
	// so many more for the server's own dials. The rest stay in the lobby, and a handler should turn them away.
	KeepBack func() int
	// Lobby may be replaced before Serve, by one that other ports share.
	Lobby *Lobby
	// Wrap, which may be too, stands between each connection and its TLS. Its result must have a poll.Socket.
	Wrap func(*net.TCPConn) net.Conn
	// NotTLS, if set before Serve, is the answer to a caller that leaves out the port's TLS.
	NotTLS string

	socket   net.Listener
	name     string // the host that Listen was given, unless that was an IP address
	tls      *tls.Config
	handlers map[string]Handler
	all      Handler
}

// Listen opens address. A nil tlsConfig chooses plain TCP, on which every caller may do everything.
func Listen(address string, tlsConfig *tls.Config) (*Listener, error) {
	socket, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	name, _, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(name); err == nil {
		name = ""
	}
	return &Listener{
		Lobby: &Lobby{Bytes: DefaultLobbyBytes}, Wrap: func(conn *net.TCPConn) net.Conn { return &poll.Socket{TCPConn: conn} },
		socket: socket, name: name, tls: tlsConfig, handlers: map[string]Handler{},
	}, nil
}

// Addr returns where the port listens.
func (l *Listener) Addr() net.Addr { return l.socket.Addr() }

// Address returns the host and port of Addr. A host that was given by name keeps it, since that is
// what a certificate has.
func (l *Listener) Address() string {
	host, port, _ := net.SplitHostPort(l.Addr().String())
	return net.JoinHostPort(cmp.Or(l.name, host), port)
}

// Handle gives the connections that open with protocol to handler, each on its own goroutine. A
// protocol is four bytes, of which the last is by convention a version. Call it before Serve.
func (l *Listener) Handle(protocol string, handler Handler) { l.handlers[protocol] = handler }

// HandleAll is Handle for a port that speaks only HTTP. Its probes must not wait at the gate, so security.GuardHTTP has each request do that.
func (l *Listener) HandleAll(handler Handler) { l.all = handler }

// Close releases a port that will never Serve.
func (l *Listener) Close() error { return l.socket.Close() }

// Serve accepts connections until ctx ends, then closes them all and waits for their handlers.
func (l *Listener) Serve(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	// The cause of ctx's end is the server's own trouble. A handler that passed it on could end its caller for good.
	outer := ctx
	ctx, stop := context.WithCancel(context.WithoutCancel(outer))
	context.AfterFunc(outer, func() { stop(); _ = l.socket.Close() })
	for {
		conn, err := l.socket.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			accepts.warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
		default:
			conn = l.Wrap(conn.(*net.TCPConn))
			account := l.Lobby.enter(conn)
			account.keepBack = l.KeepBack
			poll.SocketOf(conn).OnRead = account.read
			ctx, leave := context.WithValue(ctx, accountKey{}, account), func() {}
			if l.Join != nil {
				ctx, leave = l.Join(ctx)
			}
			running.Go(func() {
				defer leave()
				defer account.leave()
				l.route(ctx, conn)
			})
		}
	}
}

func (l *Listener) route(ctx context.Context, raw net.Conn) {
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	_ = raw.SetDeadline(time.Now().Add(helloTimeout))
	open, closed := context.WithCancel(ctx)
	defer closed()
	conn, caller, err := l.identify(open, raw)
	if err != nil {
		logFailedHandshake(raw.RemoteAddr().String(), err)
		return
	}
	if l.Identified != nil {
		l.Identified(ctx, caller)
	}
	handler := l.all
	if handler == nil {
		var protocol [4]byte
		if _, err := io.ReadFull(conn, protocol[:]); err != nil {
			return
		}
		handler = l.handlers[string(protocol[:])]
	}
	_ = raw.SetDeadline(time.Time{})
	AccountOf(ctx).claimant = caller.Claimant()
	if caller.HasRole() {
		AccountOf(ctx).TryAdmit()
	}
	if handler != nil {
		handler(security.WithPeer(ctx, conn, caller), conn)
	}
}

func (l *Listener) identify(open context.Context, raw net.Conn) (net.Conn, security.Identity, error) {
	if l.tls == nil {
		return raw, security.Unchecked(), nil
	}
	secured, err := l.shakeHands(open, raw)
	if err != nil {
		if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
			_, _ = io.WriteString(raw, l.NotTLS)
		}
		return nil, security.Identity{}, err
	}
	state := secured.ConnectionState()
	if l.all != nil {
		return secured, security.Verified(&state), nil
	}
	caller := security.Admit(open, l.tls, &state, gatePatience)
	if caller.Unvetted() {
		go func() {
			_ = security.AwaitGate(open, l.tls, &state) // It fails only once the connection has ended.
			_ = raw.Close()
		}()
	}
	return secured, caller, nil
}

// shakeHands computes only in its turn.
func (l *Listener) shakeHands(open context.Context, raw net.Conn) (*tls.Conn, error) {
	var own turn
	defer own.give()
	waiting, cancel := context.WithTimeout(open, helloTimeout)
	defer cancel()
	socket := poll.SocketOf(raw)
	charge := socket.OnRead
	defer func() { socket.BeforeRead, socket.OnRead = nil, charge }()
	socket.BeforeRead, socket.OnRead = own.give, func(bytes int) error {
		if err := charge(bytes); err != nil {
			return err
		}
		if err := own.take(waiting); err != nil {
			return err
		}
		if own.taken == 1 && socket.HungUp() {
			return io.EOF
		}
		return nil
	}
	return security.Accept(open, raw, l.tls)
}
