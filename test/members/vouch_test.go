package members

import (
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

var vouchAdvice = regexp.MustCompile("`(quarry member vouch .*?)`")

// pasteVouching runs the command that the status names.
func pasteVouching(c *harness.Rig) (printed string) {
	c.T.Helper()
	return harness.Output(c.T, harness.Command(c.T, "", "sh", "-c", vouchAdvice.FindStringSubmatch(c.AwaitAdvice("quarry member vouch"))[1]))
}

func TestOneCommandEndsACrashBesideADeadReplica(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	load := c.StartLoad()
	cluster := c.WaitHealthy().Newest().GetClusterId()
	harness.Fails(t, "not recovering", "member", "vouch", c.Replicas[1].Addr, "--tls="+c.TLSDir)
	before, err := load.Client.Timestamp(t.Context())
	require.NoError(t, err)
	c.Replicas[2].Kill()
	load.WaitForProgress()
	harness.RestartAfterACrash(t, c.Replicas[1])
	c.AwaitAdvice("its disk last served at")
	// The reason must still stand after recovery has started over.
	code, table, _ := harness.Run(t, c.Aimed("status", "--wait=2s")...)
	require.NotZero(t, code)
	require.Contains(t, table, "quarry member vouch "+c.Replicas[1].Addr)

	require.Contains(t, pasteVouching(c), "last served at")
	load.WaitForProgress()
	after, err := load.Client.Timestamp(t.Context())
	require.NoError(t, err, "the store's session goes on")
	require.Greater(t, after, before)
	require.Less(t, time.Until(after.Time()), 2*time.Second, "no floor was raised")
	require.Equal(t, cluster, load.Client.ClusterID())
	load.Finish(c, c.Endpoints()[:2]...)
}

func TestTwoCommandsEndALossOfPowerThatOneReplicaDidNotSurvive(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	load := c.StartLoad()
	load.Stop()
	c.WaitHealthy()
	c.Replicas[0].Kill()
	harness.RestartAfterACrash(t, c.Replicas[1:]...)
	c.AwaitAdvice("quarry member vouch")
	require.Contains(t, harness.Succeeds(t, "member", "vouch", c.Replicas[1].Addr), "`quarry member vouch "+c.Replicas[2].Addr)
	harness.Succeeds(t, "member", "vouch", c.Replicas[2].Addr)
	load.Finish(c, c.Endpoints()[1:]...)
}

func TestFeedServersAndMapWatchesOutlastVouching(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	server, err := c.StartFeed()
	require.NoError(t, err)
	store, watcher := c.NewClient(c.Endpoints()...), c.NewClient(c.Endpoints()...)
	require.NoError(t, store.RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	var clears, position atomic.Uint64
	ended := make(chan error, 1)
	go func() {
		ended <- watcher.WatchMap(t.Context(), client.MapWatch{}, func(update client.MapUpdate) error {
			if update.Clear {
				clears.Add(1)
			}
			position.Store(update.Position)
			return nil
		})
	}()
	awaitChange := func(version uint64) {
		before, changed := position.Load(), harness.RegionOf(1, "", "", 1, 0)
		changed.Epoch.Version = version
		harness.Announce(t, store, changed)
		require.Eventually(t, func() bool { return position.Load() > before || len(ended) > 0 }, harness.Patience, 10*time.Millisecond)
		require.Empty(t, ended)
	}
	awaitChange(1)
	c.Replicas[0].Kill()
	harness.RestartAfterACrash(t, c.Replicas[1:]...)
	c.AwaitAdvice("quarry member vouch")
	harness.Succeeds(t, "member", "vouch", c.Replicas[1].Addr)
	harness.Succeeds(t, "member", "vouch", c.Replicas[2].Addr)
	awaitChange(2)
	require.EqualValues(t, 1, clears.Load(), "the watch goes on from where it was")
	require.NotZero(t, server.PID(), server.LogTail())
}

func TestFourOfFiveComeBackThoughTheVotersChangedAfterTwoStops(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 5, Unpinned: true})
	load := c.StartLoad()
	c.WaitHealthy()
	first := c.Replicas
	first[4].Stop()
	first[3].Stop()
	added, err := c.StartSpareReplica()
	require.NoError(t, err)
	c.Quarry("member", "replace", "3", added.Addr)
	load.WaitForProgress()
	load.Stop()
	for _, p := range []*localcluster.Process{first[2], first[0], first[1], added} {
		p.Stop()
	}
	var back []string
	for _, p := range []*localcluster.Process{first[0], first[1], first[3], first[4]} {
		require.NoError(t, p.Start())
		back = append(back, p.Addr)
	}
	require.Eventually(t, func() bool {
		code, table, _ := harness.Run(t, c.Aimed("status")...)
		if advice := vouchAdvice.FindStringSubmatch(table); code != 0 && advice != nil {
			harness.Run(t, strings.Fields(advice[1])[1:]...)
		}
		return code == 0
	}, harness.Patience, 10*time.Millisecond)
	load.Finish(c, back...)
}

