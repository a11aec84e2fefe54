package tenants

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/tlsfolder"
)

func TestNoSlipIssuesACertificateForMoreKeysThanWereMeant(t *testing.T) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "acme")
	certs := func(role string, flags ...string) []string {
		return append([]string{"certs", role, folder, "--ca", filepath.Join(dir, "ca")}, flags...)
	}
	harness.Fails(t, "empty", certs("reader", "--prefix", "")...)
	harness.Fails(t, "empty", certs("reader", "--prefix=", "--prefix=a")...)
	harness.Fails(t, "cannot be limited", certs("admin", "--prefix", "a")...)
	harness.Succeeds(t, certs("reader", "--prefix", "a,b", "--prefix", "0x00ff")...)
	harness.Succeeds(t, certs("reader", "--prefix", "0x00ff", "--prefix", "a,b")...)
	harness.Fails(t, `for the keys that start with "\x00\xff" or "a,b"`, certs("reader")...)
	config, err := tlsfolder.Load(folder)
	require.NoError(t, err)
	require.Equal(t, []region.Range{{Start: []byte{0, 0xff}, End: []byte{1}}, {Start: []byte("a,b"), End: []byte("a,c")}}, security.OwnLimits(config).Ranges())
	code, _, said := harness.Run(t, certs("reader", "--prefix", "t/acme", "--overwrite")...)
	require.Zero(t, code, said)
	require.Regexp(t, "quarry certs revoke 'acme' --keep .*acme", said)
	require.Contains(t, said, "covers t/acme2 too")
	t.Setenv("QUARRY_PREFIX", "a")
	harness.Fails(t, "give it on the command line", certs("reader", "--overwrite")...)
}
