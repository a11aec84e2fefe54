package authority

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/tlsfolder"
)

// A process may talk to two clusters whose holders have the same names, and an authority may be somebody else's program.
func TestARevocationHoldsForItsOwnAuthorityAndForOtherIssuers(t *testing.T) {
	open := func() (*Authority, *tls.Config) {
		a, _, err := Open(t.TempDir())
		require.NoError(t, err)
		dir := filepath.Join(t.TempDir(), "store")
		require.NoError(t, a.Issue(dir, security.Identity{Role: security.Feed}, nil, time.Hour))
		config, err := tlsfolder.Load(dir)
		require.NoError(t, err)
		return a, config
	}
	own, config := open()
	other, _ := open()
	cut := time.Now()
	require.NoError(t, (&security.RevocationReader{TLS: config}).CatchUp(1, func(*quarryv1.ListRevocationsRequest) (*quarryv1.ListRevocationsResponse, error) {
		return &quarryv1.ListRevocationsResponse{Revocations: []*quarryv1.Revocation{{Name: "acme", BeforeMillis: cut.UnixMilli(), Number: 1}}}, nil
	}))

	for name, test := range map[string]struct {
		signer    *Authority
		notBefore time.Duration
		unit      string
		works     bool
	}{
		"valid from earlier":              {own, -time.Minute, "", false},
		"valid from later":                {own, time.Minute, "", true},
		"another authority's":             {other, -time.Minute, "", true},
		"says that it is from far later":  {own, -time.Minute, "issued 2999-01-01T00:00:00.000Z", false},
		"says that it is from just later": {own, -time.Minute, cut.Add(time.Millisecond).UTC().Format("issued 2006-01-02T15:04:05.000Z"), true},
	} {
		leaf := &x509.Certificate{
			Subject: pkix.Name{CommonName: "acme", OrganizationalUnit: []string{test.unit}}, NotBefore: cut.Add(test.notBefore),
			URIs: []*url.URL{security.Identity{Role: security.Reader}.URI()},
		}
		holder := security.Verified(&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{leaf, test.signer.pair.Leaf}}})
		require.Equal(t, test.works, holder.May(security.OpRead) == nil, name)
	}
}
