//go:build upgrade

package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// oldStore reports to one leader, without `seen` unless that is set. Releases before v0.7.0 cannot read what today's Go client sends.
type oldStore struct {
	t      *testing.T
	stream quarryv1.MapService_ReportClient
	seen   uint64
}

func newOldStore(c *harness.Rig) oldStore {
	conn, err := grpc.NewClient(c.AwaitLeader().Addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(c.T, err)
	c.T.Cleanup(func() { _ = conn.Close() })
	stream, err := quarryv1.NewMapServiceClient(conn).Report(c.T.Context())
	require.NoError(c.T, err)
	return oldStore{t: c.T, stream: stream}
}

// send returns the worst verdict, or the error that ends the stream.
func (s oldStore) send(regions ...region.Region) (worst quarryv1.Verdict, _ error) {
	request := new(quarryv1.ReportRequest)
	for _, r := range regions {
		piece := &quarryv1.RegionReport{Region: wire.RegionToProto(&region.Span{Region: r}), Counter: 1, Seen: s.seen}
		request.Reports = append(request.Reports, &quarryv1.Report{Pieces: []*quarryv1.RegionReport{piece}})
	}
	require.NoError(s.t, s.stream.Send(request))
	response, err := s.stream.Recv()
	for _, answer := range response.GetAnswers() {
		worst = max(worst, answer.GetVerdict())
	}
	return worst, err
}

func (s oldStore) report(regions ...region.Region) quarryv1.Verdict {
	worst, err := s.send(regions...)
	require.NoError(s.t, err)
	return worst
}

// restartAll stops every process, and then starts those given, or all, on a binary.
func restartAll(c *harness.Rig, binary string, only ...*localcluster.Process) {
	for _, p := range c.Processes() {
		p.Stop()
	}
	if only == nil {
		only = c.Processes()
	}
	for _, p := range only {
		p.SetBinary(binary)
		require.NoError(c.T, p.Start())
	}
	if len(c.Replicas) == 1 {
		c.AwaitLoneVoter(c.Replicas[0])
	}
}

func numbered(id uint64) region.Region {
	return harness.RegionOf(id, fmt.Sprintf("r%04d", id), fmt.Sprintf("r%04d", id+1), 1, id)
}

func TestUpgradeOfAClusterThatCrashedWithThreeDifferentLogs(t *testing.T) {
	fromEach(t, upgradeAfterACrash, fourthRelease, fifthRelease, sixthRelease, seventhRelease, lastRelease)
}

func upgradeAfterACrash(t *testing.T, from earlierRelease) {
	const saved = 100
	current, err := os.Executable()
	require.NoError(t, err)
	released := from.build(t)
	c := harness.StartCluster(t, localcluster.Config{Binary: released, Unpinned: true})
	require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}))
	c.WaitHealthy()
	c.Quarry("member", "transfer", "1")
	store := newOldStore(c)
	if from.version >= state.Version8 {
		store.seen = 1
	}
	for id := uint64(1); id <= saved; id++ {
		if id == saved/2 {
			// A backup makes one replica take a snapshot.
			harness.Output(t, exec.CommandContext(t.Context(), released, c.Aimed("backup", filepath.Join(t.TempDir(), "backup"))...))
			c.Replicas[2].Kill()
		}
		require.Equal(t, quarryv1.Verdict_VERDICT_SAVED, store.report(numbered(id)))
	}
	idBefore, timeBefore := c.HandOut()
	c.Replicas[1].Kill()
	crashed := make(chan struct{})
	time.AfterFunc(time.Second, func() { c.Replicas[0].Kill(); close(crashed) })
	_, err = store.send(numbered(saved + 1))
	require.Error(t, err, "only the leader's log has this one")
	<-crashed

	restartAll(c, current)
	awaitVersion(c, state.Newest)
	requireAll := func() {
		for _, replica := range c.Endpoints() {
			size, err := c.NewClient(replica).Size(t.Context(), region.Range{Start: numbered(1).Range.Start, End: numbered(saved).Range.End})
			require.NoError(t, err)
			require.EqualValues(t, saved, size.Regions)
			require.EqualValues(t, saved*(saved+1)/2, size.Bytes)
		}
	}
	requireAll()
	id, now := c.HandOut()
	require.Greater(t, id, idBefore)
	require.Greater(t, now, timeBefore)
	_, err = newOldStore(c).send(numbered(saved + 2))
	require.ErrorContains(t, err, "v0.7.0 or later")

	harness.RestartAfterACrash(t, c.Replicas...)
	c.WaitHealthy()
	requireAll()
}

func TestUpgradeOfAStoppedClusterCanBeUndoneUntilTheLastReplica(t *testing.T) {
	fromEach(t, undoUpgrade, fourthRelease, sixthRelease, seventhRelease)
}

func undoUpgrade(t *testing.T, from earlierRelease) {
	current, err := os.Executable()
	require.NoError(t, err)
	released := from.build(t)
	c := harness.StartCluster(t, localcluster.Config{Binary: released, Unpinned: true})
	before, _ := c.HandOut()
	c.WaitHealthy()
	restartAll(c, current, c.Replicas[1:]...)
	c.VouchFor(c.Replicas[1:]...)
	c.AwaitLeader()
	c.Refuses("needs every replica to run the new version", "subscription", "retention", "1h")
	c.Refuses("go back to the earlier release", "member", "remove", "1")

	restartAll(c, released)
	require.Equal(t, from.version, clusterVersion(c))

	// A member whose folder is lost does not hold the upgrade up.
	restartAll(c, current, c.Replicas[1:]...)
	c.VouchFor(c.Replicas[1:]...)
	c.AwaitLeader()
	require.NoError(t, c.Replicas[0].Wipe())
	c.Replicas[0].SetBinary(current)
	require.NoError(t, c.Replicas[0].Start())
	awaitVersion(c, state.Newest)
	after, _ := c.HandOut()
	require.Greater(t, after, before)
}

func TestUpgradeOfOneReplicaIsRefusedBesideOlderOnesThanTheLastRelease(t *testing.T) {
	fromEach(t, refusedBeside, fifthRelease, sixthRelease, seventhRelease)
}

func refusedBeside(t *testing.T, from earlierRelease) {
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: from.build(t), Unpinned: true})
	c.WaitHealthy()
	c.Quarry("member", "transfer", "1")
	c.HandOut()
	c.Replicas[2].Stop()
	c.Replicas[2].SetBinary(current)
	require.NoError(t, c.Replicas[2].Start())
	c.AwaitStatus("stop every replica and start them all on the new release")
	before, _ := c.HandOut()

	restartAll(c, current)
	awaitVersion(c, state.Newest)
	after, _ := c.HandOut()
	require.Greater(t, after, before)
}
