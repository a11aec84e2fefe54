package members

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestAClusterOfOneGrowsOnlyByBeingFoundedAgain(t *testing.T) {
	t.Parallel()
	one := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	harness.Announce(t, one.Client, harness.SampleRegions...)
	lastID, lastTimestamp := one.HandOut()
	spare := one.StartSpare()
	harness.Fails(t, "quarry recover", one.Aimed("member", "add", spare.Addr)...)
	harness.Fails(t, "quarry member move", one.Aimed("member", "replace", "1", spare.Addr)...)
	require.Len(t, one.MemberAddresses(), 1)

	one.Replicas[0].Stop()
	dir := t.TempDir()
	harness.Succeeds(t, "recover", one.Replicas[0].DataDir, "--data", harness.FirstReplica(dir))
	three := harness.StartCluster(t, localcluster.Config{Dir: dir, Replicas: 3, Unpinned: true}).Open()
	require.Len(t, three.MemberAddresses(), 3)
	// Until they are reported again, only a scan shows them.
	spans := harness.WholeMap(t, three.Client)
	for _, saved := range harness.SampleRegions {
		isSaved := func(span region.Span) bool { return span.ID == saved.ID && span.Range.Equal(saved.Range) }
		require.True(t, slices.ContainsFunc(spans, isSaved), "region %d is not in %v", saved.ID, spans)
	}
	id, timestamp := three.HandOut()
	require.Greater(t, id, lastID)
	require.Greater(t, timestamp, lastTimestamp)
}

func TestAPairDoesNotShrinkButItsMembersAreReplaced(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 2, Unpinned: true})
	harness.Fails(t, "would leave one voter", c.Aimed("member", "remove", "2")...)
	spare := c.StartSpare()
	c.Quarry("member", "replace", "2", spare.Addr)
	require.Equal(t, []string{c.Replicas[0].Addr, spare.Addr}, c.MemberAddresses())
}

func TestABlankMachineIsRefilledOnceTheCrashedOthersAreVouchedFor(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	harness.Announce(t, c.Client, harness.SampleRegions...)
	blank := c.Replicas[2]
	require.NoError(t, blank.Wipe())
	require.NoError(t, os.Remove(blank.DataDir+consensus.MemberFileSuffix))
	harness.RestartAfterACrash(t, c.Replicas...)
	c.AwaitAdvice("without its member file")
	harness.Fails(t, "has its replica 3 at this address", "init", blank.Addr)
	for _, p := range c.Replicas[:2] {
		harness.Succeeds(t, "member", "vouch", p.Addr)
	}
	c.WaitHealthy()
	span, err := c.NewClient(blank.Addr).Locate(t.Context(), harness.SampleRegions[0].Range.Start)
	require.NoError(t, err)
	require.Equal(t, harness.SampleRegions[0].ID, span.ID)
}

func TestRecoverRefusesACopyThatIsOlderThanTheMemberFileAfterACrash(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	replica, copied := c.Replicas[0], t.TempDir()
	replica.Pause()
	require.NoError(t, os.CopyFS(copied, os.DirFS(replica.DataDir)))
	replica.Resume()
	// The first write of the file may have begun before the copy.
	for i := range uint64(2) {
		before, err := os.ReadFile(replica.DataDir + consensus.MemberFileSuffix)
		require.NoError(t, err)
		harness.Announce(t, c.Client, harness.RegionOf(100+i, fmt.Sprint(i), fmt.Sprint(i+1), 1, 0))
		require.Eventually(t, func() bool {
			now, err := os.ReadFile(replica.DataDir + consensus.MemberFileSuffix)
			return err == nil && !bytes.Equal(before, now)
		}, harness.Patience, 10*time.Millisecond)
	}
	replica.Kill()
	// A copy from a replica's first moments does not say where the file is.
	harness.Fails(t, "shows that it is an old copy", "recover", copied, "--may-be-behind", "--member-file", replica.DataDir+consensus.MemberFileSuffix, "--data", t.TempDir())
	harness.Succeeds(t, "recover", replica.DataDir, "--may-be-behind", "--data", t.TempDir())
}
