package consensus

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// gatedFolder creates no file with its prefix while its gate is locked.
type gatedFolder struct {
	disk.Folder
	prefix string
	gate   sync.Mutex
}

func (f *gatedFolder) Create(name string) (disk.File, error) {
	if strings.HasPrefix(name, f.prefix) {
		f.gate.Lock()
		defer f.gate.Unlock()
	}
	return f.Folder.Create(name)
}

func TestABackupDoesNotWaitForASnapshotThatHangs(t *testing.T) {
	t.Parallel()
	r, app, folder := newReplica(t), &counter{}, &gatedFolder{Folder: memdisk.New(), prefix: "snapshot-"}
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

func TestAReplicaNamesADiskThatHangsWithinAnEvent(t *testing.T) {
	t.Parallel()
	r, app, folder := newReplica(t), &counter{}, &gatedFolder{Folder: memdisk.New(), prefix: "identity"}
	node, err := open(r.config.withDefaults(), app, folder)
	require.NoError(t, err)
	r.run(node, app)

	folder.gate.Lock()
	mend := sync.OnceFunc(folder.gate.Unlock)
	defer mend()
	defer time.AfterFunc(patience, mend).Stop()
	founded := make(chan error, 1)
	go func() { founded <- node.Init(t.Context(), cluster{r}.addresses()) }()
	eventually(t, func() bool {
		return len(founded) > 0 || strings.Contains(node.Status().Reason, "its disk has not finished")
	})
	if len(founded) > 0 {
		require.FailNow(t, "the founding did not wait for the disk", "%v", <-founded)
	}
	require.True(t, node.DiskHangs())
	require.Equal(t, Health{State: "stalled", Reason: node.Status().Reason}, node.CheckHealth(t.Context()))
	_, err = node.Backup(t.Context(), io.Discard)
	require.ErrorContains(t, err, "disk hangs")

	mend()
	require.NoError(t, <-founded)
	eventually(t, func() bool { _, err := node.Backup(t.Context(), io.Discard); return err == nil })
}

// markHangs is a folder whose disk hangs, until mended is closed, at the write that records its member file.
type markHangs struct {
	disk.Folder
	reached func()
	mended  chan struct{}
}

func (f markHangs) Rename(from, to string) error {
	var id struct{ HasMemberFile bool }
	if _, err := blockfile.Check(f.Folder, from, &id); err == nil && id.HasMemberFile {
		f.reached()
		<-f.mended
	}
	return f.Folder.Rename(from, to)
}

// A newcomer makes that write just after it has begun to serve.
func TestRecordingTheMemberFileHoldsUpNoEvent(t *testing.T) {
	t.Parallel()
	leader, learner, app, reached := newCluster(t, 1).leader(), newReplica(t), &counter{}, make(chan struct{})
	folder := markHangs{Folder: memdisk.New(), reached: sync.OnceFunc(func() { close(reached) }), mended: make(chan struct{})}
	defer close(folder.mended)
	node, err := open(learner.config.withDefaults(), app, folder)
	require.NoError(t, err)
	learner.run(node, app)
	leading, _ := leader.running()
	go func() { _, _ = leading.AddMember(t.Context(), cluster{learner}.addresses()[0], true) }()

	<-reached
	require.NotEqual(t, eventHangs, node.Status().Reason)
}

func TestAReplicaNamesAnEventThatHangsFromBeforeItRuns(t *testing.T) {
	t.Parallel()
	r, app := newReplica(t), &counter{}
	node, err := open(r.config.withDefaults(), app, memdisk.New())
	require.NoError(t, err)
	node.mu.Lock()
	defer node.mu.Unlock()
	r.run(node, app)
	eventually(t, node.DiskHangs)
}
