package security

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/test/harness"
)

// Of two replicas, the first needs a detour to have a majority.
func TestACertificateSpeaksForAMemberOnlyOnceThatIsOnItsHost(t *testing.T) {
	for _, replicas := range []int{3, 2} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			dir := t.TempDir()
			c := harness.StartCluster(t, localcluster.Config{Dir: dir, Replicas: replicas, TLS: true})
			certificate := filepath.Join(dir, "elsewhere")
			harness.Succeeds(t, "certs", "replica", certificate, "--ca", filepath.Join(dir, "certs", "ca"), "--hosts", "localhost")

			c.Replicas[1].Stop()
			moved, err := c.Spawn(localcluster.Spec{Role: localcluster.RoleMeta, Args: func(p *localcluster.Process) []string {
				return []string{"meta", "--data", c.Replicas[1].DataDir, "--listen", p.Addr, "--tls", certificate}
			}})
			require.NoError(t, err)
			_, port, _ := net.SplitHostPort(moved.Addr)
			address := net.JoinHostPort("localhost", port)
			require.Eventually(t, func() bool {
				status, _ := c.Client.Status(t.Context(), address)
				return strings.Contains(status.GetReason(), "certificate is not for the host of replica 2")
			}, harness.Patience, 20*time.Millisecond, "the others take its word")

			if first := c.Replicas[0]; replicas == 2 {
				first.Stop()
				first.AddEnv("QUARRY_PEER_VIA=2=" + address)
				require.NoError(t, first.Start())
			}
			// The one that moved may be elected, and only its new address then finds a leader.
			c.Replicas[1].Addr = address
			_, err = c.WaitUntil(func(all probe.Replicas) bool { _, led := all.Leader(); return led })
			require.NoError(t, err)
			c.Quarry("member", "move", "2", address)
			require.Contains(t, c.MemberAddresses(), address)
		})
	}
}
