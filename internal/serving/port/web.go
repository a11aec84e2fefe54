package port

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
)

const (
	// A caller with a role may put keys in its URL, in base64 and escaped. One without has only a probe to ask for.
	maxHeaderBytes, maxProbeBytes = 256 << 10, 16 << 10
	// headerByteCost is the memory that a byte of a header takes, if the lines are as short as can be.
	// maxHeaderLines bounds that for a request that has left the lobby.
	headerByteCost, maxHeaderLines = 24, 256

	// maxAdmitted bounds the connections that requests with certificates keep outside the lobby. It is more than the routes allow that last.
	maxAdmitted = 512

	headerTimeout  = 10 * time.Second
	requestTimeout = time.Minute
	idleTimeout    = 2 * time.Minute
)

// Web is a server's second port, which speaks HTTP. With TLS it lets in a caller without a
// certificate, for the probes: every other route must be behind security.GuardHTTP.
//
// A connection is outside the lobby only while the handler has a request of a caller with a role.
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
	listener, err := listen(address, tlsConfig)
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
	start := func(server *http.Server) *handoff {
		server.ErrorLog = slog.NewLogLogger(logger.Handler(), slog.LevelDebug)
		server.ConnContext = func(_ context.Context, conn net.Conn) context.Context { return w.find(conn).ctx }
		server.ReadHeaderTimeout, server.ConnState = headerTimeout, w.changed
		to := newHandoff(ctx, w.Listener)
		running.Go(func() { _ = server.Serve(to) })
		return to
	}
	handler = http.MaxBytesHandler(handler, region.MaxMessageBytes)
	probes := &http.Server{Handler: handler, MaxHeaderBytes: maxProbeBytes, ReadTimeout: headerTimeout, WriteTimeout: headerTimeout}
	probes.SetKeepAlivesEnabled(false)
	byRole := map[bool]*handoff{
		false: start(probes),
		true:  start(&http.Server{Handler: admitting(handler), MaxHeaderBytes: maxHeaderBytes, ReadTimeout: requestTimeout, IdleTimeout: idleTimeout}),
	}
	w.HandleAll(func(ctx context.Context, conn net.Conn) {
		accept.AccountOf(ctx).Await(headerByteCost)
		ctx, closed := context.WithCancel(ctx)
		defer closed()
		w.lent.Store(conn, &webConn{ctx: context.WithValue(ctx, passedKey{}, new(atomic.Bool)), closed: closed})
		if !byRole[security.PeerOf(ctx).HasRole()].lend(ctx, conn) {
			w.lent.Delete(conn)
		}
	})
	w.Listener.Serve(ctx)
}

func admitting(next http.Handler) http.Handler {
	admitted := fairshare.NewPool(maxAdmitted)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lines := 0
		for _, values := range r.Header {
			lines += len(values)
		}
		if lines > maxHeaderLines {
			w.Header().Set("Connection", "close")
			http.Error(w, fmt.Sprintf("invalid: %d header lines are past the limit of %d", lines, maxHeaderLines), http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		if claimant := security.PeerOf(r.Context()).Claimant(); claimant != 0 {
			own := admitted.Of(claimant)
			if !own.TryAcquire(1) {
				w.Header().Set("Connection", "close")
				http.Error(w, "overloaded: this caller has its share of this port's connections", http.StatusTooManyRequests)
				return
			}
			defer own.Release(1)
		}
		account := accept.AccountOf(r.Context())
		account.Admit()
		// net/http keeps the request while it waits for what is left of the body.
		defer account.Recall()
		next.ServeHTTP(w, r)
	})
}

func (w *Web) find(conn net.Conn) *webConn {
	found, _ := w.lent.Load(conn)
	return found.(*webConn)
}

func (w *Web) changed(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		accept.AccountOf(w.find(conn).ctx).Await(headerByteCost)
	}
	if state == http.StateClosed {
		w.find(conn).closed()
		w.lent.Delete(conn)
	}
}
