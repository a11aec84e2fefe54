package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/tlsfolder"
)

// intermediateAuthority writes the folder of an authority that a root has signed, and returns the root.
func intermediateAuthority(t *testing.T, dir string) (root []byte) {
	var parent *x509.Certificate
	var parentKey *ecdsa.PrivateKey
	var chain []byte
	for _, name := range []string{"root", "intermediate"} {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		own := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-2 * time.Hour), NotAfter: time.Now().Add(48 * time.Hour),
			KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
		}
		if parent == nil {
			parent, parentKey = own, key
		}
		der, err := x509.CreateCertificate(rand.Reader, own, parent, key.Public(), parentKey)
		require.NoError(t, err)
		root, chain = chain, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), chain...)
		parentKey = key
	}
	der, err := x509.MarshalPKCS8PrivateKey(parentKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "ca.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "ca.crt"), chain, 0o600))
	return root
}

func TestMovingToAnotherAuthorityWithoutARestart(t *testing.T) {
	dir, next := t.TempDir(), t.TempDir()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Dir: dir})
	gateway := c.AddGateway()
	root := intermediateAuthority(t, next)
	old, err := os.ReadFile(filepath.Join(c.TLSDir, "ca.crt"))
	require.NoError(t, err)
	roles := map[string]string{"admin": "admin", gateway.Name: "gateway"}
	for _, p := range c.Replicas {
		roles[p.Name] = "replica"
	}
	trust := func(authorities []byte) {
		for name := range roles {
			require.NoError(t, os.WriteFile(filepath.Join(dir, "certs", name, "ca.crt"), authorities, 0o600))
		}
	}
	leftBehind, err := client.New(client.Config{Endpoints: c.Endpoints(), TLS: c.TLS, Timeout: time.Second})
	require.NoError(t, err)
	defer leftBehind.Close()
	answered := func() bool { _, err := leftBehind.Timestamp(t.Context()); return err == nil }
	require.Eventually(t, answered, harness.Patience, 10*time.Millisecond)

	trust(append(old, root...))
	for name, role := range roles {
		harness.Succeeds(t, "certs", role, filepath.Join(dir, "certs", name), "--ca", next, "--hosts", "127.0.0.1,localhost")
	}
	trust(root)
	for _, p := range c.Replicas {
		require.NoError(t, syscall.Kill(p.PID(), syscall.SIGHUP))
	}
	require.Eventually(t, func() bool { return !answered() }, harness.Patience, 10*time.Millisecond, "its connections outlast its authority")
	c.Quarry("status", "--wait", harness.Patience.String())
	c.Quarry("member", "transfer")

	// A server starts with a chain too, and a gRPC connection that was made before the move is made again after it.
	c.Replicas[0].Stop()
	require.NoError(t, c.Replicas[0].Start())
	c.Quarry("status", "--wait", harness.Patience.String())
	renewed, err := tlsfolder.Load(c.TLSDir)
	require.NoError(t, err)
	awaitProbe(t, &tls.Config{RootCAs: renewed.RootCAs}, gateway, "readyz", http.StatusOK)
	status, _ := harness.Get(t, c.TLS, "https://"+c.Replicas[1].HTTPAddr+"/metrics")
	require.Zero(t, status)
	require.Eventually(t, func() bool {
		answered()
		return strings.Contains(c.Replicas[0].LogTail(), "a TLS handshake failed")
	}, harness.Patience, 10*time.Millisecond)
}

func TestUnusableCredentialsArePassedOver(t *testing.T) {
	dir := t.TempDir()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Dir: dir, Replicas: 1})
	folder := filepath.Join(dir, "certs", c.Replicas[0].Name)
	for cause, spoil := range map[string]func(){
		"in place of": func() {
			harness.Succeeds(t, "certs", "reader", folder, "--overwrite", "--ca", filepath.Join(dir, "certs", "ca"))
		},
		"PEM": func() { require.NoError(t, os.Truncate(filepath.Join(folder, "tls.crt"), 100)) },
	} {
		spoil()
		require.Eventually(t, func() bool { return strings.Contains(c.Replicas[0].LogTail(), cause) }, harness.Patience, 10*time.Millisecond)
		c.Quarry("status")
	}
}

func awaitProbe(t *testing.T, config *tls.Config, p *localcluster.Process, probe string, wanted int) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, _ := harness.Get(t, config, "https://"+p.HTTPAddr+"/"+probe)
		return status == wanted
	}, harness.Patience, 10*time.Millisecond, "%s of %s", probe, p.Name)
}

func TestProbesNeedNoCertificate(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 2})
	gateway := c.AddGateway()
	feed, err := c.StartFeed()
	require.NoError(t, err)
	anonymous := &tls.Config{RootCAs: c.TLS.RootCAs}
	for _, p := range []*localcluster.Process{c.Replicas[0], gateway, feed} {
		awaitProbe(t, anonymous, p, "readyz", http.StatusOK)
		for _, path := range []string{"/metrics", "/v1/status", "/debug/pprof/"} {
			status, _ := harness.Get(t, anonymous, "https://"+p.HTTPAddr+path)
			require.Equal(t, http.StatusForbidden, status, path)
		}
	}
	c.Replicas[1].Kill()
	awaitProbe(t, anonymous, c.Replicas[0], "readyz", http.StatusServiceUnavailable)
	awaitProbe(t, anonymous, c.Replicas[0], "livez", http.StatusOK)
	c.Replicas[0].Kill()
	awaitProbe(t, anonymous, gateway, "readyz", http.StatusServiceUnavailable)
	awaitProbe(t, anonymous, gateway, "livez", http.StatusOK)
}

func TestAServerThatListensByNameAdvertisesIt(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	harness.Follow(t, harness.Command(t, "", "quarry", c.Aimed("feed", "--listen=localhost:0", "--data", t.TempDir())...))("listening")
	require.Eventually(t, func() bool {
		listed, _ := c.Client.FeedServers(t.Context())
		return len(listed) == 1 && strings.HasPrefix(listed[0], "localhost:")
	}, harness.Patience, 10*time.Millisecond)
}
