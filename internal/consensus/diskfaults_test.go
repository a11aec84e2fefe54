package consensus

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// crampedFolder has no room for a snapshot.
type crampedFolder struct{ disk.Folder }

func (f crampedFolder) Create(name string) (disk.File, error) {
	file, err := f.Folder.Create(name)
	if strings.HasPrefix(name, "snapshot-") {
		file = crampedFile{file}
	}
	return file, err
}

type crampedFile struct{ disk.File }

func (crampedFile) WriteAt([]byte, int64) (int, error) {
	return 0, &fs.PathError{Op: "write", Err: syscall.ENOSPC}
}

func TestADiskThatCannotTakeTheLeadersSnapshotEndsRun(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.fill()
	r, app := c.followers()[0], &counter{}
	require.NoError(t, r.stop())
	node, err := open(r.config.withDefaults(), app, crampedFolder{memdisk.New()})
	require.NoError(t, err)
	r.run(node, app)
	eventually(t, func() bool { return node.alive.Err() != nil })
	require.ErrorIs(t, r.stop(), syscall.ENOSPC)
	r.stop = nil
}

func TestAReplicaWithNoRoomForABackupSaysSoUntilItHasSome(t *testing.T) {
	t.Parallel()
	r := newCluster(t, 1)[0]
	require.NoError(t, r.stop())
	folder, err := disk.Lock(r.config.Dir)
	require.NoError(t, err)
	app := &counter{}
	node, err := open(r.config.withDefaults(), app, crampedFolder{folder})
	require.NoError(t, err)
	node.unlock = folder.Unlock
	node.config.Dir = filepath.Join(t.TempDir(), "missing") // The real disk has room, so it must not be asked yet.
	r.run(node, app)
	eventually(t, func() bool {
		_ = r.write(1) // A backup needs a new snapshot only after a write.
		_, err = node.Backup(t.Context(), io.Discard)
		return err != nil && strings.Contains(err.Error(), "no room")
	})
	require.Contains(t, node.CheckHealth(t.Context()).Reason, "its disk has no room")

	require.NoError(t, os.Mkdir(node.config.Dir, 0o700))
	require.NotContains(t, node.CheckHealth(t.Context()).Reason, "room")
}

// tidiedFolder has someone delete the first snapshots that are written to it, before they are whole.
type tidiedFolder struct {
	disk.Folder
	left *atomic.Int32
}

func (f tidiedFolder) Rename(from, to string) error {
	if strings.HasPrefix(from, "snapshot-") && strings.HasSuffix(from, blockfile.PartialSuffix) && f.left.Add(-1) >= 0 {
		_ = f.Remove(from) // Then the rename fails.
	}
	return f.Folder.Rename(from, to)
}

func TestASnapshotThatIsDeletedBeforeItIsWholeIsStartedAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	total := c.fill()
	r, app, folder := c.followers()[0], &counter{}, tidiedFolder{memdisk.New(), new(atomic.Int32)}
	require.NoError(t, r.stop())
	folder.left.Store(1)
	node, err := open(r.config.withDefaults(), app, folder)
	require.NoError(t, err)
	r.run(node, app)
	require.Equal(t, total, r.read(), "the leader's snapshot")
	require.Negative(t, folder.left.Load())

	require.NoError(t, c.leader().write(1))
	folder.left.Store(1)
	_, err = node.Backup(t.Context(), io.Discard)
	require.NoError(t, err, "its own snapshot")
	require.Negative(t, folder.left.Load())
}

func TestAMissingSnapshotIsWrittenAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	total := c.fill()
	wiped := c.followers()[0]
	wiped.wipe()
	for _, r := range c {
		if r == wiped {
			continue
		}
		// After this no other snapshot falls due.
		_, err := r.node.Backup(t.Context(), io.Discard)
		require.NoError(t, err)
		files, err := filepath.Glob(filepath.Join(r.config.Dir, "snapshot-*"))
		require.NoError(t, err)
		require.NotEmpty(t, files)
		// An older one may still be there, or go meanwhile. Names do not tell two at one index apart.
		for _, file := range files {
			if !strings.HasSuffix(file, blockfile.PartialSuffix) {
				require.NoError(t, os.RemoveAll(file))
			}
		}
	}
	require.Equal(t, total, wiped.start().read())
}

// guardedFolder has one file that the replica may not open, under whatever name it is given.
type guardedFolder struct {
	disk.Folder
	guarded *atomic.Pointer[disk.File]
}

func (f guardedFolder) Open(name string) (disk.File, error) {
	file, err := f.Folder.Open(name)
	if guarded := f.guarded.Load(); guarded != nil && *guarded == file {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EACCES}
	}
	return file, err
}

func TestASnapshotThatMayNotBeOpenedIsWrittenAgain(t *testing.T) {
	t.Parallel()
	r, app, folder := newReplica(t), &counter{}, guardedFolder{memdisk.New(), &atomic.Pointer[disk.File]{}}
	node, err := open(r.config.withDefaults(), app, folder)
	require.NoError(t, err)
	r.run(node, app)
	cluster{r}.init()
	names, err := folder.List()
	require.NoError(t, err)
	file, err := folder.Open(names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "snapshot-") })])
	require.NoError(t, err)
	folder.guarded.Store(&file)

	added := newReplica(t).start()
	_, err = node.AddMember(t.Context(), added.address, true)
	require.NoError(t, err)
	added.read()
	// Later snapshots must not take over its space.
	require.Equal(t, cluster{r}.fill(), added.read())
}

func TestSubfoldersWithTheNamesOfFilesAreLeftAlone(t *testing.T) {
	t.Parallel()
	r := newReplica(t)
	names := []string{"log-20270106", "log-000001", "snapshot-00000000000000000009-0000000000000000"}
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Join(r.config.Dir, name, "kept"), 0o700))
	}
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(r.config.Dir, "log-20270107")))
	cluster{r.start()}.init()
	written := cluster{r}.fill()
	require.NoError(t, r.stop())
	require.Equal(t, written, r.start().read())
	for _, name := range names {
		require.DirExists(t, filepath.Join(r.config.Dir, name, "kept"))
	}
}

func TestAFolderWithSomebodysRotatedLogIsEmpty(t *testing.T) {
	t.Parallel()
	r := newReplica(t)
	require.NoError(t, os.WriteFile(filepath.Join(r.config.Dir, "log-20270106"), []byte("a rotated log\n"), 0o600))
	require.Equal(t, WaitingForInit, r.start().node.Phase())
}
