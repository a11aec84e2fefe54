package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/tlsfolder"
)

func TestACertificateIsNamedAfterItsFolderHoweverThatIsTyped(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "billing")
	require.NoError(t, os.Mkdir(dir, 0o700))
	t.Chdir(dir)
	for _, typed := range []string{".", "./", "../billing/."} {
		code, output := run(t, "certs", "subscriber", typed, "--ca=../ca")
		require.Zero(t, code, output)
		config, err := tlsfolder.Load(dir)
		require.NoError(t, err)
		require.Equal(t, "billing", config.Certificates[0].Leaf.Subject.CommonName)
	}
}
