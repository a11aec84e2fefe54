// Package tlsfolder loads the credentials that "quarry certs" writes: a folder that holds the
// cluster's certificate authority, one certificate and its key.
//
// The files are read once, so a program must restart to take up a renewed certificate.
package tlsfolder

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
)

// The files in a folder. They are PEM, and named as in a Kubernetes TLS secret.
const (
	AuthorityFile   = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
)

// Load returns a mutual TLS configuration that serves both for listening and for dialling.
func Load(dir string) (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, CertificateFile), filepath.Join(dir, KeyFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a usable TLS folder: %w", dir, err)
	}
	authorityPath := filepath.Join(dir, AuthorityFile)
	authority, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("%s is not a usable TLS folder: %w", dir, err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{pair},
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}, nil
}
