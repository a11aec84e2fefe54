package members

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/test/harness"
)

func startReplacement(c *harness.Rig, id, endpoint string) *localcluster.Process {
	p, err := c.Spawn(localcluster.Spec{Role: localcluster.RoleMeta, Args: func(p *localcluster.Process) []string {
		return []string{"meta", "--data", p.DataDir, "--listen", p.Addr, "--join", endpoint, "--replace", id}
	}})
	require.NoError(c.T, err)
	return p
}

func awaitVoters(c *harness.Rig, wanted ...string) {
	c.T.Helper()
	_, err := c.WaitUntil(func(replicas probe.Replicas) bool {
		var addresses []string
		for _, m := range replicas.Newest().GetMembers() {
			if addresses = append(addresses, m.GetAddress()); m.GetLearner() {
				return false
			}
		}
		return slices.Equal(addresses, wanted)
	})
	require.NoError(c.T, err)
}

func TestStartingAReplicaReplacesADeadOne(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	load := c.StartLoad()
	c.Quarry("member", "transfer", "1")
	c.Replicas[2].Kill()
	added := startReplacement(c, "3", c.Replicas[1].Addr)
	voters := []string{c.Replicas[0].Addr, c.Replicas[1].Addr, added.Addr}
	awaitVoters(c, voters...)
	load.WaitForProgress()

	// Its flags do no harm at later starts.
	c.AwaitServing(c.Replicas[0], c.Replicas[1], added)
	require.NoError(t, added.Wipe())
	require.NoError(t, added.Start())
	c.AwaitServing(added)
	awaitVoters(c, voters...)
	load.Finish(c, voters...)
}

func TestAReplacementWaitsForALeader(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	c.WaitHealthy()
	c.Replicas[2].Kill()
	c.Replicas[1].Stop()
	added := startReplacement(c, "3", c.Replicas[1].Addr)
	awaitLogged(t, added, "waiting to replace a member")
	// The survivor takes as long to log its own reason.
	awaitLogged(t, c.Replicas[0], "this replica does not serve")
	require.NotContains(t, awaitLogged(t, added, ""), "quarry init")
	require.NoError(t, c.Replicas[1].Start())
	c.VouchFor(c.Replicas[1])
	awaitVoters(c, append(c.Endpoints()[:2], added.Addr)...)
}

func TestAReplacementTakesOnlyADeadMembersPlaceOnItsOwnHost(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := harness.StartCluster(t, localcluster.Config{Dir: dir, TLS: true, Unpinned: true})
	certificate := func(hosts string) string {
		folder := filepath.Join(t.TempDir(), "tls")
		harness.Succeeds(t, "certs", "replica", folder, "--ca", filepath.Join(dir, "certs", "ca"), "--hosts", hosts)
		return "--tls=" + folder
	}
	refused := func(cause string, flags ...string) {
		t.Helper()
		harness.Fails(t, cause, append([]string{"meta", "--data", filepath.Join(t.TempDir(), "data"), "--listen=127.0.0.1:0"}, flags...)...)
	}
	local, join := certificate("127.0.0.1"), "--join="+c.Replicas[0].Addr
	refused("there is no member 9", local, join, "--replace=9")
	refused("--join needs --replace", local, join)
	refused("--replace needs --join", local, "--replace=3")
	harness.Fails(t, "--advertise must say", "meta", "--data", t.TempDir(), "--listen=:0", local, join, "--replace=3")
	refused("another replica answers", local, join, "--replace=3", "--advertise", c.Replicas[1].Addr)
	c.Replicas[2].Kill()
	refused("certificate is not for the host", certificate("localhost"), join, "--replace=3")
	awaitVoters(c, c.Endpoints()...)
	var logs []byte
	require.Eventually(t, func() bool {
		for _, p := range c.Replicas {
			log, _ := os.ReadFile(p.LogPath)
			logs = append(logs, log...)
		}
		return regexp.MustCompile(`administered who=tls role=replica .* what=join request="replace:3 .*refused: its certificate`).Match(logs)
	}, harness.Patience, 20*time.Millisecond)
}
