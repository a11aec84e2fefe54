package consensus

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/blockfile"
)

// copyFolder restarts the replica, and copies its folder meanwhile.
func (r *replica) copyFolder() (putBack func()) {
	copied := r.t.TempDir()
	require.NoError(r.t, r.stop())
	require.NoError(r.t, os.CopyFS(copied, os.DirFS(r.config.Dir)))
	r.start().read()
	return func() {
		r.wipe()
		require.NoError(r.t, os.CopyFS(r.config.Dir, os.DirFS(copied)))
	}
}

func TestAFolderOfTheMachinesEarlierClusterIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	putBack := c[0].copyFolder()
	c[0].wipe()
	c[0].start()
	c.init()
	putBack()
	_, err := Open(c[0].config, &counter{})
	require.ErrorContains(t, err, "has since served cluster")
}

func TestInitHeedsEveryMemberFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, r := range c {
		require.NoError(t, r.stop())
	}
	c[0].wipe()
	second := cluster{newReplica(t).start(), c[0].start()}
	require.ErrorContains(t, second[0].node.Init(t.Context(), second.addresses()), "will refill it")
}

func TestSalvageRefusesACopyThatItsMemberFileExposes(t *testing.T) {
	t.Parallel()
	r := newCluster(t, 1)[0]
	r.copyFolder()()
	_, err := Salvage(r.config.Dir, &counter{}, AcceptMayBeBehind, "")
	require.ErrorIs(t, err, ErrIncomplete)
}

func TestSalvageRefusesAShortLogByAnEarlierReleasesSeal(t *testing.T) {
	t.Parallel()
	r := newCluster(t, 1)[0]
	r.copyFolder()
	require.NoError(t, r.stop())
	require.NoError(t, os.Remove(r.config.Dir+MemberFileSuffix))
	file, err := os.Open(filepath.Join(r.config.Dir, "seal"))
	require.NoError(t, err)
	var seal struct{ Log struct{ Salt, End uint64 } }
	require.NoError(t, blockfile.Copy(io.Discard, file, &seal))
	require.NoError(t, file.Close())
	file, err = os.Create(file.Name())
	require.NoError(t, err)
	require.NoError(t, blockfile.Write(file, seal, nil))
	require.NoError(t, file.Close())
	_, err = Salvage(r.config.Dir, &counter{}, AcceptMayBeBehind, "")
	require.NoError(t, err)

	require.NoError(t, os.Remove(filepath.Join(r.config.Dir, "log-000002")))
	_, err = Salvage(r.config.Dir, &counter{}, AcceptMayBeBehind, "")
	require.ErrorIs(t, err, ErrIncomplete)
}

func TestADamagedStopMarkCountsAgainstItsFolder(t *testing.T) {
	t.Parallel()
	r := newCluster(t, 1)[0]
	r.read()
	require.NoError(t, r.stop())
	require.NoError(t, os.Truncate(filepath.Join(r.config.Dir, "seal"), 20))
	require.False(t, r.start().node.Status().Vouchable)
	eventually(t, func() bool { return strings.Contains(r.node.Status().Reason, "have lost data") })
}
