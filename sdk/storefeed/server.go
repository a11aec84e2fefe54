package storefeed

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

// Protocol is the four bytes with which a feed server opens a connection.
const Protocol = storewire.Protocol

const (
	// scanTime is how long a scan goes on to further ranges, before it answers with those it has.
	// One range that takes as long, or up to twice that, is slow.
	scanTime = 100 * time.Millisecond
	// helloTimeout is how long a new connection has to name its store.
	helloTimeout = 10 * time.Second
	// helloBytes is the longest that two numbers can be.
	helloBytes = 2 * binary.MaxVarintLen64
)

// lobby bounds the callers that no store of the process will serve. Half the descriptors are left to the node's own work.
var lobby = &accept.Lobby{Bytes: accept.DefaultLobbyBytes, Descriptors: accept.MaxConnections() / 2}

// Server connects feed servers to the stores at one address.
type Server struct {
	cluster uint64
	stores  sync.Map // store ID to *Store
	ports   sync.WaitGroup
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
	server.Lobby = lobby
	server.Handle(Protocol, func(ctx context.Context, conn net.Conn) {
		denied := mayCapture(conn, security.PeerOf(ctx))
		if denied != nil {
			accept.AccountOf(ctx).Recall()
		}
		s.serve(ctx, conn, denied)
	})
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	s.ports.Add(1)
	context.AfterFunc(ctx, func() {
		defer s.ports.Done()
		_ = server.Close() // Only the first call waits until the port is free.
		stop()
	})
	go server.Serve(serving)
	return server.Address(), nil
}

// Wait returns once the context of each Listen has ended, and its port is free.
func (s *Server) Wait() { s.ports.Wait() }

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
		s.serve(ctx, conn, logIfDenied(conn, security.Identity{}, checkLoopback(seen)))
	default:
		unseen := refusal.Denied.Because("this store cannot see who calls on a %T: it must use storefeed's ServeTLS or ServeInsecure", conn)
		s.serve(ctx, conn, logIfDenied(conn, security.Identity{}, unseen))
	}
}

// ServeTLS is ServeConn for a TLS connection inside a wrapper, such as a port multiplexer's. state is
// that of its finished handshake, which must have verified the caller's certificate.
func (s *Server) ServeTLS(ctx context.Context, conn net.Conn, state tls.ConnectionState) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	config := security.AcceptedUnder(&state)
	security.OnDistrust(ctx, config, &state, stop)
	s.serve(ctx, conn, mayCapture(conn, security.Admit(ctx, config, &state, helloTimeout)))
}

// ServeInsecure is ServeConn with no check of the caller, who can then read every change.
func (s *Server) ServeInsecure(ctx context.Context, conn net.Conn) {
	s.serve(ctx, conn, nil)
}

func mayCapture(conn net.Conn, caller security.Identity) error {
	return logIfDenied(conn, caller, caller.May(security.OpCapture))
}

func logIfDenied(conn net.Conn, caller security.Identity, err error) error {
	return security.Attempt{Caller: caller, From: fmt.Sprint(conn.RemoteAddr()), Operation: security.OpCapture}.LogIfDenied(err)
}

func checkLoopback(conn *net.TCPConn) error {
	if from, ok := conn.RemoteAddr().(*net.TCPAddr); ok && from.IP.IsLoopback() {
		return nil
	}
	return refusal.Denied.Because("this store serves plain TCP on loopback only: it must use TLS, or storefeed's ServeInsecure")
}

// serve answers the hello with denied, unless that is nil.
func (s *Server) serve(ctx context.Context, conn net.Conn, denied error) {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	if err := s.converse(ctx, conn, &running, stop, denied); err != nil {
		if reason, ok := errors.AsType[refusal.Reason](err); ok && !errors.As(err, new(*refusal.Error)) {
			err = reason.If(err)
		}
		_, _ = conn.Write(wire.AppendRefusal(nil, 0, err))
	}
}

