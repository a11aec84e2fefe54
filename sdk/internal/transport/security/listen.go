package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
)

// CheckListen refuses an address that other machines can reach, unless the listener is secured
// with TLS or the operator has accepted the risk.
func CheckListen(address string, secured, insecure bool) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%q is not an address of the form HOST:PORT", address)
	}
	if secured || insecure || IsLoopback(host) {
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
	if id := IdentityIn(own); id.Role != role {
		return fmt.Errorf("--tls holds %s, and this server needs the role %s", id, role)
	}
	if err := (&Credentials{Pair: config.Certificates[0], Pool: config.RootCAs}).Verify(x509.ExtKeyUsageServerAuth); err != nil {
		return fmt.Errorf("--tls holds a certificate that cannot be used: %w", err)
	}
	return nil
}

// CheckCanListen refuses credentials that no caller would accept from a server. A nil config passes.
func CheckCanListen(config *tls.Config) error {
	if config == nil {
		return nil
	}
	if own := config.Certificates[0].Leaf; len(Hosts(own)) == 0 || !allows(own, x509.ExtKeyUsageServerAuth) {
		return errors.New(`--tls holds a certificate that cannot be used to listen: give "quarry certs" the --hosts at which this process is reached`)
	}
	return nil
}

// IsLoopback reports whether only this machine can reach host.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}
