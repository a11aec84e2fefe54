package consensus

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// gatedFolder creates no snapshot while its gate is locked.
type gatedFolder struct {
	disk.Folder
	gate sync.Mutex
}

func (f *gatedFolder) Create(name string) (disk.File, error) {
	if strings.HasPrefix(name, "snapshot-") {
		f.gate.Lock()
		defer f.gate.Unlock()
	}
	return f.Folder.Create(name)
}

func TestABackupDoesNotWaitForASnapshotThatHangs(t *testing.T) {
	t.Parallel()
	r, app, folder := newReplica(t), &counter{}, &gatedFolder{Folder: memdisk.New()}
	node, err := open(r.config.withDefaults(), app, folder)
	require.NoError(t, err)
	r.run(node, app)
	cluster{r}.init()

	folder.gate.Lock()
	mend := sync.OnceFunc(folder.gate.Unlock)
	defer mend()
	defer time.AfterFunc(patience, mend).Stop()
	_, err = node.Backup(t.Context(), io.Discard)
	require.ErrorContains(t, err, "disk hangs")
	require.Contains(t, node.CheckHealth(t.Context()).Reason, "no further with a snapshot")

	mend()
	eventually(t, func() bool { _, err := node.Backup(t.Context(), io.Discard); return err == nil })
}

func TestABackupWaitsForASnapshotThatIsOnlySlow(t *testing.T) {
	t.Parallel()
	r := newReplica(t)
	r.config.BackgroundBytesPerSecond = 2 << 20
	app := &counter{padding: 14 << 20}
	node, err := open(r.config.withDefaults(), app, memdisk.New())
	require.NoError(t, err)
	r.run(node, app)
	cluster{r}.init()
	_, err = node.Backup(t.Context(), io.Discard)
	require.NoError(t, err)
}
