package security

import (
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
	"time"

	"quarry.example/quarry/tlsfolder"
)

const (
	authorityKeyFile = "ca.key"
	authorityLife    = 10 * 365 * 24 * time.Hour
	// backdate lets a machine whose clock is a little behind accept a new certificate.
	backdate = time.Hour
)

// Authority signs a cluster's certificates.
type Authority struct {
	pair tls.Certificate
}

// OpenAuthority loads the authority in dir, creating one if dir holds neither of its files.
func OpenAuthority(dir string) (authority *Authority, created bool, err error) {
	certPath, keyPath := filepath.Join(dir, tlsfolder.AuthorityFile), filepath.Join(dir, authorityKeyFile)
	if created = missing(certPath) && missing(keyPath); created {
		template := &x509.Certificate{
			Subject:  pkix.Name{CommonName: "Quarry CA " + rand.Text()[:8]},
			NotAfter: time.Now().Add(authorityLife),
			KeyUsage: x509.KeyUsageCertSign,
			IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}
		if err := writePair(certPath, keyPath, template, nil); err != nil {
			return nil, false, err
		}
	}
	pair, err := tls.LoadX509KeyPair(certPath, keyPath)
	if err != nil {
		return nil, false, fmt.Errorf("cannot sign with the authority in %s: %w", dir, err)
	}
	return &Authority{pair: pair}, created, nil
}

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Expiry returns when a certificate issued now will expire: after life, or with the authority.
func (a *Authority) Expiry(life time.Duration) time.Time {
	return time.Now().Add(min(life, time.Until(a.pair.Leaf.NotAfter)))
}

// Issue writes a TLS folder for id, replacing any in dir. Hosts are the names and addresses at which
// others reach the holder; a certificate without any cannot be used to listen.
func (a *Authority) Issue(dir string, id Identity, hosts []string, life time.Duration) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: filepath.Base(dir)},
		URIs:        []*url.URL{id.uri()},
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
	if err := writePair(filepath.Join(dir, tlsfolder.CertificateFile), filepath.Join(dir, tlsfolder.KeyFile), template, &a.pair); err != nil {
		return err
	}
	return writePEM(filepath.Join(dir, tlsfolder.AuthorityFile), "CERTIFICATE", a.pair.Leaf.Raw, 0o644)
}

// writePair makes a key and a certificate for it. Without a signer, the certificate signs itself.
func writePair(certPath, keyPath string, template *x509.Certificate, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdate)
	certDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(keyPath), 0o700); err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", keyDER, 0o600); err != nil {
		return err
	}
	return writePEM(certPath, "CERTIFICATE", certDER, 0o644)
}

func writePEM(path, kind string, der []byte, mode fs.FileMode) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), mode)
}
