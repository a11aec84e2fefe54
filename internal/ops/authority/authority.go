// Package authority signs a cluster's certificates, and writes the folders that tlsfolder loads.
package authority

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/tlsfolder"
)

const (
	authorityKeyFile = "ca.key"
	certificateBlock = "CERTIFICATE"
	authorityLife    = 10 * 365 * 24 * time.Hour
)

// Authority signs a cluster's certificates.
type Authority struct {
	pair tls.Certificate
	// trusted are the certificates in its ca.crt: its own, and another's during a move between them.
	trusted [][]byte
}

// Open loads the authority in dir, creating one if dir holds neither of its files.
func Open(dir string) (authority *Authority, created bool, err error) {
	certPath, keyPath := filepath.Join(dir, tlsfolder.AuthorityFile), filepath.Join(dir, authorityKeyFile)
	// The certificate is written last, so a folder that has one needs no lock.
	if missing(certPath) {
		err = locked(dir, func() (err error) {
			created, err = found(dir, newAuthority)
			return err
		})
		if err != nil {
			return nil, false, err
		}
	}
	if authority, err = load(certPath, keyPath); err == nil {
		err = authority.checkDates()
	}
	if err != nil {
		return nil, false, fmt.Errorf("cannot sign with the authority in %s: %w", dir, err)
	}
	return authority, created, nil
}

func (a *Authority) checkDates() error {
	switch own, now := a.pair.Leaf, time.Now(); {
	case now.After(own.NotAfter):
		return fmt.Errorf("it expired at %s. Name an empty folder with --ca, and issue every certificate again with --overwrite", own.NotAfter.UTC().Format(time.RFC3339))
	case now.Before(own.NotBefore):
		return fmt.Errorf("it is not valid until %s: check this machine's clock", own.NotBefore.UTC().Format(time.RFC3339))
	default:
		return nil
	}
}

func newAuthority() (certificate, key []byte, err error) {
	return newPair(&x509.Certificate{
		Subject:  pkix.Name{CommonName: "Quarry CA " + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityLife),
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil)
}

func load(certPath, keyPath string) (*Authority, error) {
	trusted, err := readCertificates(certPath)
	if err != nil {
		return nil, err
	}
	key, err := os.ReadFile(keyPath)
	if err != nil {
		return nil, err
	}
	err = fmt.Errorf("%s holds no PEM certificate", certPath)
	for _, certificate := range trusted {
		var pair tls.Certificate
		pair, err = tls.X509KeyPair(encodePEM(certificateBlock, certificate), key)
		if err == nil {
			pair.Certificate = append(pair.Certificate, intermediates(trusted, certificate)...)
			return &Authority{pair: pair, trusted: trusted}, nil
		}
	}
	return nil, err
}

// intermediates returns the certificates, other than own, that are not roots.
func intermediates(certificates [][]byte, own []byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(certificates), func(der []byte) bool { return bytes.Equal(der, own) || isRoot(der) })
}

func isRoot(der []byte) bool {
	certificate, err := x509.ParseCertificate(der)
	return err != nil || bytes.Equal(certificate.RawIssuer, certificate.RawSubject)
}

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Expiry returns when a certificate issued now will expire: after life, or with the authority.
func (a *Authority) Expiry(life time.Duration) time.Time {
	return time.Now().Add(min(life, time.Until(a.pair.Leaf.NotAfter)))
}

// Shortens reports whether the authority expires before life is over.
func (a *Authority) Shortens(life time.Duration) bool { return time.Until(a.pair.Leaf.NotAfter) < life }

// Issue writes a TLS folder for id, replacing any certificate in dir. Hosts are the names and
// addresses at which others reach the holder; a certificate without any cannot be used to listen.
func (a *Authority) Issue(dir string, id security.Identity, hosts []string, life time.Duration) error {
	if !missing(filepath.Join(dir, authorityKeyFile)) {
		return fmt.Errorf("%s is an authority's folder, whose %s must not be handed out: choose another", dir, authorityKeyFile)
	}
	// The name says who owns a subscription, so it must not be "." or "..".
	whole, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:     security.Subject(filepath.Base(whole)),
		URIs:        []*url.URL{id.URI()},
		NotAfter:    a.Expiry(life),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if len(hosts) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := newPair(template, &a.pair)
	if err != nil {
		return err
	}
	return locked(dir, func() error {
		if err := a.writeTrusted(filepath.Join(dir, tlsfolder.AuthorityFile)); err != nil {
			return err
		}
		return replacePair(dir, certificate, key)
	})
}

// writeTrusted gives a holder the authority's own ca.crt. A holder that trusts several authorities
// is moving between them, and keeps them all: only the operator knows when the move is over.
func (a *Authority) writeTrusted(path string) error {
	trusted, err := readCertificates(path)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case len(trusted) < 2:
		trusted = a.trusted
	case slices.ContainsFunc(trusted, func(der []byte) bool { return bytes.Equal(der, a.pair.Leaf.Raw) }):
		return nil
	default:
		trusted = append(trusted, a.pair.Leaf.Raw)
	}
	return writeFile(path, encodePEM(certificateBlock, trusted...), 0o644)
}

// CountTrusted returns how many root authorities the holder of the TLS folder dir trusts.
func CountTrusted(dir string) (int, error) {
	trusted, err := readCertificates(filepath.Join(dir, tlsfolder.AuthorityFile))
	return len(trusted) - len(intermediates(trusted, nil)), err
}

// newPair makes a key and a certificate for it, as PEM. Without a signer, the certificate signs itself.
func newPair(template *x509.Certificate, signer *tls.Certificate) (certificate, keyText []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-security.Backdate)
	certDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	// With the intermediate authorities, it also satisfies those who trust only the root.
	chain := append([][]byte{certDER}, intermediates(signer.Certificate, nil)...)
	return encodePEM(certificateBlock, chain...), encodePEM("PRIVATE KEY", keyDER), err
}

func encodePEM(kind string, blocks ...[]byte) (text []byte) {
	for _, der := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
	}
	return text
}

// readCertificates returns the DER of each certificate in a PEM file.
func readCertificates(path string) (certificates [][]byte, err error) {
	text, err := os.ReadFile(path)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certificateBlock {
			certificates = append(certificates, block.Bytes)
		}
	}
	return certificates, err
}