// loseWrites leaves two replicas of three, which lack what the load was last told. One has an old copy of its folder and of its member file.
func loseWrites(c *harness.Rig, l *harness.Load) (copied *localcluster.Process) {
	c.WaitHealthy()
	dead, copied, lagging := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	c.Quarry("member", "transfer", "1")
	copied.Pause()
	old := c.T.TempDir()
	require.NoError(c.T, os.CopyFS(old, os.DirFS(copied.DataDir)))
	oldFile, err := os.ReadFile(copied.DataDir + consensus.MemberFileSuffix)
	require.NoError(c.T, err)
	copied.Resume()
	l.WaitForProgress()
	lagging.Kill()
	harness.Announce(c.T, l.Client, harness.RegionOf(1<<40, "z", "zz", harness.LoadStore, 0))
	dead.Kill()
	copied.Kill()
	require.NoError(c.T, os.RemoveAll(copied.DataDir))
	require.NoError(c.T, os.CopyFS(copied.DataDir, os.DirFS(old)))
	require.NoError(c.T, os.WriteFile(copied.DataDir+consensus.MemberFileSuffix, oldFile, 0o600))
	require.NoError(c.T, copied.Start())
	require.NoError(c.T, lagging.Start())
	return copied
}

func TestAWaitingStoreRefutesVouchingForAnOldCopy(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	load := c.StartLoad()
	copied := loseWrites(c, load)
	c.AwaitAdvice("has seen log position")
	harness.Fails(t, "has seen log position", "member", "vouch", c.Replicas[2].Addr)
	harness.Fails(t, "has seen log position", "member", "vouch", copied.Addr)
	require.NoError(t, c.Replicas[0].Start())
	c.WaitHealthy()
	load.Finish(c, c.Endpoints()...)
}

// The two know nothing of a growth to five voters, of which the absent are a majority.
func TestAnEmptiedReplicaAndOneThatLagsNeverServeBesideTheAbsent(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	c.WaitHealthy()
	absent, emptied, lagging := []*localcluster.Process{c.Replicas[0]}, c.Replicas[1], c.Replicas[2]
	lagging.Kill()
	for range 2 {
		added, err := c.StartSpareReplica()
		require.NoError(t, err)
		c.Quarry("member", "add", added.Addr)
		absent = append(absent, added)
	}
	emptied.Kill()
	for _, p := range absent {
		p.Pause()
	}
	require.NoError(t, emptied.Wipe())
	require.NoError(t, emptied.Start())
	require.NoError(t, lagging.Start())
	require.NotContains(t, c.AwaitAdvice("no majority of sound disks"), "member vouch")
	harness.Fails(t, "quarry recover", "member", "vouch", emptied.Addr)
	require.Contains(t, harness.Succeeds(t, "member", "vouch", lagging.Addr), "quarry recover")
	harness.Fails(t, "no replica leads", c.Aimed("status")...)
	for _, p := range absent {
		p.Resume()
	}
	c.WaitHealthy()
}

func TestTheStatusNamesRecoverWhenAMajorityIsGone(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	c.WaitHealthy()
	c.Replicas[0].Kill()
	c.Replicas[1].Kill()
	c.AwaitAdvice("`quarry recover ")
}

func TestTheAdviceNamesAMovedReplicaWhereItIsReached(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	c.WaitHealthy()
	first := c.Replicas[0]
	c.Lose()
	moved, err := c.Spawn(localcluster.Spec{Role: localcluster.RoleMeta, Args: func(p *localcluster.Process) []string {
		return []string{"meta", "--data", c.Replicas[1].DataDir, "--listen", p.Addr}
	}})
	require.NoError(t, err)
	first.AddEnv("QUARRY_PEER_VIA=2=" + moved.Addr)
	require.NoError(t, first.Start())
	c.AwaitAdvice("quarry member vouch " + first.Addr)
	require.Contains(t, harness.Succeeds(t, "member", "vouch", first.Addr), "`quarry member vouch "+moved.Addr+"`")
	harness.Succeeds(t, "member", "vouch", moved.Addr)
	c.AwaitServing(first, moved)
}
