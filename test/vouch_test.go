package test

import (
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// awaitAdvice returns what the status says, once that has the given words.
func (c *cluster) awaitAdvice(words string) (table string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		_, table, _ = run(c.t, c.aimed("status")...)
		return strings.Contains(table, words)
	}, patience, 10*time.Millisecond)
	return table
}

var vouchAdvice = regexp.MustCompile("`(quarry member vouch .*?)`")

// pasteVouching runs the command that the status names.
func (c *cluster) pasteVouching() (printed string) {
	c.t.Helper()
	return output(c.t, command(c.t, "", "sh", "-c", vouchAdvice.FindStringSubmatch(c.awaitAdvice("quarry member vouch"))[1]))
}

func restartAfterACrash(t *testing.T, replicas ...*localcluster.Process) {
	for _, p := range replicas {
		p.Kill()
	}
	for _, p := range replicas {
		require.NoError(t, p.Start())
	}
}

func TestOneCommandEndsACrashBesideADeadReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{TLS: true, Unpinned: true})
	load := c.startLoad()
	cluster := c.waitHealthy().Newest().GetClusterId()
	fails(t, "not recovering", "member", "vouch", c.Replicas[1].Addr, "--tls="+c.TLSDir)
	before, err := load.client.Timestamp(t.Context())
	require.NoError(t, err)
	c.Replicas[2].Kill()
	load.waitForProgress()
	restartAfterACrash(t, c.Replicas[1])
	c.awaitAdvice("its disk last served at")
	// The reason must still stand after recovery has started over.
	code, table, _ := run(t, c.aimed("status", "--wait=2s")...)
	require.NotZero(t, code)
	require.Contains(t, table, "quarry member vouch "+c.Replicas[1].Addr)

	require.Contains(t, c.pasteVouching(), "last served at")
	load.waitForProgress()
	after, err := load.client.Timestamp(t.Context())
	require.NoError(t, err, "the store's session goes on")
	require.Greater(t, after, before)
	require.Less(t, time.Until(after.Time()), 2*time.Second, "no floor was raised")
	require.Equal(t, cluster, load.client.ClusterID())
	load.finish(c, c.Endpoints()[:2]...)
}

func TestTwoCommandsEndALossOfPowerThatOneReplicaDidNotSurvive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	load := c.startLoad()
	load.stop()
	c.waitHealthy()
	c.Replicas[0].Kill()
	restartAfterACrash(t, c.Replicas[1:]...)
	c.awaitAdvice("quarry member vouch")
	require.Contains(t, succeeds(t, "member", "vouch", c.Replicas[1].Addr), "`quarry member vouch "+c.Replicas[2].Addr)
	succeeds(t, "member", "vouch", c.Replicas[2].Addr)
	load.finish(c, c.Endpoints()[1:]...)
}

func TestFeedServersAndMapWatchesOutlastVouching(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	server, err := c.StartFeed()
	require.NoError(t, err)
	store, watcher := c.newClient(c.Endpoints()...), c.newClient(c.Endpoints()...)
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
		before, changed := position.Load(), regionOf(1, "", "", 1, 0)
		changed.Epoch.Version = version
		announce(t, store, changed)
		require.Eventually(t, func() bool { return position.Load() > before || len(ended) > 0 }, patience, 10*time.Millisecond)
		require.Empty(t, ended)
	}
	awaitChange(1)
	c.Replicas[0].Kill()
	restartAfterACrash(t, c.Replicas[1:]...)
	c.awaitAdvice("quarry member vouch")
	succeeds(t, "member", "vouch", c.Replicas[1].Addr)
	succeeds(t, "member", "vouch", c.Replicas[2].Addr)
	awaitChange(2)
	require.EqualValues(t, 1, clears.Load(), "the watch goes on from where it was")
	require.NotZero(t, server.PID(), server.LogTail())
}

func TestFourOfFiveComeBackThoughTheVotersChangedAfterTwoStops(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 5, Unpinned: true})
	load := c.startLoad()
	c.waitHealthy()
	first := c.Replicas
	first[4].Stop()
	first[3].Stop()
	added, err := c.StartSpareReplica()
	require.NoError(t, err)
	c.quarry("member", "replace", "3", added.Addr)
	load.waitForProgress()
	load.stop()
	for _, p := range []*localcluster.Process{first[2], first[0], first[1], added} {
		p.Stop()
	}
	var back []string
	for _, p := range []*localcluster.Process{first[0], first[1], first[3], first[4]} {
		require.NoError(t, p.Start())
		back = append(back, p.Addr)
	}
	require.Eventually(t, func() bool {
		code, table, _ := run(t, c.aimed("status")...)
		if advice := vouchAdvice.FindStringSubmatch(table); code != 0 && advice != nil {
			run(t, append(strings.Fields(advice[1])[1:], "--crashed=3,6")...)
		}
		return code == 0
	}, patience, 10*time.Millisecond)
	load.finish(c, back...)
}

// loseWrites leaves two replicas of three, which lack what the load was last told. One has an old copy of its folder.
func (c *cluster) loseWrites(l *load) (copied *localcluster.Process) {
	c.waitHealthy()
	dead, copied, lagging := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	c.quarry("member", "transfer", "1")
	copied.Pause()
	old := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(old, os.DirFS(copied.DataDir)))
	copied.Resume()
	l.waitForProgress()
	lagging.Kill()
	announce(c.t, l.client, regionOf(1<<40, "z", "zz", loadStore, 0))
	dead.Kill()
	copied.Kill()
	require.NoError(c.t, os.RemoveAll(copied.DataDir))
	require.NoError(c.t, os.CopyFS(copied.DataDir, os.DirFS(old)))
	require.NoError(c.t, copied.Start())
	require.NoError(c.t, lagging.Start())
	return copied
}

func TestAWaitingStoreRefutesVouchingForAnOldCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	load := c.startLoad()
	copied := c.loseWrites(load)
	c.awaitAdvice("has seen log position")
	fails(t, "has seen log position", "member", "vouch", c.Replicas[2].Addr)
	fails(t, "has seen log position", "member", "vouch", copied.Addr)
	require.NoError(t, c.Replicas[0].Start())
	c.waitHealthy()
	load.finish(c, c.Endpoints()...)
}

// The two know nothing of a growth to five voters, of which the absent are a majority.
func TestAnEmptiedReplicaAndOneThatLagsNeverServeBesideTheAbsent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	c.waitHealthy()
	absent, emptied, lagging := []*localcluster.Process{c.Replicas[0]}, c.Replicas[1], c.Replicas[2]
	lagging.Kill()
	for range 2 {
		added, err := c.StartSpareReplica()
		require.NoError(t, err)
		c.quarry("member", "add", added.Addr)
		absent = append(absent, added)
	}
	emptied.Kill()
	for _, p := range absent {
		p.Pause()
	}
	require.NoError(t, emptied.Wipe())
	require.NoError(t, emptied.Start())
	require.NoError(t, lagging.Start())
	require.NotContains(t, c.awaitAdvice("no majority of sound disks"), "member vouch")
	fails(t, "quarry recover", "member", "vouch", emptied.Addr)
	require.Contains(t, succeeds(t, "member", "vouch", lagging.Addr), "quarry recover")
	fails(t, "no replica leads", c.aimed("status")...)
	for _, p := range absent {
		p.Resume()
	}
	c.waitHealthy()
}

func TestTheStatusNamesRecoverWhenAMajorityIsGone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	c.waitHealthy()
	c.Replicas[0].Kill()
	c.Replicas[1].Kill()
	c.awaitAdvice("`quarry recover ")
}
