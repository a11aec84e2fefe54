// Package tlsfolder loads the credentials that "quarry certs" writes: a folder that holds the
// cluster's certificate authority, one certificate and its key.
//
// Load reads the files once. Follow also takes up a renewed certificate, or new authorities.
package tlsfolder

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"quarry.example/quarry/internal/transport/security"
)

// The files in a folder. They are PEM, and named as in a Kubernetes TLS secret. Any intermediate
// authorities follow the holder's own certificate in CertificateFile.
const (
	AuthorityFile   = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
)

// Load returns a mutual TLS configuration that serves both for listening and for dialling.
func Load(dir string) (*tls.Config, error) {
	_, credentials, err := load(dir)
	if err != nil {
		return nil, err
	}
	return newConfig(credentials), nil
}

func newConfig(credentials *security.Credentials) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{credentials.Pair},
		RootCAs:      credentials.Pool,
		ClientCAs:    credentials.Pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// files are a folder's contents.
type files struct{ certificate, key, authorities string }

func load(dir string) (files, *security.Credentials, error) {
	found, err := read(dir)
	if err != nil {
		return found, nil, err
	}
	credentials, err := found.parse(dir)
	return found, credentials, err
}

func read(dir string) (files, error) {
	var texts [3]string
	for i, name := range []string{CertificateFile, KeyFile, AuthorityFile} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return files{}, fmt.Errorf("%s is not a usable TLS folder: %w", dir, err)
		}
		texts[i] = string(text)
	}
	return files{certificate: texts[0], key: texts[1], authorities: texts[2]}, nil
}

func (f files) parse(dir string) (*security.Credentials, error) {
	pair, err := tls.X509KeyPair([]byte(f.certificate), []byte(f.key))
	// A renewal that is under way, or was cut short, has several keys.
	for block, rest := pem.Decode([]byte(f.key)); err != nil && block != nil; block, rest = pem.Decode(rest) {
		if other, otherErr := tls.X509KeyPair([]byte(f.certificate), pem.EncodeToMemory(block)); otherErr == nil {
			pair, err = other, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a usable TLS folder: %w", dir, err)
	}
	credentials := &security.Credentials{Pair: pair, Pool: x509.NewCertPool()}
	for block, rest := pem.Decode([]byte(f.authorities)); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			credentials.Pool.AddCert(authority)
			credentials.Authorities = append(credentials.Authorities, authority)
		}
	}
	if len(credentials.Authorities) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", filepath.Join(dir, AuthorityFile))
	}
	return credentials, nil
}
