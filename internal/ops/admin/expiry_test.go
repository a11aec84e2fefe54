package admin

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/tlsfolder"
)

func TestTheExpiryMetricCoversTheWholeChain(t *testing.T) {
	public, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	soon, chain := time.Now().Add(24*time.Hour), []string{"root", "intermediate", "holder"}
	for _, first := range chain {
		files := map[string][]byte{tlsfolder.KeyFile: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})}
		sign := func(name string, end time.Time, signer *x509.Certificate) *x509.Certificate {
			template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: end, IsCA: name != "holder", BasicConstraintsValid: true}
			file := tlsfolder.CertificateFile
			if signer == nil {
				signer, file = template, tlsfolder.AuthorityFile
			}
			der, err := x509.CreateCertificate(rand.Reader, template, signer, public, key)
			require.NoError(t, err)
			files[file] = append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), files[file]...)
			return template
		}
		sign("a root that signed none of them", soon.Add(-time.Hour), nil)
		var signer *x509.Certificate
		for _, name := range chain {
			end := soon.AddDate(1, 0, 0)
			if name == first {
				end = soon
			}
			signer = sign(name, end, signer)
		}
		dir := t.TempDir()
		for name, text := range files {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
		}
		config, err := tlsfolder.Follow(t.Context(), dir, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		registry := prometheus.NewRegistry()
		registry.MustRegister(certificateExpiry(config))
		metrics, err := registry.Gather()
		require.NoError(t, err)
		require.EqualValues(t, soon.Unix(), metrics[0].GetMetric()[0].GetGauge().GetValue(), first)
	}
}
