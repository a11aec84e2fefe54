package security

import (
	"crypto/tls"
	"fmt"
)

// Server is whom a dialler means to reach: the holder of a Role, or the store with a StoreID.
//
// A host name proves too little. Machines run several roles, and one holder can listen at the
// address of another that is down.
type Server interface {
	check(reached Identity) error
}

func (r Role) check(reached Identity) error {
	if r != "" && reached.Role == r {
		return nil
	}
	return fmt.Errorf("the server presents %s, and must have the role %s", reached, r)
}

// StoreID is the Server that has a store's certificate for this ID.
type StoreID uint64

func (s StoreID) check(reached Identity) error {
	if reached.isStore(uint64(s)) {
		return nil
	}
	return fmt.Errorf("the server presents %s, and must be store %d", reached, s)
}

// Itself is the Server that a process with this role reaches by dialling its own port. The address,
// such as 0.0.0.0, need not be in its certificate.
type Itself Role

func (i Itself) check(reached Identity) error { return Role(i).check(reached) }

// Expect returns a copy of config, with its newest credentials, whose handshakes fail with anyone but server. That is before the
// dialler has sent a request, or its own certificate.
func Expect(config *tls.Config, server Server) *tls.Config {
	// VerifiedChains would be empty for a config that verifies chains in callbacks of its own.
	expecting := alsoVerifying(config, func(state tls.ConnectionState) error {
		reached := IdentityIn(state.PeerCertificates[0])
		if revoked.covers(state.VerifiedChains) {
			return fmt.Errorf("the server presents %s", describeRevoked(reached.name))
		}
		return server.check(reached)
	})
	if _, own := server.(Itself); own {
		if hosts := Hosts(expecting.Certificates[0].Leaf); len(hosts) > 0 {
			expecting.ServerName = hosts[0]
		}
	}
	return expecting
}

// alsoVerifying returns a copy of config, with its newest credentials, that calls verify after its own checks.
func alsoVerifying(config *tls.Config, verify func(tls.ConnectionState) error) *tls.Config {
	verifying := Current(config).Clone()
	verifying.VerifyConnection = func(state tls.ConnectionState) error {
		if config.VerifyConnection != nil {
			if err := config.VerifyConnection(state); err != nil {
				return err
			}
		}
		return verify(state)
	}
	return verifying
}

// Own returns the identity in a process's own credentials, or the zero Identity for a nil config.
func Own(config *tls.Config) Identity {
	if config == nil {
		return Identity{}
	}
	return IdentityIn(config.Certificates[0].Leaf)
}

// OwnLimits returns the limits in a process's newest credentials. They are nil too if config has none that can be read.
func OwnLimits(config *tls.Config) *Limits {
	if newest := Newest(config); newest != nil {
		return IdentityIn(newest.Pair.Leaf).Limits
	} else if config == nil || len(config.Certificates) == 0 || config.Certificates[0].Leaf == nil {
		return nil
	}
	return Own(config).Limits
}
