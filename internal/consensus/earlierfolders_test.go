package consensus

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/blockfile"
)

// v0.5.0 keeps a seal after its start, and in time uses the seal's segment again.
func TestASpentSealOfAnEarlierReleaseShowsNoDamage(t *testing.T) {
	t.Parallel()
	r := newCluster(t, 1)[0]
	r.read()
	var seal bytes.Buffer
	require.NoError(t, blockfile.Write(&seal, map[string]any{"Term": r.node.Status().Term, "Log": map[string]int{"Salt": 7, "End": 200}}, nil))
	r.copyFolder()
	require.NoError(t, r.stop())
	require.NoError(t, os.WriteFile(filepath.Join(r.config.Dir, "seal"), seal.Bytes(), 0o600))
	_, err := Salvage(r.config.Dir, &counter{}, AcceptMayBeBehind, "")
	require.NoError(t, err)
	r.start().read()
}

func TestSalvageFindsAMemberFileThatIsKeptElsewhere(t *testing.T) {
	t.Parallel()
	r := newReplica(t)
	r.config.MemberFile = filepath.Join(t.TempDir(), "member")
	cluster{r.start()}.init()
	r.copyFolder()()
	_, err := Salvage(r.config.Dir, &counter{}, AcceptMayBeBehind, "")
	require.ErrorIs(t, err, ErrIncomplete)
}

func TestSalvageRefusesAFolderOfTheMachinesEarlierCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	putBack := c[0].copyFolder()
	c[0].wipe()
	c[0].start()
	c.init()
	putBack()
	_, err := Salvage(c[0].config.Dir, &counter{}, AcceptMayBeBehind, "")
	require.ErrorIs(t, err, ErrIncomplete)
	_, err = Open(c[0].config, &counter{})
	require.ErrorContains(t, err, "delete the member file", "the folder may be the later one")
}
