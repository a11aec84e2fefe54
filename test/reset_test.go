package test

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func (h holder) post(t *testing.T, url, body string) (status int, answer string) {
	t.Helper()
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: h.tls, DisableKeepAlives: true}, Timeout: patience}
	response, err := browser.Post(url, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	read, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(read)
}

func TestResettingARangeAfterAWrongReport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	admin, store, leader := c.holder(security.Admin), c.holder(security.Store), c.leader()
	owners := []region.Region{regionOf(1, "", "g", 1, 10), regionOf(2, "g", "p", 1, 10), regionOf(3, "p", "", 1, 10)}
	wrong := regionOf(9, "", "", 1, 10)
	wrong.Epoch.Version = 1000
	wreck := func() {
		announce(t, admin.Client, owners...)
		require.NoError(t, store.report(wrong))
		require.ErrorIs(t, store.report(owners[0]), client.ErrOutdated)
	}

	wreck()
	fails(t, "--prefix or --all", c.aimed("reset-range", "--yes")...)
	fails(t, "would take 1 region out", c.aimed("reset-range", "--prefix", "a")...)
	_, _, err := store.ResetRange(t.Context(), region.Range{})
	require.ErrorIs(t, err, client.ErrDenied)
	require.ErrorIs(t, store.report(owners[0]), client.ErrOutdated)
	require.Contains(t, c.quarry("reset-range", "--all", "--yes"), "which held 1 region")
	warning := regexp.MustCompile(`evicted many regions.*evicted\W+3\W+store\W+1\W+region\W+9`)
	require.Eventually(t, func() bool { return warning.MatchString(leader.LogTail()) }, patience, 10*time.Millisecond)

	wreck()
	url := "https://" + leader.HTTPAddr + "/v1/reset-range"
	for _, role := range security.Roles {
		if role != security.Admin {
			status, _ := c.holder(role).post(t, url, `{"range": {}}`)
			require.Equal(t, http.StatusForbidden, status, role)
			_, _, err := c.holder(role).ResetRange(t.Context(), region.Range{})
			require.ErrorIs(t, err, client.ErrDenied, role)
		}
	}
	for _, slip := range []string{``, `{}`, `{"range": {"from": "YQ=="}}`, `{"range": {}} {"range": {"start": "YQ=="}}`} {
		status, answer := admin.post(t, url, slip)
		require.Equal(t, http.StatusBadRequest, status, "%s: %s", slip, answer)
	}
	status, answer := admin.post(t, url, `{"range": {"start": "YQ=="}}`)
	require.Equal(t, http.StatusOK, status, answer)
	announce(t, admin.Client, owners...)
}

func TestAnOldCopyDoesNotKeepOutARegionThatAResetTook(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1})
	old, owner := regionOf(1, "", "", 1, 10), regionOf(2, "", "", 2, 10)
	owner.Epoch.Version = 3
	announce(t, c.Client, old, owner)
	c.quarry("reset-range", "--all", "--yes")
	announce(t, c.Client, old)
	old.Term++
	// A mere repeat of what the reset took could be a late copy of a wrong report.
	owner.Term++
	announce(t, c.Client, old, owner)
}
