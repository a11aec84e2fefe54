// Package storehttp gives a storage node's own HTTP port the checks that Quarry's ports have.
package storehttp

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
)

var errDistrusted = &refusal.Error{
	Reason: refusal.Denied, Cause: "this connection's certificate has expired or been revoked, or its authority is no longer trusted: connect again with a current one",
}

// Guard checks each request to a listener that has config, which is nil if it has no TLS.
//
// With TLS, GET and HEAD take the role store, subscriber, feed or admin, and other methods store or admin. Either way it
// refuses pages from another origin, and requests for any host but an IP address, localhost or ownHost.
func Guard(config *tls.Config, ownHost string, next http.Handler) http.Handler {
	read := security.GuardHTTP(security.OpReadKeys, ownHost, config, next)
	write := security.GuardHTTP(security.OpWriteKeys, ownHost, config, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, distrust := context.WithCancel(r.Context())
		defer distrust()
		if config != nil && r.TLS != nil {
			security.OnDistrust(ctx, config, r.TLS, distrust)
		}
		switch err := security.CheckHost(r, ownHost); {
		case err != nil:
			security.LogHTTPDenial(r, security.Verified(r.TLS), err)
			http.Error(w, err.Error(), http.StatusForbidden)
		case r.Context().Err() != nil:
			// The caller has hung up, and its certificate may not have been checked.
			http.Error(w, r.Context().Err().Error(), http.StatusServiceUnavailable)
		case ctx.Err() != nil:
			// A caller that has renewed shows its new certificate only on a new connection.
			w.Header().Set("Connection", "close")
			security.LogHTTPDenial(r, security.Verified(r.TLS), errDistrusted)
			http.Error(w, errDistrusted.Cause, http.StatusForbidden)
		case r.Method == http.MethodGet || r.Method == http.MethodHead:
			read.ServeHTTP(w, r.WithContext(ctx))
		default:
			write.ServeHTTP(w, r.WithContext(ctx))
		}
	})
}

// mostConnections bounds a KeptClient's, those that are being dialled included. Further calls wait for one.
const mostConnections = 256

// dialer gives up by itself, since net/http goes on dialling after a request has ended.
var dialer = net.Dialer{Timeout: silence}

// Client returns a client for one call to a store. With a config, it speaks only to that store's certificate.
func Client(config *tls.Config, store uint64) *http.Client {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: dialer.DialContext, TLSHandshakeTimeout: silence}
	if config != nil {
		transport.TLSClientConfig = security.Expect(config, security.StoreID(store))
	}
	return &http.Client{Transport: transport}
}

// KeptClient is Client for many short calls, such as Raft's, of which it makes 256 at a time. It keeps its connections until
// ctx ends, or the store's certificate expires or is revoked.
func KeptClient(ctx context.Context, config *tls.Config, store uint64) *http.Client {
	transport := &http.Transport{MaxConnsPerHost: mostConnections, MaxIdleConnsPerHost: 32, IdleConnTimeout: time.Minute, DialContext: dialer.DialContext}
	if config != nil {
		transport.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, silence)
			defer cancel()
			return dial.Framed(ctx, address, config, security.StoreID(store), "")
		}
	}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}
