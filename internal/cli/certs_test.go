package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/tlsfolder"
)

func TestTheAuthoritysKeyIsNeitherHandedOutNorReplaced(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	code, output := run(t, "certs", "reader", filepath.Join(dir, "certs", "ca"))
	require.Equal(t, exitUsage, code)
	require.Contains(t, output, "must differ from --ca")

	code, output = run(t, "certs", "reader", "first")
	require.Zero(t, code, output)
	key, err := os.ReadFile("certs/ca/ca.key")
	require.NoError(t, err)
	require.NoError(t, os.Remove("certs/ca/ca.crt"))
	code, output = run(t, "certs", "reader", "second")
	require.Equal(t, exitFailure, code)
	require.Contains(t, output, "ca.crt")
	kept, err := os.ReadFile("certs/ca/ca.key")
	require.NoError(t, err)
	require.Equal(t, key, kept)
}

func TestACertificateEndsWithItsAuthority(t *testing.T) {
	t.Chdir(t.TempDir())
	code, output := run(t, "certs", "reader", "out", "--days=5000")
	require.Zero(t, code, output)
	config, err := tlsfolder.Load("out")
	require.NoError(t, err)
	expires := config.Certificates[0].Leaf.NotAfter
	require.WithinDuration(t, time.Now().AddDate(0, 0, 3650), expires, 24*time.Hour)
	require.Contains(t, output, "valid until "+expires.Local().Format(time.DateOnly))
}
