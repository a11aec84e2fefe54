package security

import (
	"crypto/x509"
	"fmt"
	"slices"
)

// CheckSuccessor says why a running process cannot take up next in place of c, if it cannot. The
// answer may change with the time.
func (c *Credentials) CheckSuccessor(next *Credentials) error {
	old, renewed := c.Pair.Leaf, next.Pair.Leaf
	was, is := IdentityIn(old), IdentityIn(renewed)
	if is.Role != was.Role || is.Stores.Last < was.Stores.First || is.Stores.First > was.Stores.Last {
		return fmt.Errorf("it holds %s, in place of %s", is, was)
	}
	usages := []x509.ExtKeyUsage{x509.ExtKeyUsageAny}
	if allows(old, x509.ExtKeyUsageClientAuth) {
		usages = append(usages, x509.ExtKeyUsageClientAuth)
	}
	if Serves(old) {
		if !namesAny(renewed, old) && !namesAny(old, renewed) {
			return fmt.Errorf("its certificate is for the hosts %v, and for none of %v, at which this process is reached until it restarts", Hosts(renewed), Hosts(old))
		}
		usages = append(usages, x509.ExtKeyUsageServerAuth)
	}
	for _, usage := range usages {
		if err := next.Verify(usage); err != nil {
			return err
		}
	}
	return nil
}

// Serves reports whether a certificate is one with which a server or a store listens.
func Serves(certificate *x509.Certificate) bool {
	return slices.Contains([]Role{Replica, Store, Feed, Gateway}, IdentityIn(certificate).Role) &&
		len(Hosts(certificate)) > 0 && allows(certificate, x509.ExtKeyUsageServerAuth)
}

// Hosts returns the names and addresses in a certificate.
func Hosts(certificate *x509.Certificate) []string {
	hosts := slices.DeleteFunc(slices.Clone(certificate.DNSNames), func(name string) bool { return name == "" })
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

func namesAny(certificate, of *x509.Certificate) bool {
	return slices.ContainsFunc(Hosts(of), func(host string) bool { return certificate.VerifyHostname(host) == nil })
}

func allows(certificate *x509.Certificate, usage x509.ExtKeyUsage) bool {
	listed := certificate.ExtKeyUsage
	return len(listed) == 0 || slices.Contains(listed, usage) || slices.Contains(listed, x509.ExtKeyUsageAny)
}
