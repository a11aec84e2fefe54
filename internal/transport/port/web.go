package port

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/region"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
)

// Web is a server's second port, which speaks HTTP. With TLS it lets in a caller without a
// certificate, for the probes: every other route must be behind GuardHTTP.
type Web struct {
	*accept.Listener
	// lent has the webConn of each connection that net/http holds.
	lent sync.Map
}

type webConn struct {
	ctx    context.Context
	closed func()
}

// ListenWeb opens address. With a nil tlsConfig, connections are plain TCP.
func ListenWeb(address string, tlsConfig *tls.Config) (*Web, error) {
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.ClientAuth = tls.VerifyClientCertIfGiven
	}
	listener, err := accept.Listen(address, tlsConfig)
	if err != nil {
		return nil, err
	}
	listener.NotTLS = "HTTP/1.0 400 Bad Request\r\n\r\nThis port takes HTTPS, and the request was in plain HTTP.\n"
	return &Web{Listener: listener}, nil
}

// Serve gives requests to handler until ctx ends, and then closes the port and its connections.
func (w *Web) Serve(ctx context.Context, handler http.Handler, logger *slog.Logger) {
	var running sync.WaitGroup
	defer running.Wait()
	server := &http.Server{
		Handler:           http.MaxBytesHandler(handler, region.MaxMessageBytes),
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ConnContext:       func(_ context.Context, conn net.Conn) context.Context { return w.find(conn).ctx },
		ConnState:         w.changed,
	}
	to := newHandoff(ctx, w.Listener)
	running.Go(func() { _ = server.Serve(to) })
	w.HandleAll(func(ctx context.Context, conn net.Conn) {
		ctx, closed := context.WithCancel(ctx)
		defer closed()
		w.lent.Store(conn, &webConn{ctx: ctx, closed: closed})
		if !to.lend(ctx, conn) {
			w.lent.Delete(conn)
		}
	})
	w.Listener.Serve(ctx)
}

func (w *Web) find(conn net.Conn) *webConn {
	found, _ := w.lent.Load(conn)
	return found.(*webConn)
}

func (w *Web) changed(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		w.find(conn).closed()
		w.lent.Delete(conn)
	}
}
