package admin

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"

	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/security"
)

// listenTLS lets in a caller without a certificate, for the probes. It may do nothing else.
func listenTLS(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(listener, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := security.Current(config).Clone()
		// A ticket would outlast the authority that it was issued under.
		current.ClientAuth, current.SessionTicketsDisabled = tls.VerifyClientCertIfGiven, true
		return current, nil
	}})
}

// stillTrusted ends a connection that was accepted under an authority which has since been dropped.
func stillTrusted(config *tls.Config, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil && !security.StillTrusted(config, r.TLS) {
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(w, r)
	})
}

// serverLog picks the failed handshakes out of what net/http logs, and passes the rest on.
type serverLog struct{ rest io.Writer }

func (l serverLog) Write(line []byte) (int, error) {
	failure, isHandshake := strings.CutPrefix(strings.TrimSpace(string(line)), "http: TLS handshake error from ")
	remote, cause, _ := strings.Cut(failure, ": ")
	if !isHandshake || cause == io.EOF.Error() {
		return l.rest.Write(line)
	}
	accept.LogFailedHandshake(remote, errors.New(cause))
	return len(line), nil
}

// selfTLS lets a process dial itself at an address, such as 0.0.0.0, that is not in its certificate.
func selfTLS(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	if leaf := config.Certificates[0].Leaf; len(leaf.DNSNames) > 0 {
		config.ServerName = leaf.DNSNames[0]
	} else if len(leaf.IPAddresses) > 0 {
		config.ServerName = leaf.IPAddresses[0].String()
	}
	return config
}
