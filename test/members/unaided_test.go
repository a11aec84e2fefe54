package members

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// inOneBoot starts a cluster whose processes restart without a reboot.
func inOneBoot(t *testing.T, config localcluster.Config) *harness.Rig {
	if err := consensus.CheckMemoDir(consensus.DefaultMemoDir); err != nil {
		t.Skip(err)
	}
	config.Unpinned, config.Prepare = true, func(p *localcluster.Process) error { p.KeepMemory(true); return nil }
	return harness.StartCluster(t, config)
}

// awaitLogged returns all that a process has logged, once that has some words.
func awaitLogged(t *testing.T, p *localcluster.Process, words string) string {
	t.Helper()
	var log []byte
	require.Eventually(t, func() bool {
		log, _ = os.ReadFile(p.LogPath)
		return strings.Contains(string(log), words)
	}, harness.Patience, 20*time.Millisecond, words)
	return string(log)
}

func TestEachOfThreeThatCrashesBesideADeadReplicaNeedsOneVouch(t *testing.T) {
	t.Parallel()
	c := inOneBoot(t, localcluster.Config{TLS: true})
	load := c.StartLoad()
	c.WaitHealthy()
	c.Replicas[2].Kill()
	for _, crashing := range [][]*localcluster.Process{c.Replicas[:1], c.Replicas[1:2], c.Replicas[:2]} {
		load.WaitForProgress()
		harness.RestartAfterACrash(t, crashing...)
		c.VouchFor(crashing...)
	}
	load.WaitForProgress()
	load.Finish(c, c.Endpoints()[:2]...)
}

func TestFourOrFiveRestartOneAtATimeBesideADeadReplicaWithNoOperator(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 5} {
		c := harness.StartCluster(t, localcluster.Config{Replicas: size, Unpinned: true})
		load := c.StartLoad()
		c.WaitHealthy()
		c.Replicas[0].Kill()
		for i, p := range c.Replicas[1:] {
			load.WaitForProgress()
			if i%2 == 0 {
				p.Stop()
			}
			harness.RestartAfterACrash(t, p)
			c.AwaitServing(p)
		}
		load.WaitForProgress()
		load.Finish(c, c.Endpoints()[1:]...)
	}
}

func TestACleanRestartBesideEitherDeadReplicaNeedsOneVouch(t *testing.T) {
	t.Parallel()
	for dead := range 2 {
		c := inOneBoot(t, localcluster.Config{})
		load := c.StartLoad()
		restarted := c.Replicas[2]
		c.WaitHealthy()
		restarted.Stop()
		load.WaitForProgress()
		c.Replicas[dead].Kill()
		require.NoError(t, restarted.Start())
		c.VouchFor(restarted)
		load.Finish(c, restarted.Addr, c.Replicas[1-dead].Addr)
	}
}

func TestAFolderAndMemberFileThatArePutBackWithinOneBootAreNoticed(t *testing.T) {
	t.Parallel()
	c := inOneBoot(t, localcluster.Config{})
	load := c.StartLoad()
	copied := loseWrites(c, load)
	awaitLogged(t, copied, "the data folder is older than this replica's last run")
	harness.Fails(t, "found empty or damaged", "member", "vouch", copied.Addr)
	require.NoError(t, c.Replicas[0].Start())
	c.WaitHealthy()
	load.Finish(c, c.Endpoints()...)
}

func TestAReplicaThatWaitsLogsTheCommand(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	load := c.StartLoad()
	c.WaitHealthy()
	c.Replicas[2].Kill()
	rebooted := c.Replicas[1]
	harness.RestartAfterACrash(t, rebooted)
	log := awaitLogged(t, rebooted, "`quarry member vouch "+rebooted.Addr+"`")
	require.Contains(t, log, "without an answer from replicas [3]")
	harness.Succeeds(t, "member", "vouch", rebooted.Addr)
	load.Finish(c, c.Endpoints()[:2]...)
}

func TestAReplicaAtANewAddressLogsHowToRecordIt(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	c.Replicas[2].Stop()
	moved, err := c.Spawn(localcluster.Spec{Role: localcluster.RoleMeta, Args: func(p *localcluster.Process) []string {
		return []string{"meta", "--data", c.Replicas[2].DataDir, "--listen", p.Addr}
	}})
	require.NoError(t, err)
	awaitLogged(t, moved, "`quarry member move 3 ")
}

func TestThreeOfFourComeBackFromAPowerCutAfterTwoVouches(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 4, Unpinned: true})
	load := c.StartLoad()
	c.WaitHealthy()
	load.WaitForProgress()
	c.Lose()
	harness.RestartAfterACrash(t, c.Replicas[1:]...)
	c.VouchFor(c.Replicas[1:3]...)
	load.WaitForProgress()
	load.Finish(c, c.Endpoints()[1:]...)
}

func TestTrustedDisksComeBackFromAPowerCut(t *testing.T) {
	t.Parallel()
	trust := func(p *localcluster.Process) error { p.AddEnv("QUARRY_TRUST_DISK=true"); return nil }
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true, Prepare: trust})
	load := c.StartLoad()
	// A member file is written in the background, and a clean stop waits for it.
	for _, p := range c.Replicas[1:] {
		c.WaitHealthy()
		p.Stop()
		require.NoError(t, p.Start())
	}
	c.WaitHealthy()
	load.WaitForProgress()
	c.Lose()
	harness.RestartAfterACrash(t, c.Replicas[1:]...)
	load.WaitForProgress()

	unsure := c.Replicas[1]
	unsure.Kill()
	require.NoError(t, os.Remove(unsure.DataDir+consensus.MemberFileSuffix))
	require.NoError(t, unsure.Start())
	c.AwaitAdvice("quarry member vouch " + unsure.Addr)
	require.NoError(t, c.Replicas[0].Start())
	load.Finish(c, c.Endpoints()...)
}

func TestAMemoIsKeptOnlyInMemory(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"/proc", filepath.Join(t.TempDir(), "absent")} {
		harness.Fails(t, "--memo-dir", "meta", "--listen=127.0.0.1:0", "--data", t.TempDir(), "--memo-dir", dir)
	}
}
