package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"
)

func TestARunningReplicasMemberFileIsRefusedToAnother(t *testing.T) {
	t.Parallel()
	first, second := newReplica(t).start(), newReplica(t)
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(first.config.Dir+MemberFileSuffix, link))
	for _, second.config.MemberFile = range []string{first.config.Dir + MemberFileSuffix, link} {
		_, err := Open(second.config, &counter{})
		require.ErrorContains(t, err, "another replica uses it")
	}
	require.NoError(t, first.stop())
	second.start()
}

func TestAFolderMayMoveToWhereAnotherMemberLeftItsFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	path := c[0].config.Dir + MemberFileSuffix
	eventually(t, func() bool { _, err := os.Stat(path); return err == nil })
	for _, r := range c {
		require.NoError(t, r.stop())
	}
	c[0].config.MemberFile, c[1].config.MemberFile = filepath.Join(t.TempDir(), "member"), path
	for _, r := range c {
		r.start()
	}
	c.leader()
}

func TestAMemberFileWhoseFolderComesLateGoesToOneReplica(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "late")
	both := cluster{newReplica(t), newReplica(t)}
	for _, r := range both {
		r.config.MemberFile = filepath.Join(folder, "member")
		r.start()
	}
	both.init()
	require.NoError(t, os.Mkdir(folder, 0o700))
	eventually(t, func() bool {
		first, second := both[0].node.Status().MemberFileTrouble, both[1].node.Status().MemberFileTrouble
		return (first == nil) != (second == nil) && strings.Contains(errors.Join(first, second).Error(), "another replica uses it")
	})
}

func TestAStartRemovesWhatKilledWritesOfItsMemberFileLeft(t *testing.T) {
	t.Parallel()
	r, folder := newReplica(t), t.TempDir()
	r.config.MemberFile = filepath.Join(folder, "member")
	unfinished, err := renameio.NewPendingFile(r.config.MemberFile, renameio.WithTempDir(folder))
	require.NoError(t, err)
	require.NoError(t, unfinished.Close())
	others := []string{".member", ".member.swp", ".member2.lock", "member2", "7"}
	for _, name := range others {
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), nil, 0o600))
	}
	for _, name := range append(others, filepath.Base(unfinished.Name())) {
		require.NoError(t, os.Chtimes(filepath.Join(folder, name), time.Time{}, time.Now().Add(-time.Hour)))
	}
	neighbours, err := renameio.NewPendingFile(r.config.MemberFile+"2", renameio.WithTempDir(folder))
	require.NoError(t, err)
	r.start()
	require.NoError(t, neighbours.CloseAtomicallyReplace())
	require.NoFileExists(t, unfinished.Name())
	for _, name := range others {
		require.FileExists(t, filepath.Join(folder, name))
	}
}
