package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/tlsfolder"
)

func TestCertsTakesNoStrayCommaForAHost(t *testing.T) {
	t.Chdir(t.TempDir())
	code, output := run(t, "certs", "replica", "none", "--hosts", " , ")
	require.NotZero(t, code, output)
	require.Contains(t, output, "needs --hosts")

	// An earlier release saved the empty one, and its command still renews.
	signer, _, err := authority.Open("certs/ca")
	require.NoError(t, err)
	require.NoError(t, signer.Issue("meta", security.Identity{Role: security.Replica}, []string{"a", "", "b"}, time.Hour))
	code, output = run(t, "certs", "replica", "meta", "--hosts", "a,,b")
	require.Zero(t, code, output)
	config, err := tlsfolder.Load("meta")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, config.Certificates[0].Leaf.DNSNames)
}
