//go:build upgrade

package upgrade

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// earlierRelease is one that a cluster can be upgraded from. These tests need a clone that has its commit.
type earlierRelease struct {
	commit  string
	version state.Version
}

var (
	fourthRelease  = earlierRelease{"94ca7c1", state.Version4}
	fifthRelease   = earlierRelease{"30a1359", state.Version5}
	sixthRelease   = earlierRelease{"528707f1", state.Version6}
	seventhRelease = earlierRelease{"e305841f", state.Version7}
	// lastRelease is the only one that can be upgraded while it runs.
	lastRelease = earlierRelease{"53a99d6f", state.Version8}
)

func fromEach(t *testing.T, test func(t *testing.T, from earlierRelease), releases ...earlierRelease) {
	t.Parallel()
	for _, from := range releases {
		t.Run(from.commit, func(t *testing.T) {
			t.Parallel()
			test(t, from)
		})
	}
}

var oldLogs = flag.String("old-logs", "100", "how many seeded logs both releases apply")

func (r earlierRelease) unpackInto(dir string) *exec.Cmd {
	return exec.Command("sh", "-ec", `mkdir -p "$2"; git -C ../.. archive "$1" | tar -x -C "$2"`, "sh", r.commit, dir)
}

// source is only to be read. It stays in the user's cache, since Go compiles it afresh at each new path.
func (r earlierRelease) source(t *testing.T) (dir string) {
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	dir = filepath.Join(cache, "quarry-releases", r.commit)
	if _, err := os.Stat(dir); err != nil {
		unpacked := dir + "." + rand.Text()
		defer os.RemoveAll(unpacked)
		harness.Output(t, r.unpackInto(unpacked))
		_ = os.Rename(unpacked, dir) // Another test may have been first.
	}
	return dir
}

// program builds one of the release's once. With -trimpath every library would be compiled a second time.
func (r earlierRelease) program(t *testing.T, folder string, flags ...string) (binary string) {
	dir := r.source(t)
	return harness.Shared(t, filepath.Join(r.commit, "bin", filepath.Base(folder)), func(binary string) *exec.Cmd {
		return exec.Command("go", slices.Concat([]string{"build", "-C", dir, "-o", binary}, flags, []string{folder})...)
	})
}

func (r earlierRelease) build(t *testing.T) (binary string) { return r.program(t, "./cmd/quarry") }

func restartAs(c *harness.Rig, p *localcluster.Process, binary string, l *harness.Load) {
	c.T.Helper()
	p.Stop()
	l.WaitForProgress()
	p.SetBinary(binary)
	require.NoError(c.T, p.Start())
	c.Quarry("status", "--wait", harness.Patience.String())
	l.WaitForProgress()
}

func clusterVersion(c *harness.Rig) (version state.Version) {
	for _, replica := range c.WaitHealthy() {
		version = max(version, state.Version(replica.Status.GetClusterVersion()))
	}
	return version
}

func TestUpgradeLeavesTheCommandWorkingOnTheLastRelease(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Binary: lastRelease.build(t)})
	c.Quarry("subscription", "create", "audit")
	harness.Fails(t, "exists already", c.Aimed("subscription", "create", "audit", "--ttl=1s")...)
	require.Contains(t, c.Quarry("subscription", "retention", "--max-wait=6h"), "6h")
	harness.Output(t, harness.Command(t, "", "quarry", c.Aimed("backup", filepath.Join(t.TempDir(), "backup"), "--timeout=1h")...))
}

// The store is compiled against today's SDK, as its owner's next build would be.
func TestUpgradeLeavesTheReleasedExampleStoreCompiling(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	harness.Output(t, lastRelease.unpackInto(dir))
	today, err := filepath.Abs("../../sdk")
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(dir, "sdk")), os.Symlink(today, filepath.Join(dir, "sdk"))))
	harness.Output(t, exec.CommandContext(t.Context(), "go", "build", "-C", dir, "./examples/store"))
}

func TestUpgradeAppliesOldLogsAsTheLastReleaseDoes(t *testing.T) {
	fromEach(t, logsAgree, fifthRelease, sixthRelease, seventhRelease, lastRelease)
}

func logsAgree(t *testing.T, from earlierRelease) {
	program, err := filepath.Abs("../testdata/programs/replay")
	require.NoError(t, err)
	files, err := os.ReadDir(program)
	require.NoError(t, err)
	added := map[string]string{}
	since := map[string]state.Version{"later.go": state.Version6, "eighth.go": state.Version8}
	for _, file := range files {
		if from.version >= since[file.Name()] {
			added[filepath.Join(from.source(t), "replay", file.Name())] = filepath.Join(program, file.Name())
		}
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	encoded, err := json.Marshal(map[string]any{"Replace": added})
	require.NoError(t, errors.Join(err, os.WriteFile(overlay, encoded, 0o600)))
	today := harness.Shared(t, "replay", func(binary string) *exec.Cmd { return exec.Command("go", "build", "-o", binary, program) })
	pipeline := exec.CommandContext(t.Context(), "sh", "-c", `"$1" record "$2" | "$3" check`, "sh", from.program(t, "./replay", "-overlay", overlay), *oldLogs, today)
	require.Equal(t, *oldLogs+" logs agree\n", harness.Output(t, pipeline))
}

func TestUpgradeOneReplicaAtATimeUnderLoad(t *testing.T) {
	t.Parallel()
	released := lastRelease.build(t)
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: released, TLS: true})
	load := c.StartLoad()

	// While one member is old, either version can lead, and the log stays at the old version.
	for i, p := range c.Replicas[:2] {
		restartAs(c, p, current, load)
		for _, leader := range []int{3, i + 1} {
			c.Quarry("member", "transfer", fmt.Sprint(leader))
			load.WaitForProgress()
		}
		require.Equal(t, lastRelease.version, clusterVersion(c))
	}

	c.AwaitStatus("run a release that knows it: " + c.Replicas[2].Addr + "\n")

	// An old replica can be refilled from a new one's snapshot, which a backup makes it take.
	c.Quarry("backup", filepath.Join(t.TempDir(), "backup"))
	require.NoError(t, c.Replicas[2].Wipe())
	restartAs(c, c.Replicas[2], released, load)
	// And there is still a way back.
	restartAs(c, c.Replicas[1], released, load)
	restartAs(c, c.Replicas[1], current, load)
	require.Equal(t, lastRelease.version, clusterVersion(c))

	restartAs(c, c.Replicas[2], current, load)
	require.Equal(t, state.Newest, clusterVersion(c))

	// Each replica replays a log that has both versions in it.
	for _, p := range c.Replicas {
		restartAs(c, p, current, load)
	}
	load.Finish(c, c.Endpoints()...)
}

func TestUpgradeEndsThoughAVoterIsLostInItsMidst(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	for name, lost := range map[string]int{"an upgraded one": 0, "an old one": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartCluster(t, localcluster.Config{Binary: lastRelease.build(t), Unpinned: true})
			switchTo(c, current, c.Replicas[0])
			before, _ := c.HandOut()

			c.Replicas[lost].Kill()
			c.Replicas = slices.Delete(c.Replicas, lost, lost+1)
			c.AwaitLeader()
			c.Quarry("member", "remove", fmt.Sprint(lost+1))
			switchTo(c, current, c.Replicas...)

			after, _ := c.HandOut()
			require.Greater(t, after, before)
			awaitVersion(c, state.Newest)
		})
	}
}
