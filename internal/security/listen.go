package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"quarry.example/quarry/internal/refusal"
)

// CheckListen refuses an address that other machines can reach, unless the listener is secured
// with TLS or the operator has accepted the risk.
func CheckListen(address string, secured, insecure bool) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%q is not an address of the form HOST:PORT", address)
	}
	if secured || insecure || isLoopback(host) {
		return nil
	}
	return fmt.Errorf("refusing to listen on %s without TLS, since anyone who can reach it could change the cluster: "+
		"give --tls FOLDER (see \"quarry certs\"), or --insecure if the network is trusted", address)
}

// CheckOwnRole refuses to start a server with credentials that the others would turn away. A nil
// config passes.
func CheckOwnRole(config *tls.Config, role Role) error {
	if config == nil {
		return nil
	}
	own := config.Certificates[0].Leaf
	if id := identityIn(own); id.Role != role {
		return fmt.Errorf("--tls holds %s, and this server needs the role %s", id, role)
	}
	if _, err := own.Verify(x509.VerifyOptions{Roots: config.RootCAs}); err != nil {
		return fmt.Errorf("--tls holds a certificate that cannot be used: %w", err)
	}
	return nil
}

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

// GuardHTTP serves only callers that may perform operation, and nothing to a page from another
// origin. Without TLS, it also refuses requests for a host name other than localhost and
// ownHost: a page could have pointed its own name at this server.
func GuardHTTP(operation, ownHost string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, err := range []error{checkHost(r, ownHost), checkOrigin(r), Peer(r.TLS).May(operation)} {
			if err != nil {
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		next.ServeHTTP(w, r)
	})
}

func checkHost(r *http.Request, ownHost string) error {
	host := (&url.URL{Host: r.Host}).Hostname()
	if r.TLS != nil || net.ParseIP(host) != nil || isLoopback(host) || strings.EqualFold(host, ownHost) {
		return nil
	}
	return refusal.Denied.Because("without TLS, ask for this server by its IP address or by the name it listens on, not as %q", host)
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
