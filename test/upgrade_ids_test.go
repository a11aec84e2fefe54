//go:build upgrade

package test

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
)

// reportOwnIDs saves regions whose IDs were never handed out, no two of them in a row.
func (c *cluster) reportOwnIDs(count int) {
	require.NoError(c.t, c.Client.RegisterStore(c.t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	answers := make(chan error, count)
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, answer := range batch {
			answers <- answer.Err
		}
	}})
	defer reporter.Close()
	for i := range count {
		key := fmt.Sprintf("own%06d", i)
		report := region.Report{Region: regionOf(1<<62+2*uint64(i), key, key+"~", 1, 1)}
		for reporter.Heartbeat(&report, 0) != nil {
			require.NoError(c.t, c.Context().Err())
			time.Sleep(time.Millisecond)
		}
	}
	for range count {
		require.NoError(c.t, <-answers)
	}
}

func (c *cluster) switchTo(binary string, replicas ...*localcluster.Process) {
	for _, p := range replicas {
		p.Stop()
		p.SetBinary(binary)
		require.NoError(c.t, p.Start())
		c.quarry("status", "--wait", patience.String())
	}
}

func (c *cluster) awaitVersion(version state.Version) {
	require.Eventually(c.t, func() bool { return c.clusterVersion() == version }, patience, 10*time.Millisecond)
}

// So many do not fit in one command, which left the last release unable to hand out an ID.
func TestUpgradeEndsHoweverManyIDsStoresMadeUp(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	fifth := fifthRelease.build(t)
	for _, throughLast := range []bool{false, true} {
		c := startCluster(t, localcluster.Config{Binary: fifth, Replicas: 1, Unpinned: true})
		c.reportOwnIDs(60_000)
		before, _ := c.issue()
		if throughLast {
			c.switchTo(lastRelease.build(t), c.Replicas...)
			c.awaitVersion(lastRelease.version)
		}
		c.switchTo(current, c.Replicas...)
		c.awaitVersion(state.Newest)
		after, _ := c.issue()
		require.Greater(t, after, before)
	}
}

func TestUpgradeLowersNoMembersCounter(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	c := startCluster(t, localcluster.Config{Binary: fifthRelease.build(t), Unpinned: true})
	store := holder{Client: c.Client}
	c.quarry("member", "transfer", "3")
	c.reportOwnIDs(4100)
	late, newer := regionOf(1, "a", "b", 1, 1), regionOf(1, "a", "b", 1, 1)
	newer.Epoch.Version++
	require.NoError(t, store.report(newer))
	require.ErrorIs(t, store.report(late), client.ErrOutdated)

	// Version 5 takes the last verdict for that of an invalid report, and a replica that starts from a snapshot has none.
	only, err := client.New(client.Config{Endpoints: c.Endpoints()[:1], OnlyEndpoints: true})
	require.NoError(t, err)
	defer only.Close()
	require.NoError(t, only.Backup(t.Context(), io.Discard))
	c.switchTo(fifthRelease.build(t), c.Replicas[0])
	c.quarry("member", "transfer", "1")
	last, err := c.Client.AllocateIDs(t.Context(), 1)
	require.NoError(t, err)
	unknownPeer := regionOf(last+50, "b", "c", 1, 1)
	unknownPeer.Peers = []uint64{1, 2}
	require.ErrorIs(t, store.report(unknownPeer), client.ErrInvalid)
	before, err := c.Client.AllocateIDs(t.Context(), 100)
	require.NoError(t, err)

	c.switchTo(current, c.Replicas[:2]...)
	c.quarry("member", "transfer", "2")
	c.switchTo(current, c.Replicas[2])
	c.awaitVersion(state.Newest)
	after, err := c.Client.AllocateIDs(t.Context(), 100)
	require.NoError(t, err)
	require.GreaterOrEqual(t, after, before+100)
}

func TestUpgradeOfAStoppedClusterCanBeUndoneUntilTheLastReplica(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	fourth := fourthRelease.build(t)
	c := startCluster(t, localcluster.Config{Binary: fourth, Unpinned: true})
	before, _ := c.issue()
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
	c.leader()
	c.refuses("needs every replica to run the new version", "subscription", "retention", "1h")

	runOnly(fourth, c.Replicas)
	require.Equal(t, fourthRelease.version, c.clusterVersion())
	runOnly(current, c.Replicas)
	c.awaitVersion(state.Newest)
	after, _ := c.issue()
	require.Greater(t, after, before)
}
