//go:build upgrade

package upgrade

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// reportOwnIDs saves regions whose IDs were never handed out, no two of them in a row.
func reportOwnIDs(c *harness.Rig, count int) {
	require.NoError(c.T, c.Client.RegisterStore(c.T.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	store := newOldStore(c)
	for part := range slices.Chunk(make([]region.Region, count), 1000) {
		for i := range part {
			count--
			key := fmt.Sprintf("own%06d", count)
			part[i] = harness.RegionOf(1<<62+2*uint64(count), key, key+"~", 1, 1)
		}
		require.Equal(c.T, quarryv1.Verdict_VERDICT_SAVED, store.report(part...))
	}
}

func switchTo(c *harness.Rig, binary string, replicas ...*localcluster.Process) {
	for _, p := range replicas {
		p.Stop()
		p.SetBinary(binary)
		require.NoError(c.T, p.Start())
		if len(c.Replicas) == 1 {
			c.AwaitLoneVoter(p)
		}
		c.Quarry("status", "--wait", harness.Patience.String())
	}
}

func awaitVersion(c *harness.Rig, version state.Version) {
	require.Eventually(c.T, func() bool { return clusterVersion(c) == version }, harness.Patience, 10*time.Millisecond)
}

// So many do not fit in one command, which left v0.6.0 unable to hand out an ID.
func TestUpgradeEndsHoweverManyIDsStoresMadeUp(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	fifth := fifthRelease.build(t)
	for _, throughSixth := range []bool{false, true} {
		c := harness.StartCluster(t, localcluster.Config{Binary: fifth, Replicas: 1, Unpinned: true})
		reportOwnIDs(c, 60_000)
		before, _ := c.HandOut()
		if throughSixth {
			switchTo(c, sixthRelease.build(t), c.Replicas...)
			awaitVersion(c, sixthRelease.version)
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
	c.Quarry("member", "transfer", "3")
	reportOwnIDs(c, 4100)
	late, newer := harness.RegionOf(1, "a", "b", 1, 1), harness.RegionOf(1, "a", "b", 1, 1)
	newer.Epoch.Version++
	require.Equal(t, quarryv1.Verdict_VERDICT_SAVED, newOldStore(c).report(newer))
	require.Equal(t, quarryv1.Verdict_VERDICT_OUTDATED, newOldStore(c).report(late))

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
	require.Equal(t, quarryv1.Verdict_VERDICT_INVALID, newOldStore(c).report(unknownPeer))
	before, err := c.Client.AllocateIDs(t.Context(), 100)
	require.NoError(t, err)

	// A member whose counter is the lower leads when the last one comes.
	restartAll(c, current, c.Replicas[1:]...)
	c.VouchFor(c.Replicas[1:]...)
	c.AwaitLeader()
	c.Replicas[0].SetBinary(current)
	require.NoError(t, c.Replicas[0].Start())
	awaitVersion(c, state.Newest)
	after, err := c.Client.AllocateIDs(t.Context(), 100)
	require.NoError(t, err)
	require.GreaterOrEqual(t, after, before+100)
}
