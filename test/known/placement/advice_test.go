//go:build known

package cases

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestJU2_TheDrainThatASurveyAdvisesIsAccepted(t *testing.T) { drainAfterALoss(t, 1, 2, 3) }
func TestJU2_Control(t *testing.T)                              { drainAfterALoss(t, 3, 1, 4) }

// drainAfterALoss gives up stores 1 and 2, and drains store 3, which has a region with these peers, led by the first, and a sound one.
func drainAfterALoss(t *testing.T, peers ...uint64) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Alone)
	hit, sound := harness.RegionOf(1, "", "m", 3, 1), harness.RegionOf(2, "m", "", 3, 1)
	hit.Leader, hit.Peers, sound.Peers = peers[0], peers, []uint64{3, 4, 5}
	for id := range uint64(2) {
		c.Registered(client.Store{ID: id + 1, Address: "127.0.0.1:1"})
	}
	c.RunStores(3, 7)
	require.NoError(t, harness.Holder{Client: c.Client}.Report(hit))
	require.NoError(t, harness.Holder{Client: c.Client}.Report(sound))
	for id := range 2 {
		require.Eventually(t, func() bool {
			code, _, _ := harness.Run(t, c.Aimed("store", "remove", fmt.Sprint(id+1), "--give-up-keys")...)
			return code == 0
		}, harness.Patience, time.Second)
	}
	c.Quarry("store", "drain", "3")
}

func TestJU7_RestoreNamesTheNewestOfAFolderOfBackups(t *testing.T) {
	restoreAFolder(t, "2027-01-10.backup", "2027-01-10.backup")
}
func TestJU7_Control(t *testing.T) { restoreAFolder(t, "identity", "quarry recover") }

func restoreAFolder(t *testing.T, file, advice string) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, file), nil, 0o600))
	harness.Fails(t, advice, "restore", dir, "--data", t.TempDir())
}