// readHello returns the cluster and the store that a connection is for. It reads nothing longer than a hello.
func readHello(conn net.Conn, reader *wire.FrameReader) (cluster, id uint64, err error) {
	_ = conn.SetReadDeadline(time.Now().Add(helloTimeout))
	if op, length, err := reader.Peek(); err != nil || op != storewire.OpHello || length > helloBytes {
		return 0, 0, wire.ErrMalformed
	}
	hello, err := reader.One()
	if err != nil {
		return 0, 0, err
	}
	_ = conn.SetReadDeadline(time.Time{})
	return storewire.DecodePair(hello.Body)
}

// converse calls stop if the caller hangs up.
func (s *Server) converse(ctx context.Context, conn net.Conn, running *sync.WaitGroup, stop func(), denied error) error {
	reader := wire.NewFrameReader(conn)
	cluster, id, err := readHello(conn, reader)
	switch {
	case err != nil:
		return refusal.Invalid.Because("the connection did not start with this release's hello: is the feed server older than the store?")
	case denied != nil:
		return denied
	case cluster != s.cluster:
		return refusal.WrongCluster.Because("this store is in cluster %d, not %d", s.cluster, cluster)
	}
	requests := make(chan wire.Frame)
	running.Go(func() {
		defer close(requests)
		defer stop()
		readRequests(ctx, reader, requests)
	})
	for {
		if _, known := s.stores.Load(id); !known {
			return refusal.NotFound.Because("store %d is not at this address", id)
		}
		request, open := <-requests
		if !open {
			return nil
		}
		// A connection that was idle serves the store that has the ID now.
		store, _ := s.stores.Load(id)
		if err := store.(*Store).handle(ctx, conn, request, running); err != nil {
			return err
		}
	}
}

func (s *Store) handle(ctx context.Context, conn net.Conn, request wire.Frame, running *sync.WaitGroup) error {
	switch request.Op {
	case storewire.OpFollow:
		run, position, err := storewire.DecodePair(request.Body)
		if err != nil {
			return refusal.Invalid.If(err)
		}
		f := s.follow(storewire.Cursor{Run: run, Position: position})
		defer f.close()
		return f.run(ctx, conn)
	case storewire.OpScan:
		c := &scan{store: s, request: new(storewire.Scan)}
		if err := c.request.Decode(request.Body); err != nil {
			return refusal.Invalid.If(err)
		}
		return c.serve(ctx, conn, running)
	default:
		return refusal.Invalid.Because("message %d is not a request", request.Op)
	}
}

// serve runs a scan, and shows meanwhile that the store is alive, so that the scan needs no deadline.
// A slow call of Storage may outlast it, and is then still one of running.
func (c *scan) serve(ctx context.Context, conn net.Conn, running *sync.WaitGroup) error {
	type result struct {
		answer *storewire.Answer
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer c.turns().abandon(&c.turn)
	defer cancel()
	done, began := make(chan result, 1), time.Now()
	running.Go(func() {
		answer, err := c.run(ctx, func() bool { return time.Since(began) > scanTime && (!c.sums() || time.Since(began) > sumTime) })
		done <- result{answer, err}
	})
	check := time.NewTicker(scanTime)
	defer check.Stop()
	for {
		var r result
		select {
		case r = <-done:
		case <-check.C:
			r.answer, r.err = c.skipSlowPart()
		}
		switch {
		case r.err != nil:
			return r.err
		case r.answer != nil:
			return c.send(conn, r.answer)
		}
		if _, err := conn.Write(wire.AppendFrame(nil, 0, storewire.OpWorking, nil)); err != nil {
			return err
		}
	}
}

// readRequests passes on each request, until the connection ends.
func readRequests(ctx context.Context, reader *wire.FrameReader, requests chan<- wire.Frame) {
	for {
		frames, err := reader.Next()
		if err != nil {
			return
		}
		for _, frame := range frames {
			frame.Body = bytes.Clone(frame.Body)
			select {
			case requests <- frame:
			case <-ctx.Done():
				return
			}
		}
	}
}
