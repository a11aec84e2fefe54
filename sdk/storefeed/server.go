package storefeed

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

// Protocol is the four bytes with which a feed server opens a connection.
const Protocol = storewire.Protocol

const (
	// flushInterval is the least time between two small writes to a feed server, ticks and offers
	// apart. An event after a quiet spell goes at once; on a busy store, events share a write.
	flushInterval = 20 * time.Millisecond
	// helloTimeout is how long a new connection has to name its store.
	helloTimeout = 10 * time.Second
)

// Server connects feed servers to the stores at one address.
type Server struct {
	cluster uint64
	stores  sync.Map // store ID to *Store
}

// NewServer returns a server with no stores, which refuses feed servers of any other cluster.
func NewServer(clusterID uint64) *Server { return &Server{cluster: clusterID} }

// Add starts serving store, and closes the one that had its ID, if any. A node that starts should
// Adopt its ranges first, since feed servers then take them up in one go.
func (s *Server) Add(store *Store) {
	previous, _ := s.stores.Swap(store.id, store)
	if replaced, ok := previous.(*Store); ok && replaced != store {
		replaced.Close()
	}
}

// ListenConfig says where and how a Server listens.
type ListenConfig struct {
	// Address is a host and port. Port 0 picks a free one.
	Address string
	// TLS is nil for plain TCP. With it, only feed servers and administrators are served.
	TLS *tls.Config
	// Insecure allows plain TCP beyond loopback, where anyone who can connect can read every change.
	Insecure bool
}

// Listen opens a port, and serves it in the background until ctx ends. It returns the address that
// it listens on.
func (s *Server) Listen(ctx context.Context, config ListenConfig) (string, error) {
	if err := security.CheckListen(config.Address, config.TLS != nil, config.Insecure); err != nil {
		return "", err
	}
	server, err := accept.Listen(config.Address, config.TLS)
	if err != nil {
		return "", err
	}
	server.Handle(Protocol, func(ctx context.Context, conn net.Conn) { s.serve(ctx, conn, mayCapture(security.PeerOf(ctx))) })
	go server.Serve(ctx)
	return server.Address(), nil
}

// ServeConn is for a node that shares its port with other protocols. It serves a connection from
// which Protocol has been read, until either end stops or ctx ends, and closes it.
//
// It must be able to see who is calling. So conn is a *tls.Conn, or a wrapper that has its
// ConnectionState method, or a *net.TCPConn on loopback, where Listen too allows plain TCP. Any other
// is refused: pass it to ServeTLS or ServeInsecure.
func (s *Server) ServeConn(ctx context.Context, conn net.Conn) {
	switch seen := conn.(type) {
	case interface{ ConnectionState() tls.ConnectionState }:
		s.ServeTLS(ctx, conn, seen.ConnectionState())
	case *net.TCPConn:
		s.serve(ctx, conn, checkLoopback(seen))
	default:
		s.serve(ctx, conn, refusal.Denied.Because("this store cannot see who calls on a %T: it must use storefeed's ServeTLS or ServeInsecure", conn))
	}
}

// ServeTLS is ServeConn for a TLS connection inside a wrapper, such as a port multiplexer's. state is
// that of its finished handshake, which must have verified the caller's certificate.
func (s *Server) ServeTLS(ctx context.Context, conn net.Conn, state tls.ConnectionState) {
	s.serve(ctx, conn, mayCapture(security.Verified(&state)))
}

// ServeInsecure is ServeConn with no check of the caller, who can then read every change.
func (s *Server) ServeInsecure(ctx context.Context, conn net.Conn) {
	s.serve(ctx, conn, nil)
}

func mayCapture(caller security.Identity) error { return caller.May(security.OpCapture) }

func checkLoopback(conn *net.TCPConn) error {
	if from, ok := conn.RemoteAddr().(*net.TCPAddr); ok && from.IP.IsLoopback() {
		return nil
	}
	return refusal.Denied.Because("this store serves plain TCP on loopback only: it must use TLS, or storefeed's ServeInsecure")
}

// serve answers the hello with denied, unless that is nil.
func (s *Server) serve(ctx context.Context, conn net.Conn, denied error) {
	ctx, stop := context.WithCancel(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	requests := make(chan []storewire.Message)
	reading.Go(func() {
		defer close(requests)
		readRequests(ctx, conn, requests)
	})
	if err := s.converse(conn, requests, denied); err != nil {
		if reason, ok := errors.AsType[refusal.Reason](err); ok && !errors.As(err, new(*refusal.Error)) {
			err = reason.If(err)
		}
		_, _ = conn.Write(wire.AppendRefusal(nil, 0, err))
	}
}

func (s *Server) converse(conn net.Conn, requests <-chan []storewire.Message, denied error) error {
	_ = conn.SetReadDeadline(time.Now().Add(helloTimeout))
	first := <-requests
	_ = conn.SetReadDeadline(time.Time{})
	if len(first) == 0 || first[0].Op != storewire.Hello {
		return refusal.Invalid.Because("the connection did not start with a hello")
	}
	if denied != nil {
		return denied
	}
	if first[0].Cluster != s.cluster {
		return refusal.WrongCluster.Because("this store is in cluster %d, not %d", s.cluster, first[0].Cluster)
	}
	found, _ := s.stores.Load(first[0].ID)
	store, ok := found.(*Store)
	if !ok {
		return refusal.NotFound.Because("store %d is not at this address", first[0].ID)
	}
	session := store.connect(conn)
	defer session.disconnect()
	return session.run(first[1:], requests)
}

// run answers requests and writes live events, until the requests end.
func (c *session) run(batch []storewire.Message, requests <-chan []storewire.Message) error {
	pace := time.NewTimer(flushInterval)
	defer pace.Stop()
	for open := true; open; {
		for i := range batch {
			if err := c.handle(&batch[i]); err != nil {
				return err
			}
		}
		if err := c.flush(); err != nil {
			return err
		}
		batch, open = c.await(pace, requests)
	}
	return nil
}

// await returns when there is something to answer or write.
func (c *session) await(pace *time.Timer, requests <-chan []storewire.Message) (batch []storewire.Message, open bool) {
	flushed := time.Now()
	for {
		select {
		case batch, open = <-requests:
			return batch, open
		case <-c.waiting:
			wait := flushInterval - time.Since(flushed)
			if wait <= 0 {
				pace.Stop()
				return nil, true
			}
			pace.Reset(wait)
		case <-pace.C:
			return nil, true
		case <-c.urgent:
			return nil, true
		}
	}
}

// readRequests passes on each batch of requests, until one is malformed or the connection ends.
func readRequests(ctx context.Context, conn net.Conn, requests chan<- []storewire.Message) {
	reader := wire.NewFrameReader(conn)
	for {
		frames, err := reader.Next()
		if err != nil {
			return
		}
		batch := make([]storewire.Message, len(frames))
		for i, frame := range frames {
			if batch[i].Decode(frame) != nil {
				return
			}
			batch[i].Keys = batch[i].Keys.Clone()
		}
		select {
		case requests <- batch:
		case <-ctx.Done():
			return
		}
	}
}
