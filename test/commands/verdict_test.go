package commands

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestExpiredReplicasGiveOneVerdictAndReturnOnceRenewed(t *testing.T) {
	dir := t.TempDir()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Dir: dir})
	signer, _, err := authority.Open(filepath.Join(dir, "certs", "ca"))
	require.NoError(t, err)
	renew := func(p *localcluster.Process, life time.Duration) error {
		return signer.Issue(filepath.Join(dir, "certs", p.Name), security.Identity{Role: security.Replica}, []string{"127.0.0.1"}, life)
	}
	awaitVerdict := func(field, metric, cause string, measured []*localcluster.Process) {
		require.Eventually(t, func() bool {
			_, status, _ := harness.Run(t, c.Aimed("status", "--json")...)
			_, overview := harness.Get(t, c.TLS, "https://"+c.Replicas[0].HTTPAddr+"/overview")
			var metrics string
			for _, p := range measured {
				_, more := harness.Get(t, c.TLS, "https://"+p.HTTPAddr+"/metrics")
				metrics += more
			}
			return strings.Contains(status, field) && strings.Contains(status, cause) && strings.Contains(overview, field) && strings.Contains(metrics, metric)
		}, harness.Patience, 100*time.Millisecond, field)
	}
	c.Quarry("member", "transfer", "1")
	awaitVerdict(`"healthy":true`, "\nquarry_healthy 1", "", c.Replicas)

	for _, p := range c.Replicas[1:] {
		// One that expires before it is seen is passed over.
		require.Eventually(t, func() bool {
			return strings.Contains(p.LogTail(), "took up new credentials") || renew(p, 4*time.Second) != nil
		}, harness.Patience, 100*time.Millisecond)
	}
	// The others cut their answers off as they expire, so the one that is left must say so itself.
	awaitVerdict(`"healthy":false`, "\nquarry_healthy 0", "certificate has expired", c.Replicas[:1])

	for _, p := range c.Replicas[1:] {
		require.NoError(t, renew(p, time.Hour))
	}
	awaitVerdict(`"healthy":true`, "\nquarry_healthy 1", "", c.Replicas)
}

func TestTheMetricsGiveAVerdictWhileNobodyLeads(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	c.Replicas[1].Kill()
	c.Replicas[2].Kill()
	var metrics string
	require.Eventually(t, func() bool {
		_, metrics = harness.Get(t, nil, "http://"+c.Replicas[0].HTTPAddr+"/metrics")
		return strings.Contains(metrics, "\nquarry_serving 0")
	}, harness.Patience, 100*time.Millisecond)
	require.Contains(t, metrics, "\nquarry_healthy 0")
}

func TestLagFailsIfNoFeedServerAnswers(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	feed, err := c.StartFeed()
	require.NoError(t, err)
	require.Eventually(t, func() bool { code, _, _ := harness.Run(t, c.Aimed("lag")...); return code == 0 }, harness.Patience, 10*time.Millisecond)
	feed.Kill()
	c.Refuses("no feed server", "lag")
}
