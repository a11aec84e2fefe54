package security

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// Credentials are what a TLS folder held at one time.
type Credentials struct {
	Pair        tls.Certificate
	Authorities []*x509.Certificate
	Pool        *x509.CertPool
	// Replaced ends once there are newer ones.
	Replaced context.Context
}

// Verify says why the holder's own peers would turn its certificate away, if they would.
func (c *Credentials) Verify(usage x509.ExtKeyUsage) error {
	options := x509.VerifyOptions{Roots: c.Pool, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, der := range c.Pair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(der)
		if err != nil {
			return err
		}
		options.Intermediates.AddCert(intermediate)
	}
	_, err := c.Pair.Leaf.Verify(options)
	return err
}

func (c *Credentials) trusted(chains [][]*x509.Certificate) [][]*x509.Certificate {
	return slices.DeleteFunc(slices.Clone(chains), func(chain []*x509.Certificate) bool {
		return !slices.ContainsFunc(c.Authorities, chain[len(chain)-1].Equal)
	})
}

// RenewedKey is a private key whose certificate is renewed. A tls.Config has no callback for the
// authorities that a dialler trusts, so the key carries the newest credentials through every Clone.
type RenewedKey struct {
	crypto.Signer
	Newest func() *Credentials
	// FirstPool is the one that the config was made with. One that its user has put in its place is not renewed.
	FirstPool *x509.CertPool
}

func renewedKey(config *tls.Config) (key RenewedKey, renewed bool) {
	if config != nil && len(config.Certificates) > 0 {
		key, renewed = config.Certificates[0].PrivateKey.(RenewedKey)
	}
	return key, renewed
}

// Newest reads the folder. It returns nil for a config that is never renewed.
func Newest(config *tls.Config) *Credentials {
	if key, renewed := renewedKey(config); renewed {
		return key.Newest()
	}
	return nil
}

// isFollowed says whether one of config's pools is renewed.
func isFollowed(config *tls.Config, pool *x509.CertPool) bool {
	key, renewed := renewedKey(config)
	return renewed && pool == key.FirstPool
}

// Current returns config with its newest credentials. Every handshake must begin with it.
func Current(config *tls.Config) *tls.Config {
	now := Newest(config)
	if now == nil {
		return config
	}
	config = config.Clone()
	for _, pool := range []**x509.CertPool{&config.RootCAs, &config.ClientCAs} {
		if isFollowed(config, *pool) {
			*pool = now.Pool
		}
	}
	config.Certificates = append([]tls.Certificate{now.Pair}, config.Certificates[1:]...)
	// A ticket would outlast the credentials that it was issued under, unless resume sees to it.
	config.SessionTicketsDisabled = true
	return config
}
