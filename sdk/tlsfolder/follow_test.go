package tlsfolder_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/tlsfolder"
)

// followed is the folder of store 7, at a.example and b.example.
type followed struct {
	// renew writes the same certificate, but for change, and returns it.
	renew  func(change func(*x509.Certificate)) *x509.Certificate
	inUse  func() *x509.Certificate
	config *tls.Config
	log    bytes.Buffer
}

func follow(t *testing.T) *followed {
	dir, f := t.TempDir(), new(followed)
	public, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	write := func(name, kind string, der []byte, err error) {
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	write(tlsfolder.KeyFile, "PRIVATE KEY", der, err)
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "root"}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	der, err = x509.CreateCertificate(rand.Reader, root, root, public, key)
	write(tlsfolder.AuthorityFile, "CERTIFICATE", der, err)
	f.renew = func(change func(*x509.Certificate)) *x509.Certificate {
		own := &x509.Certificate{
			NotAfter: root.NotAfter, DNSNames: []string{"a.example", "b.example"}, URIs: []*url.URL{{Scheme: "quarry", Host: "store", Path: "/7"}},
			ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
		}
		change(own)
		own.Raw, err = x509.CreateCertificate(rand.Reader, own, root, public, key)
		write(tlsfolder.CertificateFile, "CERTIFICATE", own.Raw, err)
		return own
	}
	f.renew(func(*x509.Certificate) {})
	config, err := tlsfolder.Follow(t.Context(), dir, slog.New(slog.NewTextHandler(&f.log, nil)))
	require.NoError(t, err)
	f.config = config
	f.inUse = func() *x509.Certificate { return security.Current(config).Certificates[0].Leaf }
	return f
}

func TestACertificateIsTakenUpOnceItIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := follow(t)
		early := f.renew(func(c *x509.Certificate) { c.NotBefore = time.Now().Add(time.Minute) })
		require.False(t, early.Equal(f.inUse()))
		time.Sleep(2 * time.Minute)
		require.True(t, early.Equal(f.inUse()))
		require.Equal(t, 1, strings.Count(f.log.String(), "keeping the old"))
		require.Equal(t, 1, strings.Count(f.log.String(), "took up"))
	})
}

func TestACertificateIsTakenUpOnlyIfItCanDoTheOldOnesWork(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*x509.Certificate)
		refusal string
	}{
		"one host fewer": {func(c *x509.Certificate) { c.DNSNames = c.DNSNames[1:] }, ""},
		"a wildcard":     {func(c *x509.Certificate) { c.DNSNames = []string{"*.example"} }, ""},
		"more stores":    {func(c *x509.Certificate) { c.URIs[0].Path = "/1-9" }, ""},
		"no hosts":       {func(c *x509.Certificate) { c.DNSNames = nil }, "none of [a.example b.example]"},
		"other hosts":    {func(c *x509.Certificate) { c.DNSNames = []string{"c.example"} }, "none of"},
		"another store":  {func(c *x509.Certificate) { c.URIs[0].Path = "/8" }, "in place of"},
		"only for dials": {func(c *x509.Certificate) { c.ExtKeyUsage = c.ExtKeyUsage[:1] }, "usage"},
		"only to listen": {func(c *x509.Certificate) { c.ExtKeyUsage = c.ExtKeyUsage[1:] }, "usage"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := follow(t)
			renewed := f.renew(test.change)
			time.Sleep(time.Minute)
			require.Equal(t, test.refusal == "", renewed.Equal(f.inUse()), name)
			require.Contains(t, f.log.String(), test.refusal, name)
		})
	}
}

// handshake returns the listener's state and verdict.
func (f *followed) handshake(listener *tls.Config) (tls.ConnectionState, error) {
	near, far := net.Pipe()
	defer near.Close()
	caller := security.Current(f.config)
	caller.ServerName, caller.NextProtos = "a.example", []string{"h2"}
	go func() { _, _ = io.Copy(io.Discard, tls.Client(far, caller)) }()
	server := tls.Server(near, listener)
	err := server.Handshake()
	return server.ConnectionState(), err
}

func TestTheSettingsOfACloneHold(t *testing.T) {
	refused := errors.New("nobody is let in")
	for name, refuse := range map[string]func(*tls.Config){
		"VerifyConnection": func(c *tls.Config) { c.VerifyConnection = func(tls.ConnectionState) error { return refused } },
		"VerifyPeerCertificate": func(c *tls.Config) {
			c.VerifyPeerCertificate = func([][]byte, [][]*x509.Certificate) error { return refused }
		},
		"ClientCAs": func(c *tls.Config) { c.ClientCAs = x509.NewCertPool() },
	} {
		t.Run(name, func(t *testing.T) {
			f := follow(t)
			lenient, strict := f.config.Clone(), f.config.Clone()
			lenient.NextProtos = []string{"h2"}
			refuse(strict)
			for range 2 {
				state, err := f.handshake(lenient)
				require.NoError(t, err)
				require.Equal(t, "h2", state.NegotiatedProtocol)
				_, err = f.handshake(strict)
				require.Error(t, err)
				require.True(t, f.renew(func(c *x509.Certificate) { c.DNSNames = c.DNSNames[:1] }).Equal(f.inUse()))
			}
		})
	}
}

func TestACloneKeepsItsOwnAuthoritiesAndCertificates(t *testing.T) {
	f, other := follow(t), follow(t)
	listener := f.config.Clone()
	listener.ClientCAs = other.config.ClientCAs
	listener.Certificates = append(listener.Certificates[:1:1], other.config.Certificates[0])
	other.config.RootCAs = f.config.RootCAs
	state, err := other.handshake(listener)
	require.NoError(t, err)
	security.OnDistrust(t.Context(), listener, &state, func() { t.Error("a caller that the listener trusts was cut off") })
	require.Len(t, security.Current(listener).Certificates, 2)
}
