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

func TestCertsKeepsBothAuthoritiesDuringAMove(t *testing.T) {
	t.Chdir(t.TempDir())
	read := func(dir string) string {
		text, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
		require.NoError(t, err)
		return string(text)
	}
	trust := func(dir, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, "ca.crt"), []byte(text), 0o644))
	}
	issue := func(dir, ca string) string {
		code, output := run(t, "certs", "reader", dir, "--ca", ca, "--overwrite")
		require.Zero(t, code, output)
		return output
	}
	for _, ca := range []string{"third", "new", "old"} {
		issue("holder", ca)
		require.Equal(t, read(ca), read("holder"), "a single authority is replaced")
	}

	both := read("old") + read("new")
	trust("holder", "# during the move\r\n"+both)
	require.Contains(t, issue("holder", "new"), "trusts 2 authorities")
	require.Equal(t, "# during the move\r\n"+both, read("holder"))
	issue("holder", "third")
	require.Equal(t, both+read("third"), read("holder"))

	for _, ca := range []string{"old", "new"} {
		trust(ca, both)
		issue("from-"+ca, ca)
		require.Equal(t, both, read("from-"+ca), "the authority's own file holds two, in either order")
	}

	code, output := run(t, "certs", "reader", "old", "--ca", "third")
	require.Equal(t, exitFailure, code)
	require.Contains(t, output, "an authority's folder")
}
