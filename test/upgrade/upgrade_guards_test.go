//go:build upgrade

package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

func TestUpgradeFromTheSeventhReleaseBringsRevocationsAndLimitsOnHolds(t *testing.T) {
	t.Parallel()
	released := seventhRelease.build(t)
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: released, TLS: true, Unpinned: true})
	leaked := filepath.Join(t.TempDir(), "leaked")
	harness.Output(t, exec.CommandContext(t.Context(), released, "certs", "reader", leaked, "--ca", filepath.Join(filepath.Dir(c.TLSDir), "ca")))

	// The cluster has served for a while, by its own count.
	c.Typed("subscription create idle --ttl 87600h")
	_, err = c.Client.SaveSubscription(t.Context(), client.NamedSubscription{Name: "timer", TTL: 3 * time.Second})
	require.NoError(t, err)
	c.RepeatUntil("subscription list", func(list string) bool { return !regexp.MustCompile(`(?m)^timer`).MatchString(list) })

	commands := [][]string{{"certs", "revoke", "leaked"}, {"subscription", "retention", "--max-hold=1h"}}
	restartAll(c, current)
	awaitVersion(c, state.Newest)
	require.Contains(t, c.Typed("subscription retention"), "72h")
	for _, command := range commands {
		c.Quarry(command...)
	}
	require.Eventually(t, func() bool {
		_, _, said := harness.Run(t, "stores", "--tls", leaked, "--endpoints", c.Endpoints()[0])
		return regexp.MustCompile("has been revoked").MatchString(said)
	}, harness.Patience, 50*time.Millisecond)
}
