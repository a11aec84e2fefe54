package security

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
)

// httpGatePatience is longer than a connection's, since most who call over HTTP do not try again.
const httpGatePatience = 5 * time.Second

// GuardHTTP serves only callers that may perform operation, and nothing to a page from another
// origin. If the listener has no TLS config, it also refuses requests for a host name other
// than localhost and ownHost: a page could have pointed its own name at this server. The
// request's context names the caller, for PeerOf.
func GuardHTTP(operation, ownHost string, config *tls.Config, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, wrongHost := Admit(r.Context(), config, r.TLS, httpGatePatience), error(nil)
		if config == nil {
			caller, wrongHost = Unchecked(), CheckHost(r, ownHost)
		} else if caller.Unvetted() {
			http.Error(w, caller.unvetted.Error(), http.StatusServiceUnavailable)
			return
		}
		for _, err := range []error{wrongHost, checkOrigin(r), caller.May(operation)} {
			if err != nil {
				LogHTTPDenial(r, caller, err)
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		next.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), caller)))
	})
}

// LogHTTPDenial leaves out the request's query, which may hold keys.
func LogHTTPDenial(r *http.Request, caller Identity, err error) {
	_ = Attempt{Caller: caller, From: r.RemoteAddr, Operation: r.Method + " " + r.URL.Path}.LogIfDenied(err)
}

// CheckHost refuses a request for any host but an IP address, localhost or ownHost.
func CheckHost(r *http.Request, ownHost string) error {
	host := (&url.URL{Host: r.Host}).Hostname()
	if net.ParseIP(host) != nil || IsLoopback(host) || strings.EqualFold(host, ownHost) {
		return nil
	}
	return refusal.Denied.Because("ask for this server by its IP address or by the name it listens on, not as %q", host)
}

// checkOrigin covers GET too, unlike http.CrossOriginProtection: a GET here can start a profile or
// a long scan. Following a link to the dashboard's front page is harmless, and allowed.
func checkOrigin(r *http.Request) error {
	if r.Method == http.MethodGet && r.URL.Path == "/" {
		return nil
	}
	asPost := *r
	asPost.Method = http.MethodPost
	if http.NewCrossOriginProtection().Check(&asPost) != nil {
		return refusal.Denied.Because("the request comes from a page on another origin")
	}
	return nil
}
