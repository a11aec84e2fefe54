package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestCertsSaysThatItsAuthorityEndsAndFailsOnceItHas(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		const year = 365 * 24 * time.Hour
		code, output := run(t, "certs", "admin", "admin")
		require.Zero(t, code, output)
		require.NotContains(t, output, "authority expires")

		time.Sleep(9 * year)
		code, output = run(t, "certs", "admin", "admin")
		require.Zero(t, code, output)
		require.Contains(t, output, "authority expires")

		time.Sleep(2 * year)
		code, output = run(t, "certs", "admin", "admin")
		require.Equal(t, exitFailure, code, output)
		require.Contains(t, output, "authority in certs/ca: it expired")
		code, output = run(t, "certs", "admin", "admin", "--ca=new", "--overwrite")
		require.Zero(t, code, output)
	})
}

func TestACommandSaysThatItsOwnCertificateHasExpired(t *testing.T) {
	signer, _, err := authority.Open(t.TempDir())
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, signer.Issue(dir, security.Identity{Role: security.Admin}, nil, -time.Minute))
	code, output := run(t, "status", "--tls", dir, "--endpoints", replicatest.Start(t, 1).Endpoints[0])
	require.Equal(t, exitFailure, code)
	require.Contains(t, output, "the certificate has expired")
	require.NotContains(t, output, "No replica")
}

func TestASinkRefusesAPortThatItsCertificateCannotServe(t *testing.T) {
	t.Chdir(t.TempDir())
	code, output := run(t, "certs", "subscriber", "sink")
	require.Zero(t, code, output)
	// The destination is judged next, and ends a sink that has got past the port.
	sink := []string{"sink", "users", "--to=unknown://", "--tls=sink", "--http=127.0.0.1:0"}
	code, output = run(t, sink...)
	require.Equal(t, exitFailure, code)
	require.Contains(t, output, "--hosts")

	code, output = run(t, "certs", "subscriber", "sink", "--hosts=127.0.0.1")
	require.Zero(t, code, output)
	_, output = run(t, sink...)
	require.Contains(t, output, "--to:")
}
