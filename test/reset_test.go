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
	c := startCluster(t, localcluster.Config{TLS: true})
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
	// Only the leader does this, so a refusal is right only if there has been an election.
	for refusedIn, status, answer := uint64(0), 0, ""; status != http.StatusOK; {
		now, _ := c.waitHealthy().Leader()
		require.Greater(t, now.Status.GetTerm(), refusedIn, answer)
		refusedIn = now.Status.GetTerm()
		status, answer = admin.post(t, "https://"+c.Replicas[now.ID-1].HTTPAddr+"/v1/reset-range", `{"range": {"start": "YQ=="}}`)
	}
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
	announce(t, c.Client, old)

	// The owner needs no more than its next heartbeat. A mere repeat could be a late copy of a wrong report.
	verdicts := make(chan region.Verdict, 1)
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { verdicts <- answers[0].Verdict }})
	defer reporter.Close()
	require.NoError(t, reporter.Heartbeat(&region.Report{Region: owner, Counter: 2}, 0))
	require.Equal(t, region.Saved, <-verdicts)
}
