//go:build upgrade

package upgrade

import (
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// reportOwnIDs saves regions whose IDs were never handed out, no two of them in a row.
func reportOwnIDs(c *harness.Rig, count int) {
	require.NoError(c.T, c.Client.RegisterStore(c.T.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	answers := make(chan error, count)
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, answer := range batch {
			answers <- answer.Err
		}
	}})
	defer reporter.Close()
	for i := range count {
		key := fmt.Sprintf("own%06d", i)
		report := region.Report{Region: harness.RegionOf(1<<62+2*uint64(i), key, key+"~", 1, 1)}
		for reporter.Heartbeat(&report, 0) != nil {
			require.NoError(c.T, c.Context().Err())
			time.Sleep(time.Millisecond)
		}
	}
	for range count {
		require.NoError(c.T, <-answers)
	}
}

func switchTo(c *harness.Rig, binary string, replicas ...*localcluster.Process) {
	for _, p := range replicas {
		p.Stop()
		p.SetBinary(binary)
		require.NoError(c.T, p.Start())
		c.Quarry("status", "--wait", harness.Patience.String())
	}
}

func awaitVersion(c *harness.Rig, version state.Version) {
	require.Eventually(c.T, func() bool { return clusterVersion(c) == version }, harness.Patience, 10*time.Millisecond)
}

// So many do not fit in one command, which left the last release unable to hand out an ID.
func TestUpgradeEndsHoweverManyIDsStoresMadeUp(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	fifth := fifthRelease.build(t)
	for _, throughLast := range []bool{false, true} {
		c := harness.StartCluster(t, localcluster.Config{Binary: fifth, Replicas: 1, Unpinned: true})
		reportOwnIDs(c, 60_000)
		before, _ := c.HandOut()
		if throughLast {
			switchTo(c, lastRelease.build(t), c.Replicas...)
			awaitVersion(c, lastRelease.version)
		}
		switchTo(c, current, c.Replicas...)
		awaitVersion(c, state.Newest)
		after, _ := c.HandOut()
		require.Greater(t, after, before)
	}
}

func TestUpgradeLowersNoMembersCounter(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: fifthRelease.build(t), Unpinned: true})
	store := harness.Holder{Client: c.Client}
	c.Quarry("member", "transfer", "3")
	reportOwnIDs(c, 4100)
	late, newer := harness.RegionOf(1, "a", "b", 1, 1), harness.RegionOf(1, "a", "b", 1, 1)
	newer.Epoch.Version++
	require.NoError(t, store.Report(newer))
	require.ErrorIs(t, store.Report(late), client.ErrOutdated)

	// Version 5 takes the last verdict for that of an invalid report, and a replica that starts from a snapshot has none.
	only, err := client.New(client.Config{Endpoints: c.Endpoints()[:1], OnlyEndpoints: true})
	require.NoError(t, err)
	defer only.Close()
	require.NoError(t, only.Backup(t.Context(), io.Discard))
	switchTo(c, fifthRelease.build(t), c.Replicas[0])
	c.Quarry("member", "transfer", "1")
	last, err := c.Client.AllocateIDs(t.Context(), 1)
	require.NoError(t, err)
	unknownPeer := harness.RegionOf(last+50, "b", "c", 1, 1)
	unknownPeer.Peers = []uint64{1, 2}
	require.ErrorIs(t, store.Report(unknownPeer), client.ErrInvalid)
	before, err := c.Client.AllocateIDs(t.Context(), 100)
	require.NoError(t, err)

	switchTo(c, current, c.Replicas[:2]...)
	c.Quarry("member", "transfer", "2")
	switchTo(c, current, c.Replicas[2])
	awaitVersion(c, state.Newest)
	after, err := c.Client.AllocateIDs(t.Context(), 100)
	require.NoError(t, err)
	require.GreaterOrEqual(t, after, before+100)
}

func TestUpgradeOfAStoppedClusterCanBeUndoneUntilTheLastReplica(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	fourth := fourthRelease.build(t)
	c := harness.StartCluster(t, localcluster.Config{Binary: fourth, Unpinned: true})
	before, _ := c.HandOut()
	runOnly := func(binary string, replicas []*localcluster.Process) {
		for _, i := range []int{2, 0, 1} {
			c.Replicas[i].Stop()
		}
		for _, p := range replicas {
			p.SetBinary(binary)
			require.NoError(t, p.Start())
		}
	}
	runOnly(current, c.Replicas[:2])
	c.AwaitLeader()
	c.Refuses("needs every replica to run the new version", "subscription", "retention", "1h")

	runOnly(fourth, c.Replicas)
	require.Equal(t, fourthRelease.version, clusterVersion(c))
	runOnly(current, c.Replicas)
	awaitVersion(c, state.Newest)
	after, _ := c.HandOut()
	require.Greater(t, after, before)
}
