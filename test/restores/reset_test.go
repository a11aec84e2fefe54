package restores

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
	"quarry.example/quarry/server/test/harness"
)

func post(h harness.Holder, t *testing.T, url, body string) (status int, answer string) {
	t.Helper()
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: h.TLS, DisableKeepAlives: true}, Timeout: harness.Patience}
	response, err := browser.Post(url, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	read, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(read)
}

func TestResettingARangeAfterAWrongReport(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	admin, store, leader := c.Holder(security.Admin), c.Holder(security.Store), c.AwaitLeader()
	owners := []region.Region{harness.RegionOf(1, "", "g", 1, 10), harness.RegionOf(2, "g", "p", 1, 10), harness.RegionOf(3, "p", "", 1, 10)}
	wrong := harness.RegionOf(9, "", "", 1, 10)
	wrong.Epoch.Version = 1000
	wreck := func() {
		harness.Announce(t, admin.Client, owners...)
		require.NoError(t, store.Report(wrong))
		require.ErrorIs(t, store.Report(owners[0]), client.ErrOutdated)
	}

	wreck()
	harness.Fails(t, "--prefix or --all", c.Aimed("reset-range", "--yes")...)
	harness.Fails(t, "would take 1 region out", c.Aimed("reset-range", "--prefix", "a")...)
	_, _, err := store.ResetRange(t.Context(), region.Range{})
	require.ErrorIs(t, err, client.ErrDenied)
	require.ErrorIs(t, store.Report(owners[0]), client.ErrOutdated)
	require.Contains(t, c.Quarry("reset-range", "--all", "--yes"), "which held 1 region")
	warning := regexp.MustCompile(`evicted many regions.*evicted\W+3\W+store\W+1\W+region\W+9`)
	require.Eventually(t, func() bool { return warning.MatchString(leader.LogTail()) }, harness.Patience, 10*time.Millisecond)

	wreck()
	url := "https://" + leader.HTTPAddr + "/v1/reset-range"
	for _, role := range security.Roles {
		if role != security.Admin {
			status, _ := post(c.Holder(role), t, url, `{"range": {}}`)
			require.Equal(t, http.StatusForbidden, status, role)
			_, _, err := c.Holder(role).ResetRange(t.Context(), region.Range{})
			require.ErrorIs(t, err, client.ErrDenied, role)
		}
	}
	for _, slip := range []string{``, `{}`, `{"range": {"from": "YQ=="}}`, `{"range": {}} {"range": {"start": "YQ=="}}`} {
		status, answer := post(admin, t, url, slip)
		require.Equal(t, http.StatusBadRequest, status, "%s: %s", slip, answer)
	}
	// Only the leader does this, so a refusal is right only if there has been an election.
	for refusedIn, status, answer := uint64(0), 0, ""; status != http.StatusOK; {
		now, _ := c.WaitHealthy().Leader()
		require.Greater(t, now.Status.GetTerm(), refusedIn, answer)
		refusedIn = now.Status.GetTerm()
		status, answer = post(admin, t, "https://"+c.Replicas[now.ID-1].HTTPAddr+"/v1/reset-range", `{"range": {"start": "YQ=="}}`)
	}
	harness.Announce(t, admin.Client, owners...)
}

func TestAnOldCopyDoesNotKeepOutARegionThatAResetTook(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	old, owner := harness.RegionOf(1, "", "", 1, 10), harness.RegionOf(2, "", "", 2, 10)
	owner.Epoch.Version = 3
	harness.Announce(t, c.Client, old, owner)
	c.Quarry("reset-range", "--all", "--yes")
	harness.Announce(t, c.Client, old)
	old.Term++
	harness.Announce(t, c.Client, old)

	// The owner needs no more than its next heartbeat. A mere repeat could be a late copy of a wrong report.
	verdicts := make(chan region.Verdict, 1)
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { verdicts <- answers[0].Verdict }})
	defer reporter.Close()
	require.NoError(t, reporter.Heartbeat(&region.Report{Region: owner, Counter: 2}, 0))
	require.Equal(t, region.Saved, <-verdicts)
}
