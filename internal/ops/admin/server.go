// Package admin is a server's HTTP port: JSON for the reads, metrics, profiles and the dashboard.
//
// On a replica it runs each call in the process, with its caller's identity and within the read budget.
// On other servers it is a gRPC client like any other. The caller checks the address with security.CheckListen first.
//
// The generated routes only read, since a feed server calls them with its own certificate. A field that is misspelt or
// misplaced is refused, never passed over. The requests in progress are bounded, and more are refused at once.
package admin

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/serving/port"
)

const (
	// maxRequests is the most JSON requests in progress, watches included. More are refused with 429.
	maxRequests = 256
	maxScrapes  = 8
	// askTimeout is how long a scrape waits for a server's figures.
	askTimeout = 2 * time.Second
	// A request costs the budget requestCost. Past requestPatience it goes ahead: a probe often has one second, and a late one restarts the server.
	requestCost, requestPatience = 120 * time.Microsecond, 250 * time.Millisecond

	jsonPrefix = "/v1/"
)

// Config describes an HTTP port.
type Config struct {
	// Listen is the address of the HTTP port, and Server that on which the process's gRPC port listens.
	Listen, Server string
	// TLS holds the process's own credentials, or is nil.
	TLS    *tls.Config
	Logger *slog.Logger
}

// Server is an open HTTP port.
type Server struct {
	config   Config
	listener *port.Web
	self     grpc.ClientConnInterface
	routes   *http.ServeMux
	json     *runtime.ServeMux
	metrics  *prometheus.Registry
	// running counts the JSON requests in progress.
	running *fairshare.Pool
	// release frees what the routes hold.
	release func()
}

// listenBeside opens the HTTP port of a server that it reaches by gRPC.
func listenBeside(config Config, feed quarryv1.FeedServiceServer) (*Server, error) {
	self, err := dial.GRPC(config.Server, config.TLS, security.Itself(security.Own(config.TLS).Role))
	if err != nil {
		return nil, err
	}
	return listen(config, onBehalf{self, feed}, func() { _ = self.Close() })
}

// listen calls release if it fails, and otherwise leaves that to Serve.
func listen(config Config, self grpc.ClientConnInterface, release func()) (*Server, error) {
	listener, err := port.ListenWeb(config.Listen, config.TLS)
	if err != nil {
		release()
		return nil, fmt.Errorf("opening the HTTP port: %w", err)
	}
	s := &Server{
		config: config, listener: listener, self: self, routes: http.NewServeMux(), json: newJSONRoutes(),
		metrics: prometheus.NewRegistry(), running: fairshare.NewPool(maxRequests), release: release,
	}
	s.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if config.TLS != nil {
		s.metrics.MustRegister(certificateExpiry(config.TLS))
	}
	s.handle("/metrics", security.OpBrowse, s.ofOwnKeys(promhttp.HandlerFor(s.metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})))
	s.handle(jsonPrefix, security.OpBrowse, s.limited(sizedBodies(s.json)))
	s.handle("/debug/pprof/", security.OpProfile, http.HandlerFunc(pprof.Index))
	s.handle("/debug/pprof/profile", security.OpProfile, http.HandlerFunc(pprof.Profile))
	s.handle("/debug/pprof/trace", security.OpProfile, http.HandlerFunc(pprof.Trace))
	return s, nil
}

func (s *Server) handle(pattern, operation string, handler http.Handler) {
	host, _, _ := net.SplitHostPort(s.config.Listen)
	s.routes.Handle(pattern, security.GuardHTTP(operation, host, s.config.TLS, handler))
}

// ofOwnKeys refuses a caller that is limited to fewer keys than this process is.
func (s *Server) ofOwnKeys(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller := security.PeerOf(r.Context()); caller.Limits != nil {
			if err := caller.Limits.CheckProcess(security.OwnLimits(s.config.TLS)); err != nil {
				security.LogHTTPDenial(r, caller, err)
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) limited(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own := s.running.Of(security.PeerOf(r.Context()).Claimant())
		if !own.TryAcquire(1) {
			port.RefuseForOverload(w, r, fmt.Sprintf("this caller has its share of the %d requests that may be in progress", maxRequests))
			return
		}
		defer own.Release(1)
		next.ServeHTTP(w, r)
	})
}

// Serve answers requests until ctx ends, and then releases the port.
func (s *Server) Serve(ctx context.Context) {
	defer s.release()
	s.listener.Serve(ctx, paced(s.routes), s.config.Logger)
}

// paced has requests wait for a turn. Those for JSON have one as reads, unless they fail before that. So each that fails
// has one at its end, but for overload, which is refused only after a turn or a wait.
func paced(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, jsonPrefix) {
			port.PaceRequest(r.Context(), requestCost, requestPatience)
			next.ServeHTTP(w, r)
			return
		}
		answer := &statusNoted{ResponseWriter: w}
		next.ServeHTTP(answer, r)
		if answer.status >= http.StatusMultipleChoices && answer.status != http.StatusTooManyRequests {
			port.PayForRefusal(r)
		}
	})
}

type statusNoted struct {
	http.ResponseWriter
	status int
}

func (w *statusNoted) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (w *statusNoted) Unwrap() http.ResponseWriter { return w.ResponseWriter }
